package core

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// connectRoundTrips is the cost of TCP's and TLS's handshakes and the WebSocket upgrade.
const connectRoundTrips = 3

var testTargets = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::1]:1")}

// testBind is the network of a fixture's only path. Each node has two IP addresses in each of three classes.
type testBind struct {
	fixture *fixture
	passes  func(*route.Route) bool
	// usableAt has the open ports, each with the time from which it can send.
	usableAt map[bond.PortIndex]media.Instant
	// udpFlowLimit, if not zero, is the number of datagrams that pass from each UDP port. sentCounts counts them.
	udpFlowLimit int
	// isPoliced, if set, selects the routes that share policer.
	isPoliced                                 func(*route.Route) bool
	policer                                   *rate.Limiter
	sentCounts                                map[bond.PortIndex]int
	maxOpenCount, connectionCount, queryCount int
}

// startRoutedRun starts a run with one path, on which only the routes for which passes is true work.
func (f *fixture) startRoutedRun(passes func(*route.Route) bool) *testBind {
	f.delays = f.delays[:1]
	f.startRun()
	f.bind = &testBind{fixture: f, passes: passes, usableAt: map[bond.PortIndex]media.Instant{}, sentCounts: map[bond.PortIndex]int{}}
	f.core.SetBind(f.now, 0, f.bind)
	return f.bind
}

func (*testBind) ListRoutes(nodes []route.Node, _ bool) (routes []route.Route) {
	for class := range route.ClassProxy {
		for _, target := range testTargets {
			for _, node := range nodes {
				routes = append(routes, route.Route{Node: node.Address, Class: class, Target: target})
			}
		}
	}
	return routes
}

func (b *testBind) Send(port bond.PortIndex, via *route.Route, payload []byte) {
	f := b.fixture
	if _, isOpen := b.usableAt[port]; !isOpen {
		if b.usableAt[port] = f.now; via.Class.IsTLS() {
			b.usableAt[port] = f.now.Add(2 * connectRoundTrips * f.delays[0])
			b.connectionCount++
		}
		b.maxOpenCount = max(b.maxOpenCount, len(b.usableAt))
	}
	if header, _ := wire.ParseHeader(payload); header.Type == wire.TypeRouteQuery {
		b.queryCount++
	}
	b.sentCounts[port]++
	isFlowBlocked := b.udpFlowLimit > 0 && !via.Class.IsTLS() && b.sentCounts[port] > b.udpFlowLimit
	if b.isPoliced != nil && b.isPoliced(via) && !b.policer.AllowN(time.Unix(0, int64(f.now)), len(payload)) {
		return
	}
	if b.passes(via) && !f.isOffline && !isFlowBlocked {
		f.sendDatagram(true, 0, port, bytes.Clone(payload))
		f.flights[len(f.flights)-1].arrivesAt = max(f.now, b.usableAt[port]).Add(f.delays[0])
	}
}

func (b *testBind) ClosePort(port bond.PortIndex) {
	delete(b.usableAt, port)
	delete(b.sentCounts, port)
}

func (*testBind) KeepRoute(*route.Route) {}

func passAll(*route.Route) bool       { return true }
func passTLS(via *route.Route) bool   { return via.Class.IsTLS() }
func (f *fixture) isPathActive() bool { return f.core.listModems()[0].State == string(bond.PathActive) }
func (f *fixture) isRouteWorking() bool {
	return f.isPathActive() && f.core.GetRoute(0) != nil && f.bind.passes(f.core.GetRoute(0))
}

func TestSilentPathFindsWhicheverRouteWorks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.payloadSize = 100
			bind := f.startRoutedRun(nil)
			routes := bind.ListRoutes(f.core.listNodes(false), false)
			for range 6 {
				working, timeout := routes[random.IntN(len(routes))], 1500*time.Millisecond
				if bind.passes = func(via *route.Route) bool { return *via == working }; working.Class.IsTLS() {
					timeout = 10 * time.Second // Only some of the connections are tried at a time.
				}
				f.advanceUntil(timeout, f.isRouteWorking)
				f.advanceTime(2 * time.Second)
			}
			assert.LessOrEqual(t, bind.maxOpenCount, bond.MaxOpenPorts)
			f.drainSpool()
			assert.Empty(t, f.listMissing())
		})
	}
}

func TestFallbackGivesWayWithoutDelayingAFrame(t *testing.T) {
	f := newFixture(t)
	bind := f.startRoutedRun(passTLS)
	f.advanceUntil(3*time.Second, f.isRouteWorking)
	f.advanceTime(time.Minute)
	assert.Equal(t, wire.TransportTLS, f.core.Status(f.now).Modems[0].Transport)
	assert.Len(t, bind.usableAt, 2, "one connection and the port for queries")

	firstIndex := len(f.frames)
	bind.passes = passAll
	f.advanceUntil(7*time.Second, func() bool { return f.core.GetRoute(0).Class == route.ClassUDP })
	f.advanceTime(2 * time.Second)
	_, hasConnection := f.core.paths[0].ports.FindPort(func(open *sourcePort) bool { return open.route.GetTransport() == wire.TransportTLS })
	assert.False(t, hasConnection)
	f.isCapturing = false
	f.advanceTime(time.Second)
	f.frames = f.frames[firstIndex:]
	f.requireAllLive(100 * time.Millisecond)
}

func TestUpgradesThatFailBecomeRare(t *testing.T) {
	f := newFixture(t)
	f.payloadSize = 100
	// UDP passes until the path depends on it.
	f.startRoutedRun(func(via *route.Route) bool {
		return via.Class.IsTLS() || f.core.GetRoute(0).GetTransport() == wire.TransportTLS
	})
	upgradeCount := 0
	for end := f.now.Add(5 * time.Minute); f.now < end; {
		previous := f.core.GetRoute(0).GetTransport()
		if f.advanceTime(50 * time.Millisecond); f.core.GetRoute(0).GetTransport() < previous {
			upgradeCount++
		}
	}
	assert.InDelta(t, 6, upgradeCount, 2)
}

func TestWorkingPathSendsOneQueryForEachRoute(t *testing.T) {
	f := newFixture(t)
	bind := f.startRoutedRun(passAll)
	f.advanceTime(time.Minute)
	assert.Equal(t, len(f.owner.Key.Addresses)*len(testTargets)*int(route.ClassTLS), bind.queryCount)
	assert.Zero(t, bind.connectionCount)
}

func TestOutageOfTheLinkEndsOnUDP(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 1100 * time.Millisecond, 11 * time.Second, 40 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			f := newFixture(t)
			f.payloadSize = 100
			bind := f.startRoutedRun(passAll)
			f.advanceTime(2 * time.Second)
			f.isOffline = true
			f.advanceTime(duration)
			f.isOffline = false
			f.advanceUntil(200*time.Millisecond, f.isRouteWorking)
			for range 100 {
				f.advanceTime(20 * time.Millisecond)
				require.Equal(t, route.ClassUDP, f.core.GetRoute(0).Class)
			}
			assert.LessOrEqual(t, bind.maxOpenCount, bond.MaxOpenPorts)
		})
	}
}

func TestClusterWithoutQuorumGetsNoConnections(t *testing.T) {
	f := newFixture(t)
	f.payloadSize, f.owner.LacksQuorum = 100, true
	bind := f.startRoutedRun(passAll)
	f.advanceTime(time.Minute)
	require.Empty(t, f.sessions)
	assert.Zero(t, bind.connectionCount)
	f.owner.LacksQuorum = false
	f.advanceUntil(time.Second, f.isRouteWorking)
}

func TestSilentPathProbesTheNoticesAddressesInTheirOrder(t *testing.T) {
	for seed := range 6 {
		t.Run(fmt.Sprint("start ", seed), func(t *testing.T) {
			f := newFixture(t)
			f.owner.Addresses = []string{"owner:1", "replica:1", "third:1", "fourth:1", "fifth:1", "elsewhere:1"}
			f.owner.OwnerAddress, f.delays = "owner:1", f.delays[:1]
			f.isRelayed = func(d Datagram) bool { return d.Address != "owner:1" }
			f.startRun()
			f.core.paths[0].firstAddressIndex = seed
			f.advanceTime(3 * time.Second)
			var probed []string
			for buffer, end := make([]byte, MaxDatagramSize), f.now.Add(time.Second); f.now < end; f.now = f.now.Add(stepInterval) {
				for datagram, ok := f.core.NextDatagram(f.now, buffer); ok; datagram, ok = f.core.NextDatagram(f.now, buffer) {
					if !slices.Contains(probed, datagram.Address) {
						probed = append(probed, datagram.Address)
					}
				}
			}
			assert.Equal(t, f.owner.Addresses, probed)
		})
	}
}

func TestIdleCameraSearchesRarelyUntilAViewerComes(t *testing.T) {
	f := newOnDemandFixture(t)
	bind := f.startRoutedRun(passTLS)
	f.advanceTime(10 * time.Second)
	require.True(t, f.getUpload().IsIdle)
	queryCount, connectionCount := bind.queryCount, bind.connectionCount
	f.advanceTime(5 * time.Minute)
	assert.LessOrEqual(t, bind.queryCount-queryCount, 15)
	assert.Equal(t, connectionCount, bind.connectionCount)

	bind.passes = passAll
	f.setDemand(media.DemandWatched)
	f.advanceUntil(500*time.Millisecond, f.isLive)
	f.advanceUntil(4*time.Second, func() bool { return f.core.GetRoute(0).GetTransport() == wire.TransportUDP })
}

func TestFirewallThatPassesTheFirstPacketsOfEachFlowLeadsToTLS(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond} {
		for _, demand := range []media.Demand{0, media.DemandWatched} {
			for _, limit := range []int{4, 20} {
				t.Run(fmt.Sprint(delay, " demand ", demand, " limit ", limit), func(t *testing.T) {
					f := newFixture(t)
					f.delays[0], f.owner.Demand = delay, demand
					f.startRoutedRun(passAll).udpFlowLimit = limit
					f.advanceUntil(25*time.Second, func() bool { return f.core.GetRoute(0).GetTransport() == wire.TransportTLS })
					f.advanceTime(40 * time.Second)
					assert.Less(t, f.core.PendingFrames(), 25*gopLength)
				})
			}
		}
	}
}

func TestBlockedUDPLeadsToOneConnectionAtAnyRoundTrip(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		for _, hasSession := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " session ", hasSession), func(t *testing.T) {
				f := newFixture(t)
				f.delays[0] = delay
				bind := f.startRoutedRun(passAll)
				if hasSession {
					f.advanceTime(10 * time.Second)
				}
				bind.passes = passTLS
				// After the silence come the connection, the query, and a probe or a handshake.
				f.advanceUntil(1400*time.Millisecond+8*2*delay, f.isRouteWorking)
				f.advanceTime(30 * time.Second)
				assert.True(t, f.isRouteWorking())
				assert.Len(t, bind.usableAt, 2, "one connection and the port for queries")
				assert.LessOrEqual(t, bind.connectionCount, max(6, int(delay/(50*time.Millisecond))))
			})
		}
	}
}

func TestPathSpendsMostOfItsTimeInTheFirstClassThatIsNotThrottled(t *testing.T) {
	for name, test := range map[string]struct{ firstFreeClass, expected route.Class }{
		"policer for the mark":   {route.ClassUnmarkedUDP, route.ClassUnmarkedUDP},
		"policer for UDP":        {route.ClassTLS, route.ClassTLS},
		"policer for everything": {route.ClassProxy, route.ClassUDP},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			bind := f.startRoutedRun(passAll)
			bind.isPoliced, bind.policer = func(via *route.Route) bool { return via.Class < test.firstFreeClass }, rate.NewLimiter(8000, 8000)
			f.advanceTime(20 * time.Second)
			const sampleCount = 200
			counts := map[route.Class]int{}
			for range sampleCount {
				f.advanceTime(time.Second)
				counts[f.core.GetRoute(0).Class]++
			}
			t.Log(counts, bind.connectionCount)
			assert.Greater(t, counts[test.expected], sampleCount*8/10, counts)
		})
	}
}

package networks_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/config"
)

const testKbps = 300

// dropTCPAnd makes a filter that also drops the TLS fallback, so that only a route over UDP can pass a test.
func dropTCPAnd(isDropped func(packet) bool) func(packet) bool {
	return func(p packet) bool { return !p.isUDP || isDropped(p) }
}

func dropTCP(p packet) bool { return !p.isUDP }

func TestAgentFindsTheOneRouteThatWorks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testKbps, nil)
	runConcurrently(t, map[string]func(*testing.T){
		"captive portal answers every lookup": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			modem.setFilter(dropTCP)
			wifi := v.addModem(linkConfig{})
			wifi.setFilter(func(p packet) bool { return p.serverPort != dnsPort })
			v.startAgent()
			v.waitForVideo()
			v.stopAgent()
			const portal = "198.51.100.1"
			var hasAnswered atomic.Bool
			serveDNS(t, wifi.getGatewayIPv4(), func(dnsmessage.Question) []string {
				hasAnswered.Store(true)
				return []string{portal}
			})
			v.setNameServers(wifi.getGatewayIPv4())
			v.startAgent()
			waitUntil(t, "the portal answers", hasAnswered.Load)
			v.waitForVideo()
			v.waitForVideo()
			assert.Contains(t, v.readFile("spool/hosts-wwan0.json"), serverIPv4)
			assert.NotContains(t, v.readFile("spool/hosts-wwan0.json")+v.readFile("spool/hosts-wwan1.json"), portal)
		},
		"only the query for the unusable IP version succeeds at first": func(t *testing.T) {
			var failureCount atomic.Int32
			v, modem := c.addVehicleWithNameServer(t, linkConfig{}, func(question dnsmessage.Question) []string {
				if question.Type == dnsmessage.TypeA && failureCount.Add(1) <= 20 {
					return nil
				}
				return resolveNodesTo(serverIPv4, serverIPv6)(question)
			})
			modem.setFilter(dropTCPAnd(func(p packet) bool { return p.isIPv6 }))
			v.startAgent()
			v.waitForVideo()
		},
		"the name server without DNS64 answers first": func(t *testing.T) {
			v := c.addVehicle(t)
			modem := v.addModem(linkConfig{})
			modem.setFilter(dropTCP)
			runIP(t, "-4 -n %s address flush dev wwan0", v.namespace)
			serveDNS(t, serverIPv6, resolveNodesTo(serverIPv4))
			serveDNS(t, modem.getGatewayIPv6(), func(question dnsmessage.Question) []string {
				if time.Sleep(100 * time.Millisecond); question.Name.String() == nat64DiscoveryName {
					return []string{"192.0.0.170", "2001:db8:64::c000:aa"}
				}
				return []string{serverIPv4}
			})
			v.setNameServers(modem.getGatewayIPv6(), serverIPv6)
			v.startViewer(c.Client())
			v.startAgent()
			v.waitForVideo()
		},
		"one node passes, over one of three IP addresses": func(t *testing.T) {
			v, modem := c.addVehicleWithNameServer(t, linkConfig{}, resolveNodesTo(serverIPv4, "2001:db8:dead::1", serverIPv6))
			modem.setFilter(dropTCPAnd(packet.isIngestUDP))
			v.startAgent()
			for index, port := range c.ports {
				modem.setFilter(dropTCPAnd(func(p packet) bool {
					return p.isIngestUDP() && (int(p.serverPort) != port || p.isIPv6 != (index%2 == 0))
				}))
				v.waitForVideo()
			}
		},
		"marked packets vanish for a while": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			modem.setFilter(dropTCPAnd(func(p packet) bool { return p.dscp != 0 }))
			v.startAgent()
			v.waitForVideo()
			v.waitForLog("without DSCP")
			var hasMarkedVideo atomic.Bool
			modem.setFilter(func(p packet) bool {
				hasMarkedVideo.CompareAndSwap(false, p.dscp == uint8(config.DefaultDSCP) && p.size > 1000)
				return false
			})
			waitUntil(t, "video is marked again", hasMarkedVideo.Load)
		},
		"the default route is in a table for the source address": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			modem.setFilter(dropTCP)
			runIP(t, "-n %s route delete default", v.namespace)
			runIP(t, "-n %s route add default via %s table 100", v.namespace, modem.getGatewayIPv4())
			runIP(t, "-n %s rule add from 10.0.%d.2 table 100", v.namespace, modem.subnet)
			// Without this, the network's end would answer ARP requests for the nodes' address.
			require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("echo 1 > /proc/sys/net/ipv4/conf/network%d/arp_ignore", modem.subnet)).Run())
			v.startAgent()
			v.waitForVideo()
		},
		"nothing passes": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			var mutex sync.Mutex
			sourcePorts := map[uint16]bool{}
			v.startAgent()
			v.waitForVideo()
			modem.setFilter(func(p packet) bool {
				mutex.Lock()
				defer mutex.Unlock()
				if p.serverPort != dnsPort {
					sourcePorts[p.vehiclePort] = true
				}
				return p.serverPort != dnsPort
			})
			v.waitForStatus("the status names the cause", func(status control.Status) bool { return strings.Contains(status.SendErrors["wwan0"], "timeout") })
			waitUntil(t, "the agent has tried more ports than it may keep", func() bool {
				mutex.Lock()
				defer mutex.Unlock()
				return len(sourcePorts) > bond.MaxOpenPorts
			})
			assert.LessOrEqual(t, v.countSockets("--tcp", "--udp", "state", "all", "exclude", "time-wait", "dport != :53"), bond.MaxOpenPorts)
		},
	})
}

// countSockets returns the number of the vehicle's sockets that ss lists with arguments.
func (v *vehicle) countSockets(arguments ...string) int {
	output, err := exec.Command("ss", append([]string{"--net", v.namespace, "--no-header", "--numeric"}, arguments...)...).Output()
	require.NoError(v.t, err)
	return strings.Count(string(output), "\n")
}

func TestNodeIsReachedAtItsAdditionalAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testKbps, func(node *config.Node) {
		node.Ingest.Advertise, node.Ingest.AdditionalAddresses = serverIPv4+node.Ingest.Listen, []string{"[" + serverIPv6 + "]" + node.Ingest.Listen}
	})
	v, modem := c.addWatchedVehicle(t, linkConfig{})
	modem.setFilter(dropTCPAnd(func(p packet) bool { return !p.isIPv6 }))
	v.startAgent()
	v.waitForVideo()
}

func TestFIPSOnlyModeIsRefusedWithAnError(t *testing.T) {
	t.Parallel()
	v, _ := startCluster(t, testKbps, nil).addWatchedVehicle(t, linkConfig{})
	v.environment = []string{"GODEBUG=fips140=only"}
	v.startAgent()
	require.EqualError(t, v.agent.Wait(), "exit status 1")
	assert.Contains(t, v.readFile("log"), "use fips140=on")

	v.environment = []string{"GODEBUG=fips140=on"}
	v.startAgent()
	v.waitForVideo()
}

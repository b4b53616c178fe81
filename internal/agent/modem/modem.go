// Package modem is the route.Bind of one network interface: its UDP sockets, its connections of the TLS fallback and
// its name lookups. It follows the interface as it appears, vanishes and changes address.
//
// One goroutine at a time may call the methods of route.Bind. None of them blocks, so a modem that hangs does not delay
// the others. Run owns the sockets and their goroutines. The package imports route, bond and wire.
package modem

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
)

const (
	linkPollInterval = 200 * time.Millisecond
	// sendQueueLength is in datagrams. A full queue drops, and the sender sees that as loss.
	sendQueueLength = 256
)

// Config configures a Modem. Its callbacks may block until the context of Run ends.
type Config struct {
	// Interface is the name of the network interface, or empty to follow the routing table.
	Interface string
	// DSCP marks the datagrams of route.ClassUDP.
	DSCP uint8
	// HostCacheFile, if set, keeps the IP addresses at which nodes have answered across restarts. Each Modem needs its own.
	HostCacheFile string
	// OnDatagram receives each datagram with the port that it arrived on, and may keep it.
	OnDatagram func(bond.PortIndex, []byte)
	// OnLinkChange reports that the interface has new addresses, or has become unusable. All ports must then be closed.
	OnLinkChange func(isUp bool)
	// OnNewRoutes reports that a lookup has changed the result of ListRoutes.
	OnNewRoutes func()
	// OnPortFailure reports that the connection of a port has ended. A later Send connects again.
	OnPortFailure func(bond.PortIndex)
	Logger        *slog.Logger
}

// request is a datagram to send.
type request struct {
	port     *port
	route    *route.Route
	payload  []byte
	queuedAt time.Time
}

// port is one source port. Its socket and its tunnel belong to Run, and end with ctx.
type port struct {
	index  bond.PortIndex
	ctx    context.Context
	cancel context.CancelFunc
	socket *net.UDPConn
	tunnel chan request
}

// Modem sends and receives the datagrams of one path.
type Modem struct {
	config   Config
	requests chan request
	resolver *resolver
	problems problems
	link     atomic.Pointer[link]
	// ctx ends with Run.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// ports belongs to the caller of Send.
	ports map[bond.PortIndex]*port
}

var _ route.Bind = (*Modem)(nil)

// New returns a Modem whose link is down until Run reports otherwise.
func New(config Config) *Modem {
	m := &Modem{config: config, requests: make(chan request, sendQueueLength), resolver: newResolver(config), ports: map[bond.PortIndex]*port{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Send implements route.Bind.
func (m *Modem) Send(index bond.PortIndex, via *route.Route, payload []byte) {
	source := m.ports[index]
	if source == nil {
		source = &port{index: index}
		source.ctx, source.cancel = context.WithCancel(m.ctx)
		m.ports[index] = source
	}
	select {
	case m.requests <- request{source, via, bytes.Clone(payload), time.Now()}:
	default:
	}
}

// ClosePort implements route.Bind.
func (m *Modem) ClosePort(index bond.PortIndex) {
	if closed := m.ports[index]; closed != nil {
		closed.cancel()
		delete(m.ports, index)
	}
}

// KeepRoute implements route.Bind.
func (m *Modem) KeepRoute(answered *route.Route) { m.resolver.keepAddress(answered.Target.Addr()) }

// Run serves the path until ctx ends.
func (m *Modem) Run(ctx context.Context) {
	defer m.goroutines.Wait()
	defer context.AfterFunc(ctx, m.cancel)()
	m.goroutines.Go(func() { m.resolver.run(m.ctx) })
	ticker := time.NewTicker(linkPollInterval)
	defer ticker.Stop()
	for m.checkLink(); ; {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
			m.checkLink()
		case next := <-m.requests:
			switch {
			case next.port.ctx.Err() != nil:
			case next.route.Class.IsTLS():
				m.sendInTunnel(next)
			default:
				m.problems.record(problemUDP, m.sendDatagram(next))
			}
		}
	}
}

func (m *Modem) checkLink() {
	found := inspectLink(m.config.Interface)
	if previous := m.link.Load(); previous != nil && found.isEqual(previous) {
		return
	}
	m.link.Store(&found)
	m.resolver.expireEntries()
	m.problems.clear()
	// A socket is bound to the interface's index, which changes when the modem is plugged in again.
	m.config.OnLinkChange(found.problem == "")
	switch {
	case found.problem != "":
		m.config.Logger.Warn("the interface is unusable; waiting for it", "reason", found.problem)
	case hasStrictReversePathFilter(m.config.Interface):
		m.config.Logger.Warn("strict reverse path filtering can drop replies; make it loose",
			"command", formatLooseFilterCommand(m.config.Interface))
	case m.config.Interface != "":
		m.config.Logger.Info("the interface is up", "addresses", found.addresses)
	}
}

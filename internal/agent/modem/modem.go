// Package modem owns the UDP sockets of one path and follows its network interface as it appears,
// vanishes and changes address.
//
// Run owns the sockets and one reading goroutine for each. Send and Rebind never block, so a modem
// that hangs does not delay the others. The package imports bond and wire.
package modem

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/wire"
)

const (
	linkPollInterval = 200 * time.Millisecond
	// sendQueueLength is in datagrams. A full queue drops, and the sender sees that as loss.
	sendQueueLength  = 256
	errorLogInterval = time.Minute
)

// Config configures a Modem. Its callbacks may block until the context of Run ends.
type Config struct {
	// Interface is the name of the network interface, or empty to follow the routing table.
	Interface string
	// OnDatagram receives each datagram, and may keep it.
	OnDatagram func([]byte)
	// OnLinkChange reports that the interface has become usable or unusable.
	OnLinkChange func(isUp bool)
	Logger       *slog.Logger
}

// request is a datagram to send, or a rebind if it has no payload.
type request struct {
	address string
	payload []byte
}

// Modem sends and receives the datagrams of one path.
type Modem struct {
	config   Config
	requests chan request

	link     link
	current  *net.UDPConn // nil until the next send
	resolver resolver
	// addressIndex selects among the IP addresses of one host name.
	addressIndex  int
	errorLoggedAt time.Time
	goroutines    sync.WaitGroup
}

// New returns a Modem whose link is down until Run reports otherwise.
func New(config Config) *Modem {
	return &Modem{
		config: config, requests: make(chan request, sendQueueLength),
		resolver: resolver{entries: make(map[string]*resolverEntry)}, addressIndex: rand.IntN(1 << 16),
	}
}

// Send queues a copy of payload for address, which is "host:port".
func (m *Modem) Send(address string, payload []byte) {
	select {
	case m.requests <- request{address, bytes.Clone(payload)}:
	default:
	}
}

// Rebind makes later datagrams leave from a new port. The old one receives for a while.
func (m *Modem) Rebind() { m.Send("", nil) }

// Run serves the path until ctx ends.
func (m *Modem) Run(ctx context.Context) {
	defer m.goroutines.Wait()
	ticker := time.NewTicker(linkPollInterval)
	defer ticker.Stop()
	for m.checkLink(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.checkLink()
		case next := <-m.requests:
			if next.payload == nil {
				m.retireSocket()
			} else if err := m.sendDatagram(ctx, next); err != nil && ctx.Err() == nil && time.Since(m.errorLoggedAt) > errorLogInterval {
				m.config.Logger.Warn("cannot send on the interface", "error", err)
				m.errorLoggedAt = time.Now()
			}
		}
	}
}

func (m *Modem) checkLink() {
	found := inspectLink(m.config.Interface)
	if found == m.link {
		return
	}
	m.link = found
	// A socket is bound to the interface's index, which changes when the modem is plugged in again.
	m.retireSocket()
	m.config.OnLinkChange(found.problem == "")
	switch {
	case found.problem != "":
		m.config.Logger.Warn("the interface is unusable; waiting for it", "reason", found.problem)
	case hasStrictReversePathFilter(m.config.Interface):
		m.config.Logger.Warn("strict reverse path filtering can drop replies; set the sysctl net.ipv4.conf." + m.config.Interface + ".rp_filter=2")
	case m.config.Interface != "":
		m.config.Logger.Info("the interface is up", "addresses", found.addresses)
	}
}

func (m *Modem) retireSocket() {
	if m.addressIndex++; m.current == nil {
		return
	}
	// The reader closes the socket at the deadline. Setting one fails only if it is closed already.
	_ = m.current.SetReadDeadline(time.Now().Add(bond.OldPortLifetime))
	m.current = nil
}

func (m *Modem) sendDatagram(ctx context.Context, next request) error {
	if m.link.problem != "" {
		return nil
	}
	candidates, err := m.resolver.resolveAddress(ctx, next.address, &m.goroutines)
	if len(candidates) == 0 {
		return err
	}
	if m.current == nil {
		if m.current, err = m.openSocket(ctx); err != nil {
			return err
		}
	}
	if _, err = m.current.WriteToUDPAddrPort(next.payload, candidates[m.addressIndex%len(candidates)]); err != nil {
		m.addressIndex++ // The carrier may lack this address's IP version.
	}
	return err
}

func (m *Modem) openSocket(ctx context.Context) (*net.UDPConn, error) {
	connection, err := listenOnInterface(ctx, m.config.Interface)
	if err != nil {
		return nil, err
	}
	m.goroutines.Go(func() {
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		buffer := make([]byte, wire.MaxDatagramSize)
		for {
			// An unconnected socket reports no ICMP error, so a read fails only at its end.
			size, err := connection.Read(buffer)
			if err != nil {
				return
			}
			m.config.OnDatagram(bytes.Clone(buffer[:size]))
		}
	})
	return connection, nil
}

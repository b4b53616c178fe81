// Package modem owns the UDP sockets of one path and follows its network interface as it appears,
// vanishes and changes address.
//
// Run owns the sockets and one reading goroutine for each. Send never blocks, so a modem
// that hangs does not delay the others. The package imports bond, media and wire.
package modem

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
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
	// DSCP marks every datagram.
	DSCP uint8
	// HostCacheFile, if set, keeps the resolved host names across restarts. Each Modem needs its own.
	HostCacheFile string
	// OnDatagram receives each datagram with the port that it arrived on, and may keep it.
	OnDatagram func(bond.PortIndex, []byte)
	// OnLinkChange reports that the interface has become usable or unusable.
	OnLinkChange func(isUp bool)
	Logger       *slog.Logger
}

// request is a datagram to send.
type request struct {
	port    bond.PortIndex
	address string
	payload []byte
}

// socket is one source port.
type socket struct {
	connection *net.UDPConn // nil until the first send
	// addressOffset counts the send errors, each of which moves on to a host name's next IP address.
	addressOffset uint
}

func (s socket) close() {
	if s.connection != nil {
		s.connection.Close()
	}
}

// Modem sends and receives the datagrams of one path.
type Modem struct {
	config   Config
	requests chan request

	link     link
	sockets  bond.PortTable[socket]
	resolver *resolver
	// firstAddressIndex selects among the IP addresses of one host name, for port 0.
	firstAddressIndex uint
	errorLoggedAt     time.Time
	sendError         atomic.Pointer[error]
	goroutines        sync.WaitGroup
}

// New returns a Modem whose link is down until Run reports otherwise.
func New(config Config) *Modem {
	return &Modem{
		config:            config,
		requests:          make(chan request, sendQueueLength),
		sockets:           bond.PortTable[socket]{OnClose: socket.close},
		resolver:          newResolver(config),
		firstAddressIndex: rand.UintN(1 << 16),
	}
}

// Send queues a copy of payload for address, which is "host:port", to leave from port.
func (m *Modem) Send(port bond.PortIndex, address string, payload []byte) {
	select {
	case m.requests <- request{port, address, bytes.Clone(payload)}:
	default:
	}
}

// SendError returns why the latest datagram could not be sent, or nil. Any goroutine may call it.
func (m *Modem) SendError() error {
	if err := m.sendError.Load(); err != nil {
		return *err
	}
	return nil
}

// Run serves the path until ctx ends.
func (m *Modem) Run(ctx context.Context) {
	defer m.goroutines.Wait()
	defer m.resolver.goroutines.Wait()
	ticker := time.NewTicker(linkPollInterval)
	defer ticker.Stop()
	for m.checkLink(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.checkLink()
		case next := <-m.requests:
			err := m.sendDatagram(ctx, next)
			m.sendError.Store(&err)
			if err != nil && ctx.Err() == nil && time.Since(m.errorLoggedAt) > errorLogInterval {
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
	m.sockets.CloseExpired(media.Never)
	m.resolver.expireEntries()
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

func (m *Modem) sendDatagram(ctx context.Context, next request) error {
	if m.link.problem != "" {
		return nil
	}
	candidates, port, err := m.resolver.resolveAddress(ctx, next.address)
	if len(candidates) == 0 {
		return err
	}
	source := m.sockets.SelectPort(media.Now(), next.port)
	if source.connection == nil {
		if source.connection, err = m.openSocket(ctx, next.port); err != nil {
			return err
		}
	}
	addressIndex := (m.firstAddressIndex + uint(next.port) + source.addressOffset) % uint(len(candidates))
	err = m.writeDatagram(ctx, source.connection, next.payload, netip.AddrPortFrom(candidates[addressIndex], port))
	if errors.Is(err, syscall.EMSGSIZE) {
		return nil // The sender learns the interface's MTU from the loss.
	}
	if err != nil {
		source.addressOffset++ // The carrier may lack this address's IP version.
	}
	return err
}

// writeDatagram reaches an IPv4 target through NAT64 if the interface cannot reach it directly.
func (m *Modem) writeDatagram(ctx context.Context, connection *net.UDPConn, payload []byte, target netip.AddrPort) error {
	// Linux reports no error for IPv4 on an interface without an IPv4 address: it assumes that the target is on the link.
	if target.Addr().Is6() || !m.link.isIPv6Only {
		_, err := connection.WriteToUDPAddrPort(payload, target)
		if errors.Is(err, syscall.EMSGSIZE) && len(payload) <= wire.BaseDatagramSize {
			return writeFragmented(connection, payload, target) // The sender cannot split a Hello or a status.
		}
		if target.Addr().Is6() || !errors.Is(err, syscall.ENETUNREACH) {
			return err
		}
	}
	translated, err := m.resolver.translateAddress(ctx, target.Addr())
	if translated.IsValid() {
		_, err = connection.WriteToUDPAddrPort(payload, netip.AddrPortFrom(translated, target.Port()))
	}
	return err
}

func (m *Modem) openSocket(ctx context.Context, port bond.PortIndex) (*net.UDPConn, error) {
	connection, err := listenOnInterface(ctx, m.config.Interface, m.config.DSCP)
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
			m.config.OnDatagram(port, bytes.Clone(buffer[:size]))
		}
	})
	return connection, nil
}

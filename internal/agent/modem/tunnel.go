package modem

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/envproxy"
	"example.com/fieldcam/internal/tcpcongestion"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	// connectTimeout replaces TCP's own retries, which back off for too long after an outage.
	connectTimeout = 4 * time.Second
	upgradeTimeout = 20 * time.Second
	// The delay between a port's connections doubles after each one that fails.
	minRedialDelay = 250 * time.Millisecond
	maxRedialDelay = 16 * time.Second
	// maxTunnelQueueDelay is the wait after which a datagram is dropped: the sender has rescheduled its content.
	maxTunnelQueueDelay = 500 * time.Millisecond
	// maxUnsentBytes is what the kernel may hold beyond the bytes in flight. It cannot be dropped or rescheduled there.
	maxUnsentBytes = 4 << 10
	// maxSegmentSize fits an MTU of 1,280 under IPv6 in both directions, for networks that drop larger packets silently.
	maxSegmentSize = 1280 - 40 - 20
)

// tunnelTLS checks no certificate. The datagrams have their own authentication and encryption, as over UDP, so the
// fallback also passes proxies that inspect TLS. For the same reason it omits the large post-quantum key share.
var tunnelTLS = &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}

func (m *Modem) sendInTunnel(next request) {
	if next.port.tunnel == nil {
		next.port.tunnel = make(chan request, sendQueueLength)
		m.goroutines.Go(func() { m.runTunnel(next.port, next.route) })
	}
	select {
	case next.port.tunnel <- next:
	default:
	}
}

// runTunnel connects whenever source has a datagram to send and no connection.
func (m *Modem) runTunnel(source *port, via *route.Route) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		first, err := takeDatagram(source.ctx, source.tunnel)
		if err != nil {
			return
		}
		connection, err := m.dialTunnel(source.ctx, via)
		if err == nil {
			connectedAt := time.Now()
			m.problems.record(problemTLS, nil)
			if err = m.exchangeDatagrams(source, connection, first); time.Since(connectedAt) > maxRedialDelay {
				delay = minRedialDelay
			}
		}
		if source.ctx.Err() != nil {
			return
		}
		m.problems.record(problemTLS, fmt.Errorf("%v: %w", via, err))
		if m.config.OnPortFailure(source.index); wait.Sleep(source.ctx, delay) != nil {
			return
		}
	}
}

func (m *Modem) dialTunnel(ctx context.Context, via *route.Route) (*websocket.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: configureSocket(m.config.Interface, tuneStream)}
	if via.Source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: via.Source.AsSlice()}
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	transport := &http.Transport{
		TLSClientConfig: tunnelTLS,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", via.Target.String())
		},
	}
	defer transport.CloseIdleConnections()
	if via.Class == route.ClassProxy {
		transport.Proxy = envproxy.FindProxy
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	//nolint:bodyclose // Dial owns the body.
	connection, _, err := websocket.Dial(ctx, via.URL+wire.TunnelPath, &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{wire.TunnelProtocol}})
	if requestError, isWrapped := errors.AsType[*url.Error](err); isWrapped {
		return nil, requestError.Err
	} else if err != nil {
		return nil, err
	}
	connection.SetReadLimit(wire.MaxTunnelMessageSize)
	return connection, nil
}

// tuneStream leaves the default of each option that the kernel refuses.
func tuneStream(descriptor uintptr) {
	_ = tcpcongestion.SelectBBR(int(descriptor))
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
}

// exchangeDatagrams sends first and the port's queue, and returns when connection or the port ends.
func (m *Modem) exchangeDatagrams(source *port, connection *websocket.Conn, first request) error {
	defer func() { _ = connection.CloseNow() }()
	group, ctx := errgroup.WithContext(source.ctx)
	group.Go(func() error { return writeDatagrams(ctx, connection, source.tunnel, first) })
	group.Go(func() error {
		for {
			_, message, err := connection.Read(ctx)
			if err != nil {
				return err
			}
			for datagram, err := range wire.SplitTunnelMessage(message) {
				if err != nil {
					return err
				}
				m.config.OnDatagram(source.index, datagram)
			}
		}
	})
	return group.Wait()
}

func writeDatagrams(ctx context.Context, connection *websocket.Conn, queue chan request, next request) (err error) {
	for message := make([]byte, 0, wire.MaxTunnelMessageSize); err == nil; next, err = takeDatagram(ctx, queue) {
		// The newest datagram is always sent, since it may be the query that caused the connection.
		if len(queue) == 0 || time.Since(next.queuedAt) <= maxTunnelQueueDelay {
			message = wire.AppendTunnelEntry(message, next.payload)
		}
		if len(queue) == 0 || wire.IsTunnelMessageFull(message) {
			if err := connection.Write(ctx, websocket.MessageBinary, message); err != nil {
				return err
			}
			message = message[:0]
		}
	}
	return err
}

func takeDatagram(ctx context.Context, queue chan request) (request, error) {
	select {
	case next := <-queue:
		return next, nil
	case <-ctx.Done():
		return request{}, ctx.Err()
	}
}

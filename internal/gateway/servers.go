package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/tlsfiles"
)

// Limits of each port before authentication.
const (
	// preauthBytes lets about a thousand encoders connect at once. Beyond it, the oldest connection is closed.
	preauthBytes = 48 << 20
	// connectionsPerSecond keeps TLS handshakes to about one core. Further connections wait in the kernel's queue.
	connectionsPerSecond  = 1000
	authenticationTimeout = 10 * time.Second
)

// serverGroup runs the listeners. The failure of one ends ctx, and so all.
type serverGroup struct {
	*errgroup.Group
	ctx    context.Context
	cancel context.CancelFunc
}

func newServerGroup(ctx context.Context) *serverGroup {
	servers := new(serverGroup)
	ctx, servers.cancel = context.WithCancel(ctx)
	servers.Group, servers.ctx = errgroup.WithContext(ctx)
	return servers
}

func (s *serverGroup) stop() error {
	s.cancel()
	return s.Wait()
}

// listenTCP returns a listener with the limits before authentication, which closes with s.ctx. tlsConfig may be nil.
func (s *serverGroup) listenTCP(setting, address string, tlsConfig *tls.Config) (net.Listener, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	context.AfterFunc(s.ctx, func() { socket.Close() })
	listener := preauth.NewListener(pacedListener{socket, rate.NewLimiter(connectionsPerSecond, connectionsPerSecond)}, preauthBytes)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

type pacedListener struct {
	net.Listener
	limiter *rate.Limiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.limiter.Reserve().Delay())
	return l.Listener.Accept()
}

func (g *gateway) startServers(servers *serverGroup) error {
	var tlsConfig *tls.Config
	if g.settings.TLSCertificateFile != "" {
		files, err := tlsfiles.Open("", g.settings.TLSCertificateFile, g.settings.TLSKeyFile, g.logger)
		if err != nil {
			return err
		}
		tlsConfig = &tls.Config{GetCertificate: files.GetCertificate}
	}
	return errors.Join(
		g.startRTMP(servers, "rtmps", g.settings.RTMPSListen, tlsConfig), g.startRTMP(servers, "rtmp", g.settings.RTMPListen, nil),
		g.startSRT(servers), g.startWeb(servers, tlsConfig), g.startMetrics(servers))
}

// runPush records an authenticated connection, and logs how it ended.
func (g *gateway) runPush(ctx context.Context, accepted push.Session, protocol string, client net.Addr, input *source.Input) {
	g.metrics.connections.WithLabelValues(protocol, "accepted").Inc()
	logger := g.logger.With("camera_id", accepted.GetCamera(), "protocol", protocol, "client", client.String())
	logger.Info("a push has started")
	if err := accepted.Run(ctx, input); err == nil || errors.Is(err, io.EOF) || errors.Is(err, push.ErrRefused) || errors.Is(err, push.ErrReplaced) || ctx.Err() != nil {
		logger.Info("a push has ended")
	} else {
		logger.Warn("a push has failed", "error", err)
	}
}

// refusePush counts a connection that did not authenticate. Anyone can cause one, so few are logged.
func (g *gateway) refusePush(protocol string, client net.Addr, err error) {
	g.metrics.connections.WithLabelValues(protocol, "refused").Inc()
	if !errors.Is(err, io.EOF) { // A balancer's health check sends nothing.
		g.metrics.refusalLog.Do(func() { g.logger.Warn("refused a push", "protocol", protocol, "client", client.String(), "error", err) })
	}
}

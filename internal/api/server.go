package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/audit/positionaudit"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/basemap"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/tlsfiles"
	"example.com/fieldcam/internal/upload"
)

const (
	readHeaderTimeout = 10 * time.Second
	readTimeout       = time.Minute
	// writeTimeout applies to a whole JSON response, and to each write of a streamed one.
	writeTimeout    = 2 * time.Minute
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
	maxHeaderSize   = 32 << 10
	// streamReceiveWindow bounds the memory of a request body that waits for a slot.
	streamReceiveWindow = 64 << 10
	// connectionsPerMiB limits open connections by the memory budget. Others wait in the kernel.
	connectionsPerMiB = 8
	// preauthBytesPerMiB leaves half of those connections to authenticated clients.
	preauthBytesPerMiB = 128 << 10
)

// Server is the HTTP server of one node.
type Server struct {
	Config
	auth           *auth.Service
	trustedProxies []netip.Prefix
	// oidc is nil unless single sign-on is configured.
	oidc         *auth.OIDC
	origins      *control.Table[listedOrigin]
	layouts      *control.Table[[]savedLayout]
	httpServer   *http.Server
	streams      streamSet
	searchSeries positionaudit.SeriesSet
	// checksWithoutQuorum counts the latest consecutive ones of checkLinkConfirmation.
	checksWithoutQuorum atomic.Int64
	viewCount           atomic.Int64
	metrics             requestMetrics
	largeBodySlots      *semaphore.Weighted
	basemap             *basemap.Service
	revisions           revisionHistory
	fetches             *upload.FetchQueue
	outbox              *outbox.Outbox
}

// New returns a Server. Connections wait in the listener's queue until Run.
func New(config Config) (*Server, error) {
	tlsConfig, err := newTLSConfig(config)
	if err != nil {
		return nil, err
	}
	s := &Server{Config: config, metrics: newRequestMetrics(config.Registry)}
	s.fetches = upload.NewFetchQueue(config.Upload, config.Logger, config.Registry)
	s.outbox = outbox.New(outbox.Config{
		Store: config.Store, Nodes: config.Nodes, Index: config.Index, Log: config.Audit, Fleet: config.Fleet, LacksQuorum: s.lacksQuorum,
		IsChangeAction: func(action string) bool { return keysByAction[action] != "" }, Logger: config.Logger,
	})
	s.trustedProxies = config.Settings.API.ListTrustedProxies()
	s.largeBodySlots = semaphore.NewWeighted(int64(max(1, config.Settings.MemoryMiB/memoryMiBPerLargeBody)))
	s.auth, err = auth.New(auth.Config{
		Store:           config.Store,
		SigningKey:      config.SigningKey,
		SessionLifetime: config.Settings.API.SessionLifetime,
		GetClusterTime:  s.getClusterTime,
		Logger:          config.Logger,
	})
	if err != nil {
		return nil, err
	}
	if config.Settings.OIDC.Issuer != "" {
		if s.oidc, err = newOIDC(s.auth, config.Settings.OIDC); err != nil {
			s.auth.Close()
			return nil, err
		}
	}
	s.origins = control.NewTable(control.TableConfig[listedOrigin]{Store: config.Store, Schema: originSchema, Logger: config.Logger})
	s.layouts = control.NewTable(control.TableConfig[[]savedLayout]{Store: config.Store, Schema: layoutSchema, Logger: config.Logger})
	s.basemap = basemap.New(config.Settings.Map.TileURL, config.Settings.Map.GeocoderURL)
	mux := s.newMux()
	s.acceptForwardedRequests(mux)
	s.configureHTTP(mux, tlsConfig)
	return s, nil
}

func (s *Server) configureHTTP(mux *http.ServeMux, tlsConfig *tls.Config) {
	s.httpServer = &http.Server{
		Handler:           s.applyBrowserPolicy(mux),
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: streamReceiveWindow, MaxReadFrameSize: preauth.MaxFrameSize},
		ConnContext:       s.addConnection,
		ErrorLog:          slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	s.addCameraTunnel(s.httpServer)
	preauth.ConfigureServer(s.httpServer)
	preauth.ChargeParsedHeaders(s.httpServer)
}

// TLSConfig returns a configuration with the HTTPS certificate, or nil for plain HTTP. Call it before Run.
func (s *Server) TLSConfig() *tls.Config { return s.httpServer.TLSConfig.Clone() }

// newTLSConfig returns nil for plain HTTP.
func newTLSConfig(config Config) (*tls.Config, error) {
	settings := config.Settings.API
	if settings.PlainHTTP {
		if address, ok := config.Listener.Addr().(*net.TCPAddr); !ok || !address.IP.IsLoopback() {
			return nil, fmt.Errorf("serve plain HTTP: listen address %s is not a loopback address", config.Listener.Addr())
		}
		return nil, nil
	}
	// Small first records would split a viewer's first keyframe into many writes.
	tlsConfig := &tls.Config{GetCertificate: config.DefaultCertificate, DynamicRecordSizingDisabled: true}
	if settings.TLSCertificateFile != "" {
		files, err := tlsfiles.Open("api.", settings.TLSCertificateFile, settings.TLSKeyFile, config.Logger)
		if err != nil {
			return nil, err
		}
		tlsConfig.GetCertificate = files.GetCertificate
	}
	return tlsConfig, nil
}

// Run serves until ctx ends. It then ends the streams and lets other requests finish.
func (s *Server) Run(ctx context.Context) error {
	defer s.auth.Close()
	defer s.origins.Close()
	defer s.layouts.Close()
	defer s.Store.Watch("", s.revisions.addUpdate)()
	serving, stop := context.WithCancel(ctx)
	var supervisor sync.WaitGroup
	supervisor.Go(func() { s.auth.RetrySignOuts(serving) })
	supervisor.Go(func() { s.outbox.Run(serving) })
	supervisor.Go(func() { s.auditInterruptedExports(serving) })
	supervisor.Go(func() { s.superviseViewings(serving) })
	supervisor.Go(func() { s.superviseCallerLinks(serving) })
	supervisor.Go(func() { s.fetches.Run(serving) })
	supervisor.Go(func() {
		s.streams.superviseStreams(serving, s.checkStreamAccess)
		s.shutDownHTTP()
		s.streams.handlers.Wait()
	})
	err := s.serveHTTP(ctx)
	stop()
	supervisor.Wait()
	return err
}

func (s *Server) shutDownHTTP() {
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.httpServer.Shutdown(shutdownContext) != nil {
		s.httpServer.Close()
	}
}

// serveHTTP returns at shutDownHTTP, which is an error unless ctx has ended.
func (s *Server) serveHTTP(ctx context.Context) error {
	listener := netutil.LimitListener(eventloop.Listener{Listener: s.Listener}, connectionsPerMiB*s.Settings.MemoryMiB)
	listener = preauth.NewListener(listener, preauthBytesPerMiB*s.Settings.MemoryMiB)
	defer s.startCameraListener(listener)()
	var err error
	if s.Settings.API.PlainHTTP {
		err = s.httpServer.Serve(listener)
	} else {
		err = s.httpServer.ServeTLS(redirectingListener{listener}, "", "")
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve API port %s: %w", s.Listener.Addr(), err)
}

func (s *Server) getClusterTime() media.Timestamp {
	now, _ := s.Mesh.ClusterTime()
	return now
}

package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"example.com/fieldcam/internal/preauth"
)

const (
	maxHeaderBytes = 16 << 10
	idleTimeout    = time.Minute
)

// startHTTP serves mux, with the health checks added, within the limits before authentication. tlsConfig may be nil.
func (g *gateway) startHTTP(servers *serverGroup, setting, address string, tlsConfig *tls.Config, mux *http.ServeMux) error {
	listener, err := servers.listenTCP(setting, address, tlsConfig)
	if err != nil {
		return err
	}
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !g.reporter.isReady() {
			http.Error(w, "the cluster does not answer this gateway, or has revoked it", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	server := &http.Server{
		Handler: mux, MaxHeaderBytes: maxHeaderBytes, ReadTimeout: authenticationTimeout, IdleTimeout: idleTimeout,
		WriteTimeout: 2 * authenticationTimeout, ErrorLog: slog.NewLogLogger(g.logger.Handler(), slog.LevelDebug),
	}
	preauth.ConfigureServer(server)
	preauth.ChargeParsedHeaders(server)
	context.AfterFunc(servers.ctx, func() { server.Close() })
	servers.Go(func() error {
		if err := server.Serve(listener); servers.ctx.Err() == nil {
			return fmt.Errorf("serve %s: %w", setting, err)
		}
		return nil
	})
	return nil
}

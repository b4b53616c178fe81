package api

import (
	"context"
	"net/http"
	"strings"

	"example.com/fieldcam/client/apierror"
)

// ServeUnavailable serves the API port of a node that has not caught up with the control state, until ctx ends. It
// serves /livez and the console's files, and answers every other route with 503 and the result of DescribeRecovery.
// Of config it also uses Settings, Listener, DefaultCertificate, Nodes, Console and Logger.
func ServeUnavailable(ctx context.Context, config Config) error {
	tlsConfig, err := newTLSConfig(config)
	if err != nil {
		return err
	}
	s, mux := &Server{Config: config, metrics: newRequestMetrics(nil)}, http.NewServeMux()
	for _, route := range s.listRoutes() {
		mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/livez" {
				s.serveRoute(route, &responseWriter{ResponseWriter: w}, r)
				return
			}
			message := "Node " + config.Settings.Name + " has not caught up with the cluster since it started. " + config.DescribeRecovery()
			writeError(w, apierror.Errorf(apierror.Unavailable, "%s", strings.TrimSpace(message)))
		})
	}
	mux.HandleFunc("/", s.serveConsole)
	s.configureHTTP(mux, tlsConfig)
	defer context.AfterFunc(ctx, s.shutDownHTTP)()
	return s.serveHTTP(ctx)
}

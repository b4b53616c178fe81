package gateway

import (
	"crypto/tls"
	"net/http"
)

// startWeb serves the public HTTPS port, unless it is closed.
func (g *gateway) startWeb(servers *serverGroup, tlsConfig *tls.Config) error {
	if g.settings.HTTPSListen == "" {
		return nil
	}
	mux := http.NewServeMux()
	return g.startHTTP(servers, "https_listen", g.settings.HTTPSListen, tlsConfig, mux)
}

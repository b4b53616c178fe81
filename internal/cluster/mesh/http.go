package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/fieldcam/internal/bufconn"
)

const (
	httpIdleTimeout = 30 * time.Second
	maxErrorBytes   = 4 << 10
)

// Mux returns the routes that this node serves to its peers.
func (m *Mesh) Mux() *http.ServeMux { return m.mux }

// formatURL returns the URL of path on node, which may be this node. path starts with a slash.
func (m *Mesh) formatURL(node NodeID, path string) string {
	return "https://" + m.getAddresses()[node] + path
}

// SendRequest sends an idempotent HTTP request to node, which may be this node, and passes the body of
// a 200 response to readBody. Any other status is an error. Callers set timeouts through ctx.
func (m *Mesh) SendRequest(ctx context.Context, node NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, m.formatURL(node, path), body)
	if err != nil {
		return err
	}
	// net/http repeats a request with this key if a pooled connection turns out to be closed.
	request.Header["Idempotency-Key"] = nil
	response, err := m.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status alone decides.
		return fmt.Errorf("request %s from node %d: %s: %s", path, node, response.Status, bytes.TrimSpace(message))
	}
	return readBody(response.Body)
}

// newHTTPClient uses HTTP/1.1, so that each bulk stream has its own connection and flow control.
func newHTTPClient(dialer *net.Dialer, config *tls.Config) *http.Client {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1"}
	return &http.Client{Transport: &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     httpIdleTimeout,
		DisableCompression:  true,
	}}
}

// serve accepts HTTP and message connections until ctx ends, and waits for all of them to close.
func (m *Mesh) serve(ctx context.Context) error {
	config := m.config.ServerTLS.Clone()
	config.NextProtos = []string{protocolName, "http/1.1"}
	var connections sync.WaitGroup
	server := &http.Server{
		Handler:           m.mux,
		ReadHeaderTimeout: httpIdleTimeout,
		IdleTimeout:       2 * httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			protocolName: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				err := m.readConnection(conn)
				m.config.Logger.Debug("inbound peer connection ended", "address", conn.RemoteAddr(), "error", err)
			},
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed, http.StateHijacked:
				connections.Done()
			}
		},
	}
	stop := context.AfterFunc(ctx, func() { m.config.Listener.Close() })
	defer stop()
	err := server.Serve(tls.NewListener(bufconn.Listener{Listener: m.config.Listener}, config))
	server.Close()
	connections.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve peer port %s: %w", m.config.Listener.Addr(), err)
}

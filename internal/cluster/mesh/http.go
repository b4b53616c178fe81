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

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/preauth"
)

const (
	httpIdleTimeout = 30 * time.Second
	maxErrorBytes   = 4 << 10
)

// Mux returns the routes that this node serves to its peers.
func (m *Mesh) Mux() *http.ServeMux { return m.mux }

// formatURL returns the URL of path on node, which may be this node. path starts with a slash.
func (m *Mesh) formatURL(node NodeID, path string) string {
	return "https://" + m.topology.Load().addresses[node] + path
}

// SendRequest sends an idempotent HTTP request to node, which may be this node, and passes the body of
// a 200 response to readBody. Any other status is an error. Callers set timeouts through ctx. Requests
// share one HTTP/2 connection, so a burst of them needs no handshakes.
func (m *Mesh) SendRequest(ctx context.Context, node NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	return m.sendWithClient(ctx, m.requestClient, node, method, path, body, readBody)
}

// SendStream is SendRequest for bulk data, which gets its own connection and flow control.
func (m *Mesh) SendStream(ctx context.Context, node NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	return m.sendWithClient(ctx, m.streamClient, node, method, path, body, readBody)
}

func (m *Mesh) sendWithClient(
	ctx context.Context, client *http.Client, node NodeID, method, path string, body io.Reader, readBody func(io.Reader) error,
) error {
	request, err := http.NewRequestWithContext(ctx, method, m.formatURL(node, path), body)
	if err != nil {
		return err
	}
	// net/http repeats a request with this key if a pooled connection turns out to be closed.
	request.Header["Idempotency-Key"] = nil
	request.Header.Set(protocolHeader, protocolVersion)
	response, err := client.Do(request)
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

func newHTTPClient(dialer *net.Dialer, config *tls.Config, usesHTTP2 bool) *http.Client {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1"}
	return &http.Client{Transport: &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     httpIdleTimeout,
		DisableCompression:  true,
		ForceAttemptHTTP2:   usesHTTP2,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: connectTimeout},
	}}
}

// serve accepts HTTP and message connections until ctx ends, and waits for all of them to close.
func (m *Mesh) serve(ctx context.Context) error {
	config := m.config.ServerTLS.Clone()
	config.NextProtos = []string{protocolVersion, "h2", "http/1.1"}
	var connections sync.WaitGroup
	// An HTTP/2 handler can outlive its connection.
	var handlers sync.RWMutex
	defer handlers.Lock()
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			preauth.FindRequestConn(r).LiftLimits()
			if !handlers.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer handlers.RUnlock()
			requireCommonProtocol(m.mux).ServeHTTP(w, r)
		}),
		Protocols:         protocols,
		ReadHeaderTimeout: httpIdleTimeout,
		IdleTimeout:       2 * httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){},
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed, http.StateHijacked:
				connections.Done()
			}
		},
	}
	server.TLSNextProto[protocolVersion] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		preauth.FindConn(conn).LiftLimits()
		err := m.readConnection(conn)
		m.config.Logger.Debug("inbound peer connection ended", "address", conn.RemoteAddr(), "error", err)
	}
	stop := context.AfterFunc(ctx, func() { m.config.Listener.Close() })
	defer stop()
	err := server.Serve(tls.NewListener(preauth.NewListener(eventloop.Listener{Listener: m.config.Listener}, preauth.MinBudgetBytes), config))
	server.Close()
	connections.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve peer port %s: %w", m.config.Listener.Addr(), err)
}

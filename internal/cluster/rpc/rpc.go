// Package rpc makes typed calls between nodes: CBOR or JSON bodies in HTTP/2 requests over TLS. It
// imports no other fieldcam package and starts no goroutine.
package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

const (
	connectTimeout        = 2 * time.Second
	idleConnectionTimeout = time.Minute
	pingTimeout           = 2 * time.Second
	maxErrorBytes         = 4096
)

// Decoding is the CBOR mode for control state, whose arrays are long and whose keys are any bytes.
// Callers limit the size of the input.
var Decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Refusal is an answer that a retry cannot change. Every other error of a call is temporary.
type Refusal struct {
	// StatusCode is an HTTP status code from 400 to 499.
	StatusCode int
	Message    string
}

func (r *Refusal) Error() string { return r.Message }

// Refuse returns a Refusal with a formatted message.
func Refuse(statusCode int, format string, arguments ...any) error {
	return &Refusal{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// NewClient returns a client for Method.Call. sourceIP may be nil. It uses HTTP/2 because callers
// cancel requests routinely, which over HTTP/1 costs a TLS handshake just when a node is overloaded.
func NewClient(tlsConfig *tls.Config, sourceIP net.IP) *http.Client {
	dialer := &net.Dialer{Timeout: connectTimeout}
	if sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	return &http.Client{Transport: &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout: idleConnectionTimeout, MaxConnsPerHost: 1,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}}
}

// Transport sends one request to one node and passes the body of a 200 response to readBody.
type Transport func(ctx context.Context, method, path string, body io.Reader, readBody func(io.Reader) error) error

// BindNode returns the Transport to node. send is a method such as Mesh.SendRequest.
func BindNode[Node any](send func(context.Context, Node, string, string, io.Reader, func(io.Reader) error) error, node Node) Transport {
	return func(ctx context.Context, method, path string, body io.Reader, readBody func(io.Reader) error) error {
		return send(ctx, node, method, path, body, readBody)
	}
}

// Method is one remote procedure. Its Path carries the protocol version.
type Method[Request, Response any] struct {
	Path string
	// MaxRequestBytes of 0 makes the request a GET without a body. MaxResponseBytes of 0 means no limit.
	MaxRequestBytes, MaxResponseBytes int64
	// UsesJSON selects JSON bodies instead of CBOR.
	UsesJSON bool
}

// Call calls the method on the control port at address, which is a host:port pair.
func (m Method[Request, Response]) Call(ctx context.Context, client *http.Client, address string, request Request) (Response, error) {
	return m.Send(ctx, func(ctx context.Context, method, path string, body io.Reader, readBody func(io.Reader) error) error {
		httpRequest, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, body)
		if err != nil {
			return err
		}
		response, err := client.Do(httpRequest)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if code := response.StatusCode; code != http.StatusOK {
			message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The code alone decides.
			if code < http.StatusInternalServerError {
				return Refuse(code, "%s answered: %s", address, strings.TrimSpace(string(message)))
			}
			return fmt.Errorf("%s answered: %s", address, strings.TrimSpace(string(message)))
		}
		if err := readBody(response.Body); err != nil {
			return fmt.Errorf("read the answer of %s to %s: %w", address, path, err)
		}
		return nil
	}, request)
}

// Send calls the method through transport.
func (m Method[Request, Response]) Send(ctx context.Context, transport Transport, request Request) (response Response, err error) {
	var body []byte
	if m.MaxRequestBytes > 0 {
		if body, err = m.encodeBody(request); err != nil {
			return response, fmt.Errorf("encode a request for %s: %w", m.Path, err)
		}
	}
	err = transport(ctx, m.getHTTPMethod(), m.Path, bytes.NewReader(body), func(body io.Reader) error {
		return m.decodeBody(io.LimitReader(body, cmp.Or(m.MaxResponseBytes, math.MaxInt64)), &response)
	})
	return response, err
}

// ReadRequest decodes the body of r. If it cannot, it responds with status 400.
func (m Method[Request, Response]) ReadRequest(w http.ResponseWriter, r *http.Request) (request Request, ok bool) {
	if m.MaxRequestBytes > 0 {
		if err := m.decodeBody(http.MaxBytesReader(w, r.Body, m.MaxRequestBytes), &request); err != nil {
			http.Error(w, fmt.Sprintf("read the request for %s: %v", m.Path, err), http.StatusBadRequest)
			return request, false
		}
	}
	return request, true
}

// Handle serves the method on mux.
func (m Method[Request, Response]) Handle(mux *http.ServeMux, serve func(context.Context, Request) (Response, error)) {
	mux.HandleFunc(m.getHTTPMethod()+" "+m.Path, func(w http.ResponseWriter, r *http.Request) {
		request, ok := m.ReadRequest(w, r)
		if !ok {
			return
		}
		response, err := serve(r.Context(), request)
		if err != nil {
			statusCode := http.StatusServiceUnavailable
			if refusal, ok := errors.AsType[*Refusal](err); ok {
				statusCode = refusal.StatusCode
			}
			http.Error(w, err.Error(), statusCode)
			return
		}
		if m.UsesJSON {
			_ = json.NewEncoder(w).Encode(response) // The caller detects a truncated response.
			return
		}
		w.Header().Set("Content-Type", "application/cbor")
		_ = cbor.NewEncoder(w).Encode(response) // The caller detects a truncated response.
	})
}

func (m Method[Request, Response]) getHTTPMethod() string {
	if m.MaxRequestBytes == 0 {
		return http.MethodGet
	}
	return http.MethodPost
}

func (m Method[Request, Response]) encodeBody(request Request) ([]byte, error) {
	if m.UsesJSON {
		return json.Marshal(request)
	}
	return cbor.Marshal(request)
}

func (m Method[Request, Response]) decodeBody(body io.Reader, target any) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if m.UsesJSON {
		return json.Unmarshal(data, target)
	}
	return Decoding.Unmarshal(data, target)
}

// Package rpc makes typed calls between nodes: CBOR bodies in HTTP/2 POST requests over TLS. It
// imports no other fieldcam package and starts no goroutine.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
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
var Decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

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

// Method is one remote procedure. Its Path carries the protocol version.
type Method[Request, Response any] struct {
	Path            string
	MaxRequestBytes int64
}

// Call calls the method on the node at address, which is a host:port pair.
func (m Method[Request, Response]) Call(ctx context.Context, client *http.Client, address string, request Request) (Response, error) {
	var response Response
	body, err := cbor.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode a request for %s: %w", m.Path, err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+m.Path, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return response, err
	}
	defer httpResponse.Body.Close()
	if code := httpResponse.StatusCode; code != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorBytes)) // The code alone decides.
		if code < http.StatusInternalServerError {
			return response, Refuse(code, "%s answered: %s", address, strings.TrimSpace(string(message)))
		}
		return response, fmt.Errorf("%s answered: %s", address, strings.TrimSpace(string(message)))
	}
	if err := decodeBody(httpResponse.Body, &response); err != nil {
		return response, fmt.Errorf("read the answer of %s to %s: %w", address, m.Path, err)
	}
	return response, nil
}

// Handle serves the method on mux.
func (m Method[Request, Response]) Handle(mux *http.ServeMux, serve func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+m.Path, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := decodeBody(http.MaxBytesReader(w, r.Body, m.MaxRequestBytes), &request); err != nil {
			http.Error(w, fmt.Sprintf("read the request for %s: %v", m.Path, err), http.StatusBadRequest)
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
		w.Header().Set("Content-Type", "application/cbor")
		_ = cbor.NewEncoder(w).Encode(response) // The caller notices a truncated answer.
	})
}

func decodeBody(body io.Reader, target any) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return Decoding.Unmarshal(data, target)
}

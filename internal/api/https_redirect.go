package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
)

const (
	// tlsHandshakeRecordType is the first byte of every TLS connection.
	tlsHandshakeRecordType = 0x16
	maxPlainRequestBytes   = 32 << 10
)

// redirectingListener answers plain HTTP on the HTTPS port with a redirect, because browsers assume
// HTTP for an address that is typed with a port and no scheme.
type redirectingListener struct{ net.Listener }

func (l redirectingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &redirectingConnection{Conn: connection}, nil
}

type redirectingConnection struct {
	net.Conn
	isTLS bool
}

// Read is first called by the TLS handshake, whose deadline also bounds the redirect.
func (c *redirectingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isTLS || size == 0 {
		return size, err
	}
	if c.isTLS = buffer[0] == tlsHandshakeRecordType; c.isTLS {
		return size, err
	}
	input := io.MultiReader(bytes.NewReader(buffer[:size]), io.LimitReader(c.Conn, maxPlainRequestBytes))
	request, err := http.ReadRequest(bufio.NewReader(input))
	if err == nil {
		err = writeHTTPSRedirect(c.Conn, request)
	}
	if err != nil {
		return 0, fmt.Errorf("answer a connection without TLS: %w", err)
	}
	return 0, io.EOF
}

// writeHTTPSRedirect refuses a request that may hold a credential, which a client that follows
// redirects would otherwise go on sending unencrypted.
func writeHTTPSRedirect(output io.Writer, request *http.Request) error {
	const message = "This port serves only HTTPS. Start the address with https://.\n"
	response := &http.Response{
		StatusCode: http.StatusBadRequest, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"text/plain"}}, ContentLength: int64(len(message)),
		Body: io.NopCloser(strings.NewReader(message)),
	}
	if request.Method == http.MethodGet && request.Host != "" && request.Header.Get("Authorization") == "" {
		request.URL.Scheme, request.URL.Host = "https", request.Host
		response.StatusCode = http.StatusTemporaryRedirect
		response.Header.Set("Location", request.URL.String())
	}
	return response.Write(output)
}

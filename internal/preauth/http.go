package preauth

import (
	"cmp"
	"net"
	"net/http"
)

const (
	// requestBytes covers a handler's goroutine and its header, which HTTP/2 can compress to a few bytes.
	requestBytes = 64 << 10
	// headerExpansion is the memory of a parsed HTTP/1 header for each of its bytes: a field of five bytes takes an entry in a map.
	headerExpansion = 24
	// headerSlackBytes is what package net/http reads beyond MaxHeaderBytes.
	headerSlackBytes = 4 << 10
	// MaxFrameSize is for http.HTTP2Config, whose default lets nine bytes of input allocate 1 MiB.
	MaxFrameSize = 16 << 10
)

// ConfigureServer charges the requests in progress on server, which must serve a listener from NewListener.
// A connection that only makes public requests, such as health checks, can go on for ever.
func ConfigureServer(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := FindRequestConn(r); c.IsPending() {
			c.chargeBytes(requestBytes)
			defer c.chargeBytes(-requestBytes - c.estimateMemory(c.inputBytes.Swap(0)))
		}
		handler.ServeHTTP(w, r)
	})
}

// ChargeParsedHeaders makes server charge the first bytes of each request as the header fields that they may become. That
// includes a TLS handshake, so it needs a budget well above MinBudgetBytes.
func ChargeParsedHeaders(server *http.Server) {
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			FindConn(conn).maxHeaderBytes.Store(int32(cmp.Or(server.MaxHeaderBytes, http.DefaultMaxHeaderBytes) + headerSlackBytes))
		}
	}
}

// FindRequestConn returns the Conn on which r arrived.
func FindRequestConn(r *http.Request) *Conn {
	return r.Context().Value(http.LocalAddrContextKey).(localAddress).conn
}

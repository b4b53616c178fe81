package preauth

import "net/http"

const (
	// requestBytes covers a handler's goroutine and its header, which HTTP/2 can compress to a few bytes.
	requestBytes = 64 << 10
	// MaxFrameSize is for http.HTTP2Config, whose default lets nine bytes of input allocate 1 MiB.
	MaxFrameSize = 16 << 10
)

// ConfigureServer charges the requests in progress on server, which must serve a listener from NewListener.
// A connection that only makes public requests, such as health checks, can go on for ever.
func ConfigureServer(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := FindRequestConn(r); c.IsPending() {
			c.chargeBytes(requestBytes - int(c.inputBytes.Swap(0)))
			defer c.chargeBytes(-requestBytes)
		}
		handler.ServeHTTP(w, r)
	})
}

// FindRequestConn returns the Conn on which r arrived.
func FindRequestConn(r *http.Request) *Conn {
	return r.Context().Value(http.LocalAddrContextKey).(localAddress).conn
}

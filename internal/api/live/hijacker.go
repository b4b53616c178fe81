package live

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/bufconn"
)

// maxWebSocketHeaderSize is the header size of a server's message of up to 64 KiB.
const maxWebSocketHeaderSize = 4

// bufferedHijacker replaces net/http's 4 KiB write buffer, which would split most frames over two
// TLS records, and finds the connection below TLS.
type bufferedHijacker struct {
	http.ResponseWriter
	socket *bufconn.Conn
}

func (w *bufferedHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if secured, ok := conn.(*tls.Conn); ok {
		w.socket, _ = secured.NetConn().(*bufconn.Conn)
	}
	if w.socket == nil {
		w.socket = &bufconn.Conn{Conn: conn}
		conn = w.socket
	}
	buffers.Writer = bufio.NewWriterSize(conn, maxWebSocketHeaderSize+protocol.MaxMessageSize)
	return conn, buffers, nil
}

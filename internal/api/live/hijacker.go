package live

import (
	"bufio"
	"errors"
	"net"
	"net/http"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/eventloop"
)

// maxWebSocketHeaderSize is the header size of a server's message of up to 64 KiB.
const maxWebSocketHeaderSize = 4

// Socket is the part of an attached *eventloop.Conn that a session uses.
type Socket interface {
	RunReader(phase eventloop.Phase, readLoop func() error) error
	WriteBatch(write func() error) (isBlocked bool, err error)
	Close() error
}

// AttachSocket hands conn, which wraps a connection from an eventloop.Listener, to loop.
func AttachSocket(loop *eventloop.Loop, conn net.Conn) (Socket, error) {
	socket := eventloop.FindConn(conn)
	return socket, socket.Attach(loop, maxBacklogBytes)
}

// bufferedHijacker replaces net/http's 4 KiB write buffer, which would split most frames over two
// TLS records, and attaches the connection below TLS.
type bufferedHijacker struct {
	http.ResponseWriter
	config *Config
	socket Socket
}

func (w *bufferedHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if w.socket, err = w.config.AttachSocket(w.config.Loop, conn); err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	buffers.Writer = bufio.NewWriterSize(conn, maxWebSocketHeaderSize+protocol.MaxMessageSize)
	return conn, buffers, nil
}

package live

import (
	"bufio"
	"errors"
	"net"
	"net/http"

	"example.com/fieldcam/internal/eventloop"
)

// Socket is the part of an attached *eventloop.Conn that a session uses.
type Socket interface {
	RunReader(phase eventloop.Phase, readLoop func() error) error
	WriteBatch(write func() error) (isBlocked bool, err error)
	CallWithDescriptor(operation func(descriptor int) error) error
	Close() error
}

// AttachSocket hands conn, which wraps a connection from an eventloop.Listener, to loop.
func AttachSocket(loop *eventloop.Loop, conn net.Conn) (Socket, error) {
	socket := eventloop.FindConn(conn)
	return socket, socket.Attach(loop, maxBacklogBytes)
}

// attachingHijacker attaches the hijacked connection to the event loop.
type attachingHijacker struct {
	http.ResponseWriter
	config *Config
	// stream is the connection above TLS, and socket the one below.
	stream net.Conn
	socket Socket
	// libraryOutput is the buffer to which the WebSocket library writes.
	libraryOutput *bufio.Writer
}

func (w *attachingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if w.socket, err = w.config.AttachSocket(w.config.Loop, conn); err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	w.stream, w.libraryOutput = conn, buffers.Writer
	return conn, buffers, nil
}

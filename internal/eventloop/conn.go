package eventloop

import (
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// BufferSize is the most that one system call should read or write.
	BufferSize = 256 << 10
	// noDescriptor makes every system call fail.
	noDescriptor = -1
)

// buffers lets all connections share a few buffers, which stay in the CPU cache.
var buffers = sync.Pool{New: func() any { return new([BufferSize]byte) }}

// Conn is the layer of a TCP connection below TLS. It passes all calls through, as handshakes and HTTP need, until
// Attach. From then on writes never block, deadlines have no effect, and only RunReader reads.
type Conn struct {
	net.Conn
	loop atomic.Pointer[Loop]
	// closed is closed with the descriptor.
	closed chan struct{}
	reader reader

	mutex      sync.Mutex // Taken before the loop's.
	descriptor int
	// batch collects the writes during WriteBatch, and is nil otherwise.
	batch []byte
	// backlog holds the bytes that the kernel has not accepted.
	backlog         []byte
	maxBacklogBytes int
}

// NewConn wraps conn, which must be a NetSocket for Attach.
func NewConn(conn net.Conn) *Conn {
	return &Conn{Conn: conn, descriptor: noDescriptor, closed: make(chan struct{})}
}

// Attach hands c to loop. No read or write may be in progress. A write fails if it leaves more than
// maxBacklogBytes unsent.
func (c *Conn) Attach(loop *Loop, maxBacklogBytes int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor, err := DetachDescriptor(c.Conn.(NetSocket))
	if err != nil {
		return err
	}
	c.descriptor, c.maxBacklogBytes = descriptor, maxBacklogBytes
	c.loop.Store(loop)
	return nil
}

// Close discards the backlog and ends RunReader.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.descriptor
	if descriptor == noDescriptor {
		return c.Conn.Close()
	}
	c.descriptor, c.backlog = noDescriptor, nil
	close(c.closed)
	return unix.Close(descriptor)
}

// Listener accepts connections as a *Conn. It must directly wrap a TCP listener.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(conn), nil
}

// localAddress leads back to a Conn through any wrapper, since each passes LocalAddr on.
type localAddress struct {
	net.Addr
	conn *Conn
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// FindConn returns the Conn that wrapper is or wraps. A wrapper's own type of local address needs an Unwrap method.
func FindConn(wrapper net.Conn) *Conn {
	for address := wrapper.LocalAddr(); ; address = address.(interface{ Unwrap() net.Addr }).Unwrap() {
		if found, ok := address.(localAddress); ok {
			return found.conn
		}
	}
}

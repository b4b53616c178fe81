// Package bufconn buffers a connection below TLS, which otherwise makes one system call per 16 KiB record.
//
// It imports no other package of this module and starts no goroutine.
package bufconn

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"sync"
)

// Pool lets connections share a few write buffers, which stay in the CPU cache.
type Pool struct{ writers sync.Pool }

// NewPool returns a Pool whose buffers hold size bytes.
func NewPool(size int) *Pool {
	return &Pool{sync.Pool{New: func() any { return bufio.NewWriterSize(nil, size) }}}
}

// Conn passes reads and writes through until it is told to buffer them.
type Conn struct {
	net.Conn
	reader *bufio.Reader

	// writeMutex is needed because TLS also writes from Read, to answer alerts.
	writeMutex sync.Mutex
	writer     *bufio.Writer
}

// BufferReads makes c read from source, up to size bytes at a time. Only the goroutine that reads may call it.
func (c *Conn) BufferReads(source io.Reader, size int) { c.reader = bufio.NewReaderSize(source, size) }

func (c *Conn) Read(buffer []byte) (int, error) {
	if c.reader != nil {
		return c.reader.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writer != nil {
		return c.writer.Write(data)
	}
	return c.Conn.Write(data)
}

// WriteBatch buffers all writes during write, and then sends them. One goroutine at a time may call it.
func (c *Conn) WriteBatch(pool *Pool, write func() error) error {
	writer := pool.writers.Get().(*bufio.Writer)
	defer pool.writers.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(c.Conn)
	c.writeMutex.Lock()
	c.writer = writer
	c.writeMutex.Unlock()
	err := write()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writer = nil
	return cmp.Or(err, writer.Flush())
}

// Listener accepts connections as a *Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}

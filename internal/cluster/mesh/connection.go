package mesh

import (
	"bufio"
	"net"
	"sync"
	"time"
)

const (
	// protocolName is the ALPN name of message connections. It carries the format version.
	protocolName = "fieldcam-mesh/1"
	// connectTimeout limits dialing, the TLS handshake and the preface.
	connectTimeout = 2 * time.Second
	// socketBufferSize is the most that one system call reads or writes.
	socketBufferSize = 256 << 10
)

// preface opens a message connection, in big-endian. The acceptor answers with one byte. From then
// on only the dialer writes.
type preface struct {
	From Member
	To   NodeID
	Lane lane
}

// newDialer dials from the IP address of listener, if it has one, so that peers and firewalls know a
// node by one address.
func newDialer(listener net.Listener) *net.Dialer {
	dialer := &net.Dialer{Timeout: connectTimeout}
	if address, ok := listener.Addr().(*net.TCPAddr); ok && !address.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: address.IP}
	}
	return dialer
}

// bufferedConn sits below TLS, which otherwise makes one system call per 16 KiB record.
type bufferedConn struct {
	net.Conn
	// reader is set by the goroutine that reads.
	reader *bufio.Reader

	// writeMutex is needed because TLS also writes from Read, to answer alerts.
	writeMutex sync.Mutex
	writer     *bufio.Writer
}

func (c *bufferedConn) Read(buffer []byte) (int, error) {
	if c.reader != nil {
		return c.reader.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writer != nil {
		return c.writer.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *bufferedConn) flush() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.writer.Flush()
}

func (l lane) getSocketBufferSize() int {
	if l == laneControl {
		return 4 << 10
	}
	return socketBufferSize
}

type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bufferedConn{Conn: conn}, nil
}

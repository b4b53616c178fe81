package webrtcport

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"example.com/fieldcam/internal/eventloop/udpsocket"
)

const (
	// One goroutine of pion reads the port. One socket's buffer holds about 40 ms of 500 cameras, which a busy host's
	// scheduler exceeds. See journal/whip.md.
	socketCount = 8
	// ssrcOffset keeps the packets of one RTP stream on one socket, and so in order.
	ssrcOffset      = 8
	maxDatagramSize = 1500

	pollInterval = 2 * time.Millisecond
	// After idleTimeout with no datagram, the port is polled at idlePollInterval.
	idleTimeout, idlePollInterval = time.Second, 20 * time.Millisecond
)

// udpPort is a net.PacketConn on a group of sockets that it reads in batches. One goroutine may read, and any may write.
// Its calls never block on the kernel, so it has no deadlines.
type udpPort struct {
	address *net.UDPAddr
	// received is the rest of the latest batch, and nextSocket the index of the socket to read after it. Both are the reader's.
	received   []udpsocket.Datagram
	nextSocket int
	sockets    [socketCount]lockedSocket
}

type lockedSocket struct {
	mutex sync.Mutex
	// socket is nil once the port is closed.
	socket *udpsocket.Socket
}

func openUDPPort(address *net.UDPAddr) (*udpPort, error) {
	sockets, err := udpsocket.Listen(udpsocket.Config{
		Network: "udp", Address: address.String(), Count: socketCount, KeyOffset: ssrcOffset, MaxDatagramSize: maxDatagramSize,
	})
	p := &udpPort{address: address}
	for index, socket := range sockets {
		p.sockets[index].socket = socket
	}
	return p, err
}

// ReadFromAddrPort implements ice.AddrPortReaderWriter.
func (p *udpPort) ReadFromAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for waited := time.Duration(0); len(p.received) == 0; {
		if err := p.receiveBatch(); err != nil {
			return 0, netip.AddrPort{}, err
		}
		if interval := pollInterval; len(p.received) == 0 {
			if waited > idleTimeout {
				interval = idlePollInterval
			}
			time.Sleep(interval)
			waited += interval
		}
	}
	datagram := &p.received[0]
	p.received = p.received[1:]
	return copy(buffer, datagram.Data), datagram.From.RemoteAddrPort(), nil
}

// receiveBatch reads the next socket that has datagrams, if any has. It waits for no writer, whose thread may be descheduled.
func (p *udpPort) receiveBatch() error {
	for attempt := 0; attempt < socketCount && len(p.received) == 0; attempt++ {
		next := &p.sockets[p.nextSocket]
		if p.nextSocket = (p.nextSocket + 1) % socketCount; !next.mutex.TryLock() {
			continue
		}
		isClosed := next.socket == nil
		if !isClosed {
			p.received = next.socket.Receive()
		}
		if next.mutex.Unlock(); isClosed {
			return net.ErrClosed
		}
	}
	return nil
}

// WriteToAddrPort implements ice.AddrPortReaderWriter. A datagram that the kernel refuses is lost, like one in the network.
func (p *udpPort) WriteToAddrPort(data []byte, remote netip.AddrPort) (int, error) {
	selected := &p.sockets[int(remote.Port())%socketCount]
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	if selected.socket == nil {
		return 0, net.ErrClosed
	}
	if len(data) > maxDatagramSize {
		return 0, syscall.EMSGSIZE
	}
	selected.socket.Send(new(udpsocket.NewEndpoint(remote, netip.Addr{})), data)
	selected.socket.Flush()
	return len(data), nil
}

func (p *udpPort) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, remote, err := p.ReadFromAddrPort(buffer)
	return size, net.UDPAddrFromAddrPort(remote), err
}

func (p *udpPort) WriteTo(data []byte, remote net.Addr) (int, error) {
	return p.WriteToAddrPort(data, remote.(*net.UDPAddr).AddrPort())
}

func (p *udpPort) Close() (err error) {
	for index := range p.sockets {
		closing := &p.sockets[index]
		if closing.mutex.Lock(); closing.socket != nil {
			err, closing.socket = errors.Join(err, closing.socket.Close()), nil
		}
		closing.mutex.Unlock()
	}
	return err
}

func (p *udpPort) LocalAddr() net.Addr              { return p.address }
func (p *udpPort) SetDeadline(time.Time) error      { return nil }
func (p *udpPort) SetReadDeadline(time.Time) error  { return nil }
func (p *udpPort) SetWriteDeadline(time.Time) error { return nil }

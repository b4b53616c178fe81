package emulator

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
)

// network carries one loop's datagrams. The local address of each endpoint is a sourceAddress.
type network interface {
	openAddress(address sourceAddress, node netip.AddrPort) error
	closeAddress(address sourceAddress)
	Send(to *udpsocket.Endpoint, data []byte)
	Flush() (errorCount int)
	Receive() []udpsocket.Datagram
	Close() error
}

// loopbackNetwork sends from every source address through one socket.
type loopbackNetwork struct{ *udpsocket.Socket }

func newLoopbackNetwork() (network, error) {
	// The wildcard address receives for every 127.x.y.z, and the interface keeps it on loopback.
	sockets, err := udpsocket.Listen(udpsocket.Config{
		Network: "udp4", Address: "0.0.0.0:0", Interface: "lo", DontFragment: true, Count: 1, MaxDatagramSize: core.MaxDatagramSize,
	})
	if err != nil {
		return nil, err
	}
	return loopbackNetwork{sockets[0]}, nil
}

func (loopbackNetwork) openAddress(sourceAddress, netip.AddrPort) error { return nil }

func (loopbackNetwork) closeAddress(sourceAddress) {}

// routedNetwork reaches other hosts. As a NAT does, it gives each source address a port of its own.
type routedNetwork struct {
	epoll       int
	descriptors map[sourceAddress]int
	endpoints   map[int]udpsocket.Endpoint // By descriptor.
	events      [udpsocket.BatchSize]unix.EpollEvent
	buffers     [udpsocket.BatchSize]packetBuffer
	datagrams   []udpsocket.Datagram
}

func newRoutedNetwork() (network, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &routedNetwork{epoll: epoll, descriptors: map[sourceAddress]int{}, endpoints: map[int]udpsocket.Endpoint{}}, err
}

func (n *routedNetwork) openAddress(address sourceAddress, node netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		n.descriptors[address], n.endpoints[descriptor] = descriptor, udpsocket.NewEndpoint(node, netip.AddrFrom4(address))
		err = errors.Join(
			unix.Connect(descriptor, &unix.SockaddrInet4{Addr: node.Addr().As4(), Port: int(node.Port())}),
			unix.EpollCtl(n.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}),
		)
	}
	if err != nil {
		return fmt.Errorf("open a socket to %s; each modem needs a file descriptor and an ephemeral port: %w", node, err)
	}
	return nil
}

func (n *routedNetwork) closeAddress(address sourceAddress) {
	if descriptor, isOpen := n.descriptors[address]; isOpen {
		delete(n.descriptors, address)
		_ = unix.Close(descriptor)
	}
}

// Send treats an error, such as that of an unreachable node, as a lost packet.
func (n *routedNetwork) Send(to *udpsocket.Endpoint, data []byte) {
	if descriptor, isOpen := n.descriptors[to.LocalAddress().As4()]; isOpen {
		_, _ = unix.Write(descriptor, data)
	}
}

func (n *routedNetwork) Flush() int { return 0 }

// Receive returns fewer than udpsocket.BatchSize datagrams only if no more are waiting.
func (n *routedNetwork) Receive() []udpsocket.Datagram {
	for n.datagrams = n.datagrams[:0]; len(n.datagrams) < len(n.buffers); {
		readyCount, _ := unix.EpollWait(n.epoll, n.events[len(n.datagrams):], 0)
		if readyCount <= 0 {
			break
		}
		for _, event := range n.events[len(n.datagrams):][:readyCount] {
			buffer := n.buffers[len(n.datagrams)][:]
			if size, err := unix.Read(int(event.Fd), buffer); err == nil {
				n.datagrams = append(n.datagrams, udpsocket.Datagram{Data: buffer[:size], From: n.endpoints[int(event.Fd)], ArrivedAt: media.Now()})
			}
		}
	}
	return n.datagrams
}

func (n *routedNetwork) Close() error {
	for address := range n.descriptors {
		n.closeAddress(address)
	}
	return unix.Close(n.epoll)
}

// resolveAddress looks up the IPv4 address of a node, once for each name.
func (e *Emulator) resolveAddress(namedAddress string) (netip.AddrPort, error) {
	if address, isKnown := e.resolvedAddresses.Load(namedAddress); isKnown {
		return address.(netip.AddrPort), nil
	}
	resolved, err := net.ResolveUDPAddr("udp4", namedAddress)
	if err != nil {
		return netip.AddrPort{}, err
	}
	e.resolvedAddresses.Store(namedAddress, resolved.AddrPort())
	return resolved.AddrPort(), nil
}

package emulator

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
)

// routedNetwork reaches other hosts. As a carrier's NAT does, it gives each source address a port that no other has
// toward the same node. Toward N nodes, one socket therefore serves up to N source addresses.
type routedNetwork struct {
	epoll     int
	sockets   []int // Descriptors, in order of creation.
	nodes     map[netip.AddrPort]*routedNode
	flows     map[sourceAddress]flow
	addresses map[flow]sourceAddress

	events    [udpsocket.BatchSize]unix.EpollEvent
	buffers   [udpsocket.BatchSize]packetBuffer
	datagrams []udpsocket.Datagram
}

// routedNode is the use of the sockets toward one address.
type routedNode struct {
	address netip.AddrPort
	target  unix.SockaddrInet4
	// The first usedCount sockets have had a flow. Those of released have none now, the longest unused first.
	usedCount int
	released  []int
}

type flow struct {
	descriptor int
	node       *routedNode
}

// minReleasedCount delays the reuse of a port. A modem that reopens must get another, which a balancer maps to another node.
const minReleasedCount = 16

func newRoutedNetwork() (network, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &routedNetwork{epoll: epoll, nodes: map[netip.AddrPort]*routedNode{}, flows: map[sourceAddress]flow{}, addresses: map[flow]sourceAddress{}}, err
}

func (n *routedNetwork) openAddress(address sourceAddress, nodeAddress netip.AddrPort) error {
	nodeAddress = netip.AddrPortFrom(nodeAddress.Addr().Unmap(), nodeAddress.Port())
	node := n.nodes[nodeAddress]
	if node == nil {
		node = &routedNode{address: nodeAddress, target: unix.SockaddrInet4{Addr: nodeAddress.Addr().As4(), Port: int(nodeAddress.Port())}}
		n.nodes[nodeAddress] = node
	}
	descriptor, err := n.allocateSocket(node)
	if err == nil {
		f := flow{descriptor, node}
		n.flows[address], n.addresses[f] = f, address
	}
	return err
}

// allocateSocket returns a socket that has no flow toward node.
func (n *routedNetwork) allocateSocket(node *routedNode) (descriptor int, err error) {
	if node.usedCount == len(n.sockets) && len(node.released) < minReleasedCount {
		err = n.addSocket()
	}
	switch {
	case node.usedCount < len(n.sockets):
		node.usedCount++
		return n.sockets[node.usedCount-1], nil
	case len(node.released) > 0:
		descriptor, node.released = node.released[0], node.released[1:]
		return descriptor, nil
	default:
		return 0, err
	}
}

func (n *routedNetwork) addSocket() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	err = errors.Join(
		unix.Bind(descriptor, &unix.SockaddrInet4{}),
		unix.EpollCtl(n.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}),
	)
	if err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	n.sockets = append(n.sockets, descriptor)
	return nil
}

func (n *routedNetwork) closeAddress(address sourceAddress) {
	if f, isOpen := n.flows[address]; isOpen {
		delete(n.flows, address)
		delete(n.addresses, f)
		f.node.released = append(f.node.released, f.descriptor)
	}
}

// Send treats an error, such as that of an unreachable node, as a lost packet.
func (n *routedNetwork) Send(to *udpsocket.Endpoint, data []byte) {
	if f, isOpen := n.flows[to.LocalAddress().As4()]; isOpen {
		_ = unix.Sendto(f.descriptor, data, 0, &f.node.target)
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
			n.receiveDatagram(int(event.Fd))
		}
	}
	return n.datagrams
}

// receiveDatagram drops a datagram that belongs to no open flow.
func (n *routedNetwork) receiveDatagram(descriptor int) {
	buffer := n.buffers[len(n.datagrams)][:]
	size, from, err := unix.Recvfrom(descriptor, buffer, 0)
	sender, isIPv4 := from.(*unix.SockaddrInet4)
	if err != nil || !isIPv4 {
		return
	}
	node := n.nodes[netip.AddrPortFrom(netip.AddrFrom4(sender.Addr), uint16(sender.Port))]
	if address, isOpen := n.addresses[flow{descriptor, node}]; isOpen {
		endpoint := udpsocket.NewEndpoint(node.address, netip.AddrFrom4(address))
		n.datagrams = append(n.datagrams, udpsocket.Datagram{Data: buffer[:size], From: endpoint, ArrivedAt: media.Now()})
	}
}

func (n *routedNetwork) Close() (err error) {
	for _, descriptor := range append(n.sockets, n.epoll) {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return err
}

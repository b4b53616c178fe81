package emulator

import (
	"net"
	"net/netip"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/eventloop/udpsocket"
)

// network carries one loop's datagrams. The local address of each endpoint is a sourceAddress.
type network interface {
	// openAddress fails if the host has no port or descriptor left.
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

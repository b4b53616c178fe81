// Package route finds a way from one modem to the cluster. It has the interface between the protocol and its sockets,
// and the one search over nodes, IP addresses, NAT64 prefixes, source addresses, marks and transports.
//
// Search is a state machine: it does no I/O, and one goroutine at a time may use it. The package imports bond, media
// and wire.
package route

import (
	"fmt"
	"net/netip"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/wire"
)

// Bind is the sockets of one path. No method blocks. Datagrams that arrive reach the protocol through its driver.
type Bind interface {
	// ListRoutes returns every way in which the modem may reach nodes, as far as it is known now. It starts the
	// lookups that are missing or old, and with isSilent all of them.
	ListRoutes(nodes []Node, isSilent bool) []Route
	// Send sends a copy of payload over route, and opens port if necessary. It may drop the datagram.
	Send(port bond.PortIndex, route *Route, payload []byte)
	// ClosePort releases the socket of port.
	ClosePort(port bond.PortIndex)
	// KeepRoute reports that a node has answered on route, so that no lookup or restart may remove it.
	KeepRoute(route *Route)
}

// Node is what a node, or a load balancer, advertises.
type Node struct {
	// Address is the first UDP address, as host:port.
	Address string
	// Alternatives are further UDP addresses, and base URLs of the TLS fallback.
	Alternatives []string
}

// Class orders routes by preference. A path leaves a working route only for one of a lower class, or if it is throttled.
type Class uint8

const (
	// ClassUDP has the configured DSCP.
	ClassUDP Class = iota
	// ClassUnmarkedUDP has no DSCP, although one is configured.
	ClassUnmarkedUDP
	// ClassTLS is a WebSocket.
	ClassTLS
	// ClassProxy is a WebSocket through the proxy that the environment names.
	ClassProxy
	classCount
)

// IsTLS reports whether routes of class c need a connection.
func (c Class) IsTLS() bool { return c >= ClassTLS }

// Route is one way to send datagrams to a node. It is not modified.
type Route struct {
	// Node is the node's Node.Address.
	Node  string
	Class Class
	// Target is where the packets go: the node, its NAT64 translation, or the proxy.
	Target netip.AddrPort
	// Source is the source address, or zero for the kernel's choice.
	Source netip.Addr
	// URL is the base URL of a TLS route.
	URL string
}

// GetTransport returns the transport of r, which may be nil.
func (r *Route) GetTransport() wire.Transport {
	if r != nil && r.Class.IsTLS() {
		return wire.TransportTLS
	}
	return wire.TransportUDP
}

// CountHeaderBytes returns what the link carries for each datagram beside its payload. For TLS it is an estimate: one
// TCP segment with timestamps, one record, one WebSocket frame, and half of a TCP ack. It leaves out handshakes.
func (r *Route) CountHeaderBytes() int {
	const ipv4Size, ipv6Size, udpSize, tcpSize, framingSize = 20, 40, 8, 32, 22 + 10
	size := ipv6Size
	if r.Target.Addr().Is4() {
		size = ipv4Size
	}
	if r.Class.IsTLS() {
		return (size+tcpSize)*3/2 + framingSize
	}
	return size + udpSize
}

func (r *Route) String() string {
	switch r.Class {
	case ClassUDP:
		return fmt.Sprintf("UDP to %v", r.Target)
	case ClassUnmarkedUDP:
		return fmt.Sprintf("UDP without DSCP to %v", r.Target)
	case ClassTLS:
		return fmt.Sprintf("TLS to %s at %v", r.URL, r.Target)
	default:
		return fmt.Sprintf("TLS to %s through the proxy %v", r.URL, r.Target)
	}
}

package udpsocket

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// EndpointSize is the size of an encoded Endpoint.
	EndpointSize = 34
	// controlSize holds a timestamp and a packet information control message.
	controlSize = 80
)

// Endpoint is where a datagram came from, and so where its reply goes. IPv4 addresses are mapped
// into IPv6. The local address is zero unless the socket is bound to a wildcard address.
//
//	0                16            18              34
//	| remote address | remote port | local address |
type Endpoint [EndpointSize]byte

// NewEndpoint returns the Endpoint for sending to remote from local, which may be the zero address.
func NewEndpoint(remote netip.AddrPort, local netip.Addr) (e Endpoint) {
	*(*[16]byte)(e.remoteAddress()), *(*[16]byte)(e.localAddress()) = remote.Addr().As16(), local.As16()
	binary.BigEndian.PutUint16(e.remotePort(), remote.Port())
	return e
}

// RemoteAddress returns the address of the other end.
func (e *Endpoint) RemoteAddress() netip.Addr {
	return netip.AddrFrom16([16]byte(e.remoteAddress())).Unmap()
}

// RemoteAddrPort returns the address and the port of the other end.
func (e *Endpoint) RemoteAddrPort() netip.AddrPort {
	return netip.AddrPortFrom(e.RemoteAddress(), binary.BigEndian.Uint16(e.remotePort()))
}

// LocalAddress returns the address to which a datagram for a wildcard socket was sent.
func (e *Endpoint) LocalAddress() netip.Addr {
	return netip.AddrFrom16([16]byte(e.localAddress())).Unmap()
}

func (e *Endpoint) remoteAddress() []byte { return e[:16] }
func (e *Endpoint) remotePort() []byte    { return e[16:18] }
func (e *Endpoint) localAddress() []byte  { return e[18:] }

func putMappedAddress(destination, ipv4 []byte) {
	*(*[16]byte)(destination) = netip.AddrFrom4([4]byte(ipv4)).As16()
}

// parseSocketAddress reads a struct sockaddr_in or sockaddr_in6.
func parseSocketAddress(name []byte) (e Endpoint) {
	copy(e.remotePort(), name[2:])
	if len(name) == unix.SizeofSockaddrInet4 {
		putMappedAddress(e.remoteAddress(), name[4:])
	} else {
		copy(e.remoteAddress(), name[8:])
	}
	return e
}

func (e *Endpoint) putSocketAddress(name []byte, isIPv4 bool) (size uint32) {
	copy(name[2:], e.remotePort())
	if isIPv4 {
		binary.NativeEndian.PutUint16(name, unix.AF_INET)
		copy(name[4:], e.remoteAddress()[12:])
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(name, unix.AF_INET6)
	copy(name[8:], e.remoteAddress())
	return unix.SizeofSockaddrInet6
}

// parseControl reads the local address into e and returns the arrival time in Unix nanoseconds.
func (e *Endpoint) parseControl(control []byte) (arrivedAt int64) {
	for len(control) > 0 {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch header.Level {
		case unix.SOL_SOCKET: // struct __kernel_timespec
			arrivedAt = int64(binary.NativeEndian.Uint64(data)*1e9 + binary.NativeEndian.Uint64(data[8:]))
		case unix.IPPROTO_IP: // ipi_spec_dst of struct in_pktinfo
			putMappedAddress(e.localAddress(), data[4:])
		case unix.IPPROTO_IPV6: // ipi6_addr of struct in6_pktinfo
			copy(e.localAddress(), data)
		}
		control = rest
	}
	return arrivedAt
}

// putControl writes the control message that selects the source address, if e has one.
func (e *Endpoint) putControl(control []byte, isIPv4 bool) (size int) {
	if [16]byte(e.localAddress()) == [16]byte{} {
		return 0
	}
	header, data := (*unix.Cmsghdr)(unsafe.Pointer(&control[0])), control[unix.CmsgLen(0):]
	if isIPv4 {
		header.Level, header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		copy(data[4:], e.localAddress()[12:])
	} else {
		header.Level, header.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo
		copy(data, e.localAddress())
	}
	header.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

package source

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// bindToGroup opens a socket that receives only datagrams for a multicast address. Package net would bind it to the
// wildcard address, which also receives unicast datagrams and those of other groups.
func bindToGroup(group netip.AddrPort) (net.PacketConn, error) {
	ipv6Address := &unix.SockaddrInet6{Port: int(group.Port()), Addr: group.Addr().As16()}
	if zone, err := net.InterfaceByName(group.Addr().Zone()); err == nil {
		ipv6Address.ZoneId = uint32(zone.Index)
	}
	family, address := unix.AF_INET6, unix.Sockaddr(ipv6Address)
	level, packetInfoOption := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	if group.Addr().Is4() {
		level, packetInfoOption = unix.IPPROTO_IP, unix.IP_PKTINFO
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: int(group.Port()), Addr: group.Addr().As4()}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), group.String())
	defer file.Close()
	reuseError := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if err := errors.Join(reuseError, unix.SetsockoptInt(descriptor, level, packetInfoOption, 1), unix.Bind(descriptor, address)); err != nil {
		return nil, os.NewSyscallError("bind", err)
	}
	return net.FilePacketConn(file)
}

// groupMembership has the interfaces on which a socket has joined its multicast group.
type groupMembership struct {
	mutex            sync.Mutex
	interfaceIndexes []int
	// err is why the latest update did not join on every interface.
	err error
}

// updateInterfaces joins group on interfaces, and leaves it on all others. Linux keeps the membership of a removed
// interface, and limits the memberships of a socket.
func (m *groupMembership) updateInterfaces(descriptor int, group netip.Addr, interfaces []net.Interface) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, index := range m.interfaceIndexes {
		if !slices.ContainsFunc(interfaces, func(allowed net.Interface) bool { return allowed.Index == index }) {
			_ = setMembership(descriptor, group, index, false) // It fails only if there is none.
		}
	}
	m.interfaceIndexes, m.err = m.interfaceIndexes[:0], nil
	for _, allowed := range interfaces {
		if err := setMembership(descriptor, group, allowed.Index, true); err == nil || errors.Is(err, unix.EADDRINUSE) {
			m.interfaceIndexes = append(m.interfaceIndexes, allowed.Index)
		} else {
			m.err = fmt.Errorf("join the multicast group on interface %q: %w", allowed.Name, err)
		}
	}
}

func (m *groupMembership) getError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.err
}

func setMembership(descriptor int, group netip.Addr, interfaceIndex int, isMember bool) error {
	ipv4Option, ipv6Option := unix.IP_DROP_MEMBERSHIP, unix.IPV6_LEAVE_GROUP
	if isMember {
		ipv4Option, ipv6Option = unix.IP_ADD_MEMBERSHIP, unix.IPV6_JOIN_GROUP
	}
	if group.Is4() {
		return unix.SetsockoptIPMreqn(descriptor, unix.IPPROTO_IP, ipv4Option, &unix.IPMreqn{Multiaddr: group.As4(), Ifindex: int32(interfaceIndex)})
	}
	return unix.SetsockoptIPv6Mreq(descriptor, unix.IPPROTO_IPV6, ipv6Option, &unix.IPv6Mreq{Multiaddr: group.As16(), Interface: uint32(interfaceIndex)})
}

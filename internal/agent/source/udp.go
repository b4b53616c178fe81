package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"time"

	"github.com/pion/rtp"
	"golang.org/x/sys/unix"
)

const (
	// udpBufferSize lets the kernel hold a keyframe that arrives in one burst.
	udpBufferSize = 4 << 20
	// mpegtsPayloadType is the RTP payload type of MPEG-TS (RFC 3551).
	mpegtsPayloadType = 33
)

// newUDPReader returns the reader of MPEG-TS datagrams on a local or multicast address.
func newUDPReader(location *url.URL, modems []string) (reader, error) {
	// The other options tune ffmpeg's buffers. They have no effect here.
	options, err := parseOptions(location.RawQuery, interfaceOption, "pkt_size", "buffer_size", "fifo_size", "overrun_nonfatal")
	if err != nil {
		return reader{}, err
	}
	policy, err := newListenPolicy(location, options, modems)
	read := func(ctx context.Context, s *stream) error {
		guard := socketGuard{policy: policy}
		defer guard.close()
		connection, err := listenUDP(ctx, &guard)
		if err != nil {
			return err
		}
		defer connection.Close()
		receiver := udpReceiver{connection: connection, stream: s, buffer: make([]byte, maxDatagramSize)}
		// The socket stays open between inputs, so that no datagram of a starting encoder is lost.
		interrupt := func() { _ = connection.SetReadDeadline(time.Now()) } // It fails only on a closed socket.
		for ctx.Err() == nil {
			if err := connection.SetReadDeadline(time.Time{}); err != nil {
				return err
			}
			err := s.readWithWatchdog(ctx, interrupt, func() error { return readDatagrams(s, receiver.receiveDatagram) })
			if errors.Is(err, errVideoTimeout) {
				err = policy.explainSilence(err)
			}
			s.endInput(ctx, err)
		}
		return ctx.Err()
	}
	return reader{read: read, endpoint: endpoint{network: "udp", policy: policy, isShareable: policy.address.Addr().IsMulticast()}}, err
}

func listenUDP(ctx context.Context, guard *socketGuard) (*net.UDPConn, error) {
	var opened net.PacketConn
	var err error
	isMulticast := guard.policy.address.Addr().IsMulticast()
	if isMulticast {
		opened, err = bindToGroup(guard.policy.address)
	} else {
		opened, err = (&net.ListenConfig{Control: guard.guardSocket}).ListenPacket(ctx, "udp", guard.policy.formatAddress())
	}
	if err != nil {
		return nil, err
	}
	connection := opened.(*net.UDPConn)
	socket, err := connection.SyscallConn()
	if err == nil && isMulticast {
		err = guard.guardSocket("", "", socket)
	}
	if err == nil {
		err = errors.Join(connection.SetReadBuffer(udpBufferSize), controlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
		}))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// bindToGroup opens a socket that receives only datagrams for a multicast address. Package net would bind it to the
// wildcard address, which also receives unicast datagrams and those of other groups.
func bindToGroup(group netip.AddrPort) (net.PacketConn, error) {
	ipv6Address := &unix.SockaddrInet6{Port: int(group.Port()), Addr: group.Addr().As16()}
	if zone, err := net.InterfaceByName(group.Addr().Zone()); err == nil {
		ipv6Address.ZoneId = uint32(zone.Index)
	}
	family, address := unix.AF_INET6, unix.Sockaddr(ipv6Address)
	if group.Addr().Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: int(group.Port()), Addr: group.Addr().As4()}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), group.String())
	defer file.Close()
	reuseError := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if err := errors.Join(reuseError, unix.Bind(descriptor, address)); err != nil {
		return nil, os.NewSyscallError("bind", err)
	}
	return net.FilePacketConn(file)
}

// joinGroup ignores errors: a membership may exist already, and the next poll of the interfaces tries again.
func joinGroup(descriptor int, group netip.Addr, interfaces []net.Interface) {
	for _, allowed := range interfaces {
		if group.Is4() {
			request := unix.IPMreqn{Multiaddr: group.As4(), Ifindex: int32(allowed.Index)}
			_ = unix.SetsockoptIPMreqn(descriptor, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &request)
		} else {
			request := unix.IPv6Mreq{Multiaddr: group.As16(), Interface: uint32(allowed.Index)}
			_ = unix.SetsockoptIPv6Mreq(descriptor, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &request)
		}
	}
}

// udpReceiver reads datagrams of MPEG-TS, with or without an RTP header. Once a host has sent video, it ignores all others.
type udpReceiver struct {
	connection *net.UDPConn
	stream     *stream
	buffer     []byte
	sender     netip.Addr
	sequence   rtpSequence
	// dropMessage is the latest SO_RXQ_OVFL message, which counts the datagrams that the socket has dropped.
	dropMessage []byte
	// hasFilled is set once the socket's buffer has been over half full.
	hasFilled bool
}

// detectOverrun reports whether the socket's buffer overflowed before the datagram with the given control message. The
// kernel also counts datagrams that the listenPolicy refuses, so the count is ignored while the buffer has never filled.
func (r *udpReceiver) detectOverrun(message []byte) bool {
	if socket, err := r.connection.SyscallConn(); err == nil && !r.hasFilled {
		_ = controlSocket(socket, func(descriptor int) error { // The next read reports a closed socket.
			usedBytes, usedError := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO)
			size, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
			r.hasFilled = usedError != nil || usedBytes > size/2
			return err
		})
	}
	hasDropped := !bytes.Equal(message, r.dropMessage)
	r.dropMessage = append(r.dropMessage[:0], message...)
	return hasDropped && r.hasFilled
}

func (r *udpReceiver) receiveDatagram() (datagram, error) {
	var control [32]byte
	size, controlSize, _, sender, err := r.connection.ReadMsgUDPAddrPort(r.buffer, control[:])
	if err != nil {
		return datagram{}, err
	}
	if r.stream.frameCount > 0 && sender.Addr() != r.sender {
		r.stream.reportDamage(fmt.Errorf("ignored datagrams from %v, since the video comes from %v", sender.Addr(), r.sender))
		return datagram{}, nil
	}
	r.sender = sender.Addr()
	data, followsLoss := r.buffer[:size], r.detectOverrun(control[:controlSize])
	var packet rtp.Packet
	isRTP := packet.Unmarshal(data) == nil && packet.Version == 2 && packet.PayloadType == mpegtsPayloadType
	if isRTP && len(packet.Payload)%tsPacketSize == 0 && bytes.HasPrefix(packet.Payload, []byte{tsSyncByte}) {
		return datagram{data: packet.Payload, followsLoss: r.sequence.detectLoss(&packet)}, nil
	}
	return datagram{data: data, followsLoss: followsLoss, isUnnumbered: true}, nil
}

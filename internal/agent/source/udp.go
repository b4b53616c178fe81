package source

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/pion/rtp"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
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
		receiver := udpReceiver{connection: connection, stream: s, buffer: make([]byte, maxDatagramSize), arrived: s.config.Now()}
		// The socket stays open between inputs, so that no datagram of a starting encoder is lost.
		interrupt := func() { _ = connection.SetReadDeadline(time.Now()) } // It fails only on a closed socket.
		s.isConnectionless = true
		defer func() { s.isConnectionless = false }()
		for demuxer := newTSDemuxer(s); ctx.Err() == nil; demuxer = demuxer.buildSuccessor() {
			if err := connection.SetReadDeadline(time.Time{}); err != nil {
				return err
			}
			receiver.interfaceIndex, receiver.sequence.mayRestart = 0, true
			err := s.readWithWatchdog(ctx, interrupt, func() error { return demuxer.readDatagrams(receiver.receiveDatagram) })
			if errors.Is(err, errVideoTimeout) {
				err = policy.explainSilence(err)
				if joinError := guard.membership.getError(); joinError != nil {
					err = fmt.Errorf("%w; %w", err, joinError)
				}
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
			return errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1),
				unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
		}))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// udpReceiver reads datagrams of MPEG-TS, with or without an RTP header. Once a host has sent video, it ignores all others.
type udpReceiver struct {
	connection *net.UDPConn
	stream     *stream
	buffer     []byte
	sender     netip.Addr
	// interfaceIndex is the interface on which the sender's multicast is read, or 0. It may arrive on several.
	interfaceIndex int
	sequence       rtpSequence
	// arrived is the arrival time of the latest datagram.
	arrived media.Instant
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

// receiveInfo is the content of a datagram's control messages.
type receiveInfo struct {
	dropMessage []byte
	// age is how long the datagram has been in the socket's buffer, by the wall clock.
	age time.Duration
	// interfaceIndex is 0 for unicast.
	interfaceIndex int
}

func parseReceiveInfo(control []byte) (info receiveInfo) {
	messages, _ := unix.ParseSocketControlMessage(control) // The kernel wrote them.
	for _, message := range messages {
		switch [2]int32{message.Header.Level, message.Header.Type} {
		case [2]int32{unix.SOL_SOCKET, unix.SO_RXQ_OVFL}:
			info.dropMessage = message.Data
		case [2]int32{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS}:
			var stamp unix.Timespec
			if _, err := binary.Decode(message.Data, binary.NativeEndian, &stamp); err == nil {
				info.age = max(0, time.Since(time.Unix(stamp.Unix())))
			}
		case [2]int32{unix.IPPROTO_IP, unix.IP_PKTINFO}:
			info.interfaceIndex = int(binary.NativeEndian.Uint32(message.Data))
		case [2]int32{unix.IPPROTO_IPV6, unix.IPV6_PKTINFO}:
			info.interfaceIndex = int(binary.NativeEndian.Uint32(message.Data[net.IPv6len:]))
		}
	}
	return info
}

func (r *udpReceiver) receiveDatagram() (datagram, error) {
	var control [128]byte
	size, controlSize, _, sender, err := r.connection.ReadMsgUDPAddrPort(r.buffer, control[:])
	if err != nil {
		return datagram{}, err
	}
	info, host := parseReceiveInfo(control[:controlSize]), sender.Addr().WithZone("")
	if r.stream.frameCount > 0 && host != r.sender {
		r.stream.reportDamage(fmt.Errorf("ignored datagrams from %v, since the video comes from %v", host, r.sender))
		return datagram{}, nil
	}
	if host == r.sender && r.interfaceIndex != 0 && info.interfaceIndex != r.interfaceIndex {
		return datagram{}, nil
	}
	r.sender, r.interfaceIndex = host, info.interfaceIndex
	r.arrived = max(r.arrived, r.stream.config.Now().Add(-info.age)) // The wall clock may have been set meanwhile.
	received := datagram{data: r.buffer[:size], followsLoss: r.detectOverrun(info.dropMessage), isUnnumbered: true, arrived: new(r.arrived)}
	var packet rtp.Packet
	isRTP := packet.Unmarshal(received.data) == nil && packet.Version == 2 && packet.PayloadType == mpegtsPayloadType
	if isRTP && len(packet.Payload)%tsPacketSize == 0 && bytes.HasPrefix(packet.Payload, []byte{tsSyncByte}) {
		if r.sequence.isRepeated(&packet) {
			return datagram{}, nil
		}
		received.data, received.followsLoss, received.isUnnumbered = packet.Payload, r.sequence.detectLoss(&packet), false
	}
	return received, nil
}

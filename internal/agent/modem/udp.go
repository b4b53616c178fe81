package modem

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/wire"
)

// sendDatagram sets the source address and the mark for each datagram, so that one socket can query all routes.
func (m *Modem) sendDatagram(next request) (err error) {
	if next.port.socket == nil {
		if next.port.socket, err = m.openSocket(next.port); err != nil {
			return err
		}
	}
	socket, control := next.port.socket, buildControlMessages(next.route, m.config.DSCP)
	write := func() error {
		_, _, err := socket.WriteMsgUDPAddrPort(next.payload, control, next.route.Target)
		return err
	}
	switch err := write(); {
	case !errors.Is(err, syscall.EMSGSIZE):
		return err
	case len(next.payload) <= wire.BaseDatagramSize:
		return allowFragmentation(socket, write) // The sender cannot split a Hello or a status.
	default:
		return nil // The sender learns the interface's MTU from the loss.
	}
}

func buildControlMessages(via *route.Route, dscp uint8) (control []byte) {
	if via.Source.Is4() {
		control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: via.Source.As4()})
	}
	if via.Class != route.ClassUDP || dscp == 0 {
		return control
	}
	const valueSize = 4
	mark := make([]byte, unix.CmsgSpace(valueSize))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&mark[0]))
	if header.Level, header.Type = unix.IPPROTO_IPV6, unix.IPV6_TCLASS; via.Target.Addr().Is4() {
		header.Level, header.Type = unix.IPPROTO_IP, unix.IP_TOS
	}
	header.SetLen(unix.CmsgLen(valueSize))
	binary.NativeEndian.PutUint32(mark[unix.CmsgLen(0):], uint32(dscp)<<2) // The two ECN bits stay zero.
	return append(control, mark...)
}

// openSocket opens a UDP socket for both IP versions, on a free port, that uses only the modem's interface.
func (m *Modem) openSocket(source *port) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: configureSocket(m.config.Interface, disableFragmentation)}
	connection, err := config.ListenPacket(source.ctx, "udp", ":0")
	if err != nil {
		return nil, err
	}
	socket := connection.(*net.UDPConn)
	m.goroutines.Go(func() {
		defer socket.Close()
		defer context.AfterFunc(source.ctx, func() { socket.Close() })()
		buffer := make([]byte, wire.MaxDatagramSize)
		for {
			// An unconnected socket reports no ICMP error, so a read fails only at its end.
			size, err := socket.Read(buffer)
			if err != nil {
				return
			}
			m.config.OnDatagram(source.index, bytes.Clone(buffer[:size]))
		}
	})
	return socket, nil
}

// disableFragmentation makes a packet above the path's MTU vanish, which is how the sender finds that MTU. An IPv4
// socket refuses the second option.
func disableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

func enableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_WANT)
}

// allowFragmentation lets write send an IPv4 datagram that exceeds the interface's MTU.
func allowFragmentation(socket *net.UDPConn, write func() error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	if err := raw.Control(enableFragmentation); err != nil {
		return err
	}
	return errors.Join(write(), raw.Control(disableFragmentation))
}

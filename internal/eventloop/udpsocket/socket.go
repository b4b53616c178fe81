// Package udpsocket reads and writes UDP datagrams in batches, on sockets that their owners poll.
//
// The sockets are kept out of Go's network poller, which would wake a thread for every arriving
// datagram. The kernel stamps arrival times, so polling does not blur them. The package imports only
// media and eventloop, and starts no goroutine. One goroutine at a time may use a Socket.
package udpsocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"example.com/fieldcam/internal/eventloop"
	"golang.org/x/sys/unix"
)

// kernelBufferSize is what each socket asks for. Without CAP_NET_ADMIN the kernel limits it to
// net.core.rmem_max and wmem_max.
const kernelBufferSize = 8 << 20

// Config describes a group of sockets that share one port.
type Config struct {
	// Network is "udp", "udp4" or "udp6", as for net.ListenPacket.
	Network string
	Address string
	// Interface, if set, is the only network interface that the sockets use.
	Interface string
	// DontFragment sets that flag on IPv4 packets, which saves the kernel from choosing their IDs.
	DontFragment bool
	Count        int
	// KeyOffset locates a big-endian uint32 in each datagram. That key modulo Count is the index of
	// the socket that receives the datagram.
	KeyOffset uint32
	// MaxDatagramSize is the largest datagram that is sent. A larger one is received truncated to
	// one byte more.
	MaxDatagramSize int
}

// Socket is one member of a group.
type Socket struct {
	descriptor int
	address    netip.AddrPort
	incoming   *batch
	outgoing   *batch
	queued     int
	sendErrors int
}

// Listen binds config.Count sockets to config.Address.
func Listen(config Config) ([]*Socket, error) {
	// Binding once without SO_REUSEPORT fails if another process has the port, and resolves port 0.
	probe, err := net.ListenPacket(config.Network, config.Address)
	if err != nil {
		return nil, err
	}
	address := probe.LocalAddr().(*net.UDPAddr).AddrPort()
	probe.Close()

	var sockets []*Socket
	for range config.Count {
		socket := &Socket{address: address, incoming: newBatch(config.MaxDatagramSize + 1), outgoing: newBatch(config.MaxDatagramSize)}
		if socket.descriptor, err = bindDescriptor(config.Network, address); err != nil {
			break
		}
		sockets = append(sockets, socket)
		if err = socket.setOptions(config); err != nil {
			break
		}
	}
	if err != nil {
		for _, socket := range sockets {
			socket.Close()
		}
		return nil, fmt.Errorf("listen on UDP address %s: %w", config.Address, err)
	}
	return sockets, nil
}

// bindDescriptor returns a bound, non-blocking socket.
func bindDescriptor(network string, address netip.AddrPort) (descriptor int, err error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return eventloop.CallWithDescriptor(raw, func(original int) error {
			return unix.SetsockoptInt(original, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}}
	conn, err := listenConfig.ListenPacket(context.Background(), network, address.String())
	if err != nil {
		return 0, err
	}
	return eventloop.DetachDescriptor(conn.(*net.UDPConn))
}

func (s *Socket) setOptions(config Config) error {
	setOption := func(level, name, value int) error { return unix.SetsockoptInt(s.descriptor, level, name, value) }
	steering := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: config.KeyOffset},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(config.Count)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	err := errors.Join(
		setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, kernelBufferSize),
		setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, kernelBufferSize),
		unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{
			Len:    uint16(len(steering)),
			Filter: &steering[0],
		}),
	)
	if config.Interface != "" {
		err = errors.Join(err, unix.BindToDevice(s.descriptor, config.Interface))
	}
	if config.DontFragment {
		err = errors.Join(err, setOption(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO))
	}
	// These fail without CAP_NET_ADMIN and leave the sizes that were set above.
	_ = setOption(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, kernelBufferSize)
	_ = setOption(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, kernelBufferSize)

	// A carrier's NAT passes a reply only from the address that the request went to.
	switch s.address.Addr() {
	case netip.IPv6Unspecified():
		err = errors.Join(err, setOption(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1))
	case netip.IPv4Unspecified():
		err = errors.Join(err, setOption(unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	}
	return err
}

// Address returns the address that the group is bound to.
func (s *Socket) Address() netip.AddrPort { return s.address }

// Close releases the socket.
func (s *Socket) Close() error { return unix.Close(s.descriptor) }

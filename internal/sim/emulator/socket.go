package emulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/core"
)

const (
	batchSize         = 128
	receiveBufferSize = 8 << 20
)

// socket is a UDP socket on the loopback interface that sends from, and receives on, any 127.x.y.z
// address through IP_PKTINFO. Its loop polls it at every tick, so it is not registered with the Go
// runtime's poller, which would cost a wake-up for each datagram.
type socket struct {
	descriptor         int
	outgoing, incoming batch
	buffers            [batchSize][core.MaxDatagramSize]byte
}

// batch is the argument of sendmmsg or recvmmsg, with the memory that its headers point to.
type batch struct {
	headers [batchSize]struct { // struct mmsghdr
		unix.Msghdr
		length uint32
	}
	controls [batchSize]struct {
		header unix.Cmsghdr
		info   unix.Inet4Pktinfo
	}
	vectors      [batchSize]unix.Iovec
	destinations [batchSize]unix.RawSockaddrInet4
}

func openSocket() (*socket, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the link emulator's socket: %w", err)
	}
	s := &socket{descriptor: descriptor}
	err = errors.Join(
		unix.BindToDevice(descriptor, "lo"),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize),
	)
	if err != nil {
		s.close()
		return nil, fmt.Errorf("configure the link emulator's socket: %w", err)
	}
	for i := range batchSize {
		s.outgoing.linkHeader(i)
		s.outgoing.destinations[i].Family = unix.AF_INET
		s.outgoing.headers[i].Name = (*byte)(unsafe.Pointer(&s.outgoing.destinations[i]))
		s.outgoing.headers[i].Namelen = unix.SizeofSockaddrInet4
		s.incoming.linkHeader(i)
		s.incoming.setBuffer(i, s.buffers[i][:])
	}
	return s, nil
}

func (s *socket) close() { _ = unix.Close(s.descriptor) }

func (b *batch) linkHeader(index int) {
	control := &b.controls[index]
	control.header.Level, control.header.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
	control.header.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	header := &b.headers[index]
	header.Iov, header.Control = &b.vectors[index], (*byte)(unsafe.Pointer(control))
	header.SetIovlen(1)
	header.SetControllen(unix.CmsgSpace(unix.SizeofInet4Pktinfo))
}

func (b *batch) setBuffer(index int, buffer []byte) {
	b.vectors[index].Base = &buffer[0]
	b.vectors[index].SetLen(len(buffer))
}

// send sends each copy of packets from its source address to its node.
func (s *socket) send(packets []*packet) error {
	count := 0
	for _, p := range packets {
		for range p.copies {
			if count == batchSize {
				if err := s.flush(count); err != nil {
					return err
				}
				count = 0
			}
			destination := &s.outgoing.destinations[count]
			destination.Addr = p.node.Addr().As4()
			binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&destination.Port))[:], p.node.Port())
			binary.BigEndian.PutUint32(s.outgoing.controls[count].info.Spec_dst[:], uint32(p.source))
			s.outgoing.setBuffer(count, p.data[:p.size])
			count++
		}
	}
	return s.flush(count)
}

func (s *socket) flush(count int) error {
	for first := 0; first < count; {
		sentCount, err := s.transfer(unix.SYS_SENDMMSG, &s.outgoing, first, count)
		if err != nil {
			return fmt.Errorf("send datagrams to the nodes: %w", err)
		}
		first += sentCount
	}
	return nil
}

// receive reads up to batchSize waiting datagrams, for getReceived, and returns their number.
func (s *socket) receive() (int, error) {
	count, err := s.transfer(unix.SYS_RECVMMSG, &s.incoming, 0, batchSize)
	if err != nil {
		return 0, fmt.Errorf("receive datagrams from the nodes: %w", err)
	}
	return count, nil
}

// getReceived returns a datagram of the last receive, and the address that it was sent to.
func (s *socket) getReceived(index int) (sourceAddress, []byte) {
	address := binary.BigEndian.Uint32(s.incoming.controls[index].info.Addr[:])
	return sourceAddress(address), s.buffers[index][:s.incoming.headers[index].length]
}

// transfer makes one non-blocking system call on the headers [first, end) of b, and returns the
// number of datagrams transferred.
func (s *socket) transfer(systemCall uintptr, b *batch, first, end int) (int, error) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&b.headers[first])), uintptr(end-first), unix.MSG_DONTWAIT, 0, 0)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	default:
		return 0, errno
	}
}

package udpsocket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

// BatchSize is the most datagrams that one system call reads or writes.
const BatchSize = 64

// maxQueueDelay limits the effect of a wall clock step on arrival times, which the kernel stamps
// with the wall clock.
const maxQueueDelay = time.Second

// Datagram is one received datagram. Data is valid until the next Receive.
type Datagram struct {
	Data      []byte
	From      Endpoint
	ArrivedAt media.Instant
}

// messageHeader is struct mmsghdr of recvmmsg(2).
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// batch holds the memory that the kernel reads and writes in one call.
type batch struct {
	headers   [BatchSize]messageHeader
	vectors   [BatchSize]unix.Iovec
	controls  [BatchSize][controlSize]byte
	names     [BatchSize][unix.SizeofSockaddrInet6]byte
	buffers   [BatchSize][]byte
	datagrams [BatchSize]Datagram
}

func newBatch(bufferSize int) *batch {
	b := &batch{}
	for index := range BatchSize {
		b.buffers[index] = make([]byte, bufferSize)
		b.vectors[index].Base = &b.buffers[index][0]
		b.vectors[index].SetLen(bufferSize)
		b.headers[index].Msghdr = unix.Msghdr{
			Name: &b.names[index][0], Namelen: unix.SizeofSockaddrInet6,
			Control: &b.controls[index][0], Controllen: controlSize, Iov: &b.vectors[index], Iovlen: 1,
		}
	}
	return b
}

// transfer calls recvmmsg or sendmmsg. They never block, so the Go scheduler is not notified.
func (s *Socket) transfer(call uintptr, headers []messageHeader) (count int) {
	result, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(&headers[0])),
		uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(result)
}

// Receive returns up to BatchSize datagrams without waiting.
func (s *Socket) Receive() []Datagram {
	b := s.incoming
	count := s.transfer(unix.SYS_RECVMMSG, b.headers[:])
	if count == 0 {
		return nil
	}
	wallNow, now := time.Now().UnixNano(), media.Now()
	for index := range count {
		header, datagram := &b.headers[index], &b.datagrams[index]
		*datagram = Datagram{Data: b.buffers[index][:header.size], From: parseSocketAddress(b.names[index][:header.Namelen])}
		arrivedAt := datagram.From.parseControl(b.controls[index][:header.Controllen])
		datagram.ArrivedAt = now.Add(-min(max(time.Duration(wallNow-arrivedAt), 0), maxQueueDelay))
		header.Namelen, header.Controllen = unix.SizeofSockaddrInet6, controlSize
	}
	return b.datagrams[:count]
}

// Send queues a copy of data until the batch is full or Flush is called.
func (s *Socket) Send(to *Endpoint, data []byte) {
	b, index := s.outgoing, s.queued
	isIPv4 := s.address.Addr().Is4()
	b.vectors[index].SetLen(copy(b.buffers[index], data))
	b.headers[index].Namelen = to.putSocketAddress(b.names[index][:], isIPv4)
	b.headers[index].SetControllen(to.putControl(b.controls[index][:], isIPv4))
	if s.queued++; s.queued == BatchSize {
		s.sendQueued()
	}
}

// Flush sends the queued datagrams. It returns how many the kernel refused since the last Flush.
func (s *Socket) Flush() (errorCount int) {
	s.sendQueued()
	errorCount, s.sendErrors = s.sendErrors, 0
	return errorCount
}

func (s *Socket) sendQueued() {
	for index := 0; index < s.queued; index++ {
		// sendmmsg stops at the first datagram that fails, which is then skipped.
		if index += s.transfer(unix.SYS_SENDMMSG, s.outgoing.headers[index:s.queued]); index < s.queued {
			s.sendErrors++
		}
	}
	s.queued = 0
}

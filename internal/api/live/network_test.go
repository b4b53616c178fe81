package live_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/eventloop"
)

const (
	packetSize = 1500
	// socketBufferPackets makes a connection buffer about as much as the kernel's largest sockets.
	socketBufferPackets = 4096
	lanKbps             = 1_000_000
)

// downlink is a viewer's link. A rate of zero delivers nothing. The delay is a time.Duration.
type downlink struct{ kbps, delay atomic.Int64 }

type packet struct {
	data   []byte
	sentAt time.Time
}

// memorySocket is a live.Socket whose buffer, in relayPackets, exceeds the largest window.
type memorySocket struct{ net.Conn }

func attachMemorySocket(_ *eventloop.Loop, conn net.Conn) (live.Socket, error) {
	return memorySocket{conn}, nil
}

func (s memorySocket) RunReader(_ eventloop.Phase, readLoop func() error) error {
	defer s.Close()
	return readLoop()
}

func (memorySocket) WriteBatch(write func() error) (isBlocked bool, err error) { return false, write() }

func (memorySocket) CallWithDescriptor(func(int) error) error { return nil }

// memoryListener is one node's listener. Closing it also breaks its connections, as a crash does.
type memoryListener struct {
	ctx      context.Context
	cancel   context.CancelFunc
	accepted chan net.Conn
	// paused stops all traffic from the node and leaves its connections open.
	paused atomic.Bool
	// wrapConn, if set, replaces the node's end of each new connection.
	wrapConn func(net.Conn) net.Conn
}

func newMemoryListener(ctx context.Context) *memoryListener {
	ctx, cancel := context.WithCancel(ctx)
	return &memoryListener{ctx: ctx, cancel: cancel, accepted: make(chan net.Conn)}
}

func (l *memoryListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) dial(link *downlink) (net.Conn, error) {
	viewerEnd, viewerRelay := net.Pipe()
	nodeEnd, nodeRelay := net.Pipe()
	if l.wrapConn != nil {
		nodeEnd = l.wrapConn(nodeEnd)
	}
	select {
	case l.accepted <- nodeEnd:
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
	context.AfterFunc(l.ctx, func() { _ = nodeEnd.Close() })
	go l.relayPackets(nodeRelay, viewerRelay, new(atomic.Int64), func() int64 { return lanKbps })
	go l.relayPackets(viewerRelay, nodeRelay, &link.delay, func() int64 {
		if l.paused.Load() {
			return 0
		}
		return link.kbps.Load()
	})
	return viewerEnd, nil
}

func (l *memoryListener) relayPackets(destination, source net.Conn, delay *atomic.Int64, getKbps func() int64) {
	defer destination.Close()
	packets := make(chan packet, socketBufferPackets)
	go func() {
		defer close(packets)
		buffer := make([]byte, packetSize)
		for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now()}
		}
	}()
	for next := range packets {
		time.Sleep(time.Duration(delay.Load()) - time.Since(next.sentAt))
		kbps := getKbps()
		for ; kbps == 0 && l.ctx.Err() == nil; kbps = getKbps() {
			time.Sleep(10 * time.Millisecond)
		}
		if l.ctx.Err() == nil {
			time.Sleep(time.Duration(len(next.data)) * 8 * time.Millisecond / time.Duration(kbps))
			_, _ = destination.Write(next.data) // A closed destination discards the rest.
		}
	}
}

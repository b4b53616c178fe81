package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/rawsocket"
	"golang.org/x/sys/unix"
)

// ReadPoller lets the data plane read the inbound lanes in its own ticks. Go's network poller would wake a thread
// for each write of each peer, which costs more than the read. See journal/data-plane.md.
type ReadPoller struct {
	descriptor int
	events     [MaxReadyReaders]unix.EpollEvent
	// readers maps each descriptor, as an int32, to its *LaneReader.
	readers sync.Map
}

// MaxReadyReaders is the most readers that one call of TakeReady yields.
const MaxReadyReaders = 256

// StartPolling hands the connections that are accepted from now on, except those of the control lane, to the
// result. Their messages are dispatched only in LaneReader.Poll. Close the result after Run has returned.
func (m *Mesh) StartPolling() (*ReadPoller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the mesh's epoll instance: %w", err)
	}
	poller := &ReadPoller{descriptor: descriptor}
	m.readPoller.Store(poller)
	return poller, nil
}

// Close releases the poller's descriptor.
func (p *ReadPoller) Close() error { return unix.Close(p.descriptor) }

// TakeReady yields, without waiting, the readers that have data. It skips each from then until its Poll has
// returned false. One goroutine at a time may call it.
func (p *ReadPoller) TakeReady(yield func(*LaneReader) bool) {
	count, _ := unix.EpollWait(p.descriptor, p.events[:], 0) // The next call repeats an interrupted one.
	for _, event := range p.events[:max(count, 0)] {
		stored, _ := p.readers.Load(event.Fd)
		if r, exists := stored.(*LaneReader); exists && r.isTaken.CompareAndSwap(false, true) && !yield(r) {
			return
		}
	}
}

// LaneReader runs the read loop of one connection as a coroutine, which is suspended before each system call.
type LaneReader struct {
	lane       lane
	descriptor int
	isTaken    atomic.Bool

	mutex      sync.Mutex // Held while the coroutine runs, and taken before the locks of the handlers.
	resume     func() (struct{}, bool)
	suspend    func(struct{}) bool
	hasBacklog bool
}

// IsUrgent reports whether viewers wait for the reader's messages.
func (r *LaneReader) IsUrgent() bool { return r.lane == laneUrgent }

// Poll reads without blocking and dispatches the complete messages. It reads once, or, on the urgent lane, until
// the socket is empty. Call it again while it returns true.
func (r *LaneReader) Poll() (hasBacklog bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for shouldRead := true; shouldRead; shouldRead = r.hasBacklog && r.IsUrgent() {
		r.hasBacklog = false
		r.resume()
	}
	r.isTaken.Store(r.hasBacklog)
	return r.hasBacklog
}

// Read is for the coroutine only.
func (r *LaneReader) Read(buffer []byte) (int, error) {
	for r.suspend(struct{}{}) {
		switch count, err := unix.Read(r.descriptor, buffer); {
		case count > 0:
			r.hasBacklog = count == len(buffer)
			return count, nil
		case !errors.Is(err, unix.EAGAIN):
			return 0, cmp.Or(err, io.EOF)
		}
	}
	return 0, net.ErrClosed
}

// runReader takes conn's descriptor, and waits until readLoop, which runs in calls of Poll, fails or ctx ends.
func (p *ReadPoller) runReader(ctx context.Context, l lane, conn net.Conn, readLoop func(io.Reader) error) error {
	descriptor, err := rawsocket.Detach(conn.(rawsocket.Conn))
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	r := &LaneReader{lane: l, descriptor: descriptor}
	var stop func()
	r.resume, stop = iter.Pull(func(suspend func(struct{}) bool) {
		r.suspend = suspend
		cancel(readLoop(r))
	})
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		stop()
	}()
	r.resume()

	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	p.readers.Store(event.Fd, r)
	defer p.readers.Delete(event.Fd)
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return fmt.Errorf("add a lane to the mesh's epoll instance: %w", err)
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

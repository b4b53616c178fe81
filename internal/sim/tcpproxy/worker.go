package tcpproxy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
)

const (
	batchInterval = time.Millisecond
	// idleTimeoutMs bounds how long a worker with no bytes in flight takes to notice the end of its context.
	idleTimeoutMs = 50
	maxEventCount = 4096
)

// worker serves its connections on one goroutine.
type worker struct {
	epoll  int
	onLag  func(now media.Instant, lag time.Duration)
	buffer []byte
	// active holds the connections that have bytes to read, admit or deliver.
	active []*connection

	mutex       sync.Mutex
	connections map[int32]*connection // By each of their descriptors.
}

func newWorker(onLag func(media.Instant, time.Duration)) (*worker, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the epoll instance of a proxy: %w", err)
	}
	return &worker{epoll: epoll, onLag: onLag, buffer: make([]byte, maxReadBytes), connections: map[int32]*connection{}}, nil
}

// addConnection may be called by any goroutine. It closes c if the kernel refuses to watch it.
func (w *worker) addConnection(c *connection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, s := range c.streams {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.source)}
		if unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, s.source, &event) != nil {
			c.close()
			return
		}
	}
	for _, s := range c.streams {
		w.connections[int32(s.source)] = c
	}
}

func (w *worker) run(ctx context.Context) {
	events := make([]unix.EpollEvent, maxEventCount)
	for ctx.Err() == nil {
		timeoutMs := 0
		if len(w.active) == 0 {
			timeoutMs = idleTimeoutMs
		}
		count, _ := unix.EpollWait(w.epoll, events, timeoutMs) // It fails only when a signal interrupts it.
		start := media.Now()
		w.applyEvents(events[:max(count, 0)])
		w.runBatch(start)
		if remaining := start.Add(batchInterval).Sub(media.Now()); remaining > 0 {
			eventloop.SleepOnThread(remaining)
		}
	}
}

func (w *worker) applyEvents(events []unix.EpollEvent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, event := range events {
		if c := w.connections[event.Fd]; c != nil {
			c.applyEvent(int(event.Fd), event.Events)
			if !c.isActive {
				c.isActive, w.active = true, append(w.active, c)
			}
		}
	}
}

func (w *worker) runBatch(now media.Instant) {
	if len(w.active) == 0 {
		return
	}
	// A fixed order would give all the room in a full queue to the same connections.
	rand.Shuffle(len(w.active), func(i, j int) { w.active[i], w.active[j] = w.active[j], w.active[i] })
	earliestDelivery := now
	w.active = slices.DeleteFunc(w.active, func(c *connection) bool {
		for i := range c.streams {
			earliestDelivery = min(earliestDelivery, c.streams[i].advance(now, w.buffer))
		}
		if c.streams[0].isFinished && c.streams[1].isFinished {
			w.removeConnection(c)
			return true
		}
		c.isActive = c.streams[0].hasWork() || c.streams[1].hasWork()
		return !c.isActive
	})
	if w.onLag != nil {
		end := media.Now()
		w.onLag(end, end.Sub(earliestDelivery))
	}
}

func (w *worker) removeConnection(c *connection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i := range c.streams {
		// A child process between fork and exec shares the socket, which then outlives the close in the epoll set.
		_ = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, c.streams[i].source, nil)
		delete(w.connections, int32(c.streams[i].source))
	}
	c.close()
}

// close requires that run has returned, and that no connection is being added.
func (w *worker) close() {
	for _, c := range w.connections {
		w.removeConnection(c)
	}
	_ = unix.Close(w.epoll)
}

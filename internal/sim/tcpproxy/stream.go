package tcpproxy

import (
	"bytes"
	"errors"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

const (
	maxReadBytes = 128 << 10
	// maxBatchBytes bounds what one stream reads in a batch.
	maxBatchBytes = 8 * maxReadBytes
	// burstBytes is what a stream adds to a queue at once: ten TCP segments.
	burstBytes = 14_480
	// windowBytes bounds what one stream has in flight, as Linux's largest TCP window does.
	windowBytes = 6 << 20
)

// connection is a pair of sockets. Each is the source of one stream and the target of the other.
type connection struct {
	streams  [2]stream
	isActive bool
}

func newConnection(descriptors [2]int, routes [2]*Route) *connection {
	c := &connection{}
	for i := range c.streams {
		c.streams[i] = stream{source: descriptors[i], target: descriptors[1-i], route: routes[i]}
	}
	return c
}

func (c *connection) applyEvent(descriptor int, events uint32) {
	const failure = unix.EPOLLERR | unix.EPOLLHUP
	for i := range c.streams {
		if s := &c.streams[i]; s.source == descriptor {
			s.isClosing = s.isClosing || events&(unix.EPOLLRDHUP|failure) != 0
			s.isReadable = s.isReadable || s.isClosing || events&unix.EPOLLIN != 0
		} else if events&(unix.EPOLLOUT|failure) != 0 {
			s.isBlocked = false
		}
	}
}

func (c *connection) close() {
	for i := range c.streams {
		_ = unix.Close(c.streams[i].source) // It fails only for -1.
	}
}

// stream is one direction of a connection. Its bytes are read, admitted by the route's queues, and written once they are due.
type stream struct {
	source, target int
	route          *Route
	// isReadable and isBlocked follow the edge-triggered events. isClosing means that the source's last read will not return data.
	isReadable, isClosing, isBlocked bool
	hasSourceEnded, isFinished       bool

	// pending starts with dueBytes, continues with those of bursts, and ends with unadmittedBytes.
	pending                   bytes.Buffer
	dueBytes, unadmittedBytes int
	bursts                    []burst
	// The first unadmitted burst has passed passedQueueCount queues, and leaves them at departure.
	passedQueueCount     int
	departure, retryTime media.Instant
	lastDelivery         media.Instant
}

// burst is a part of a stream that is in flight. One of size 0 is the stream's end.
type burst struct {
	size     int
	delivery media.Instant
}

func (s *stream) hasWork() bool {
	return !s.isFinished && !s.isBlocked && (s.isReadable || s.pending.Len() > 0 || len(s.bursts) > 0)
}

// advance does what is possible at now. It returns the earliest delivery time that it has met, or media.Never if
// a cut or the target delayed the bytes.
func (s *stream) advance(now media.Instant, buffer []byte) (earliestDelivery media.Instant) {
	if !s.hasWork() {
		return media.Never
	}
	if s.route.IsCut() {
		for i := range s.bursts {
			s.bursts[i].delivery = max(s.bursts[i].delivery, now)
		}
		return media.Never
	}
	s.admitBytes(now)
	for count := 0; s.isReadable && s.unadmittedBytes == 0 && s.pending.Len() < windowBytes && count < maxBatchBytes; count += maxReadBytes {
		s.readBytes(now, buffer)
		s.admitBytes(now)
	}
	return s.deliverBytes(now)
}

func (s *stream) readBytes(now media.Instant, buffer []byte) {
	count, err := unix.Read(s.source, buffer)
	switch {
	case count > 0:
		s.pending.Write(buffer[:count])
		s.unadmittedBytes, s.isReadable = count, count == len(buffer) || s.isClosing
	case errors.Is(err, unix.EAGAIN):
		s.isReadable = false
	case errors.Is(err, unix.EINTR):
	default:
		if s.isReadable = false; !s.hasSourceEnded {
			s.hasSourceEnded = true
			s.addBurst(0, now)
		}
	}
}

// admitBytes waits for room in a queue where a datagram would be dropped.
func (s *stream) admitBytes(now media.Instant) {
	for s.unadmittedBytes > 0 && now >= s.retryTime {
		size := min(s.unadmittedBytes, burstBytes)
		for ; s.passedQueueCount < len(s.route.Queues); s.passedQueueCount++ {
			departure, isAccepted := s.route.Queues[s.passedQueueCount](now, size)
			if !isAccepted {
				s.retryTime = departure
				return
			}
			s.departure = max(s.departure, departure)
		}
		s.passedQueueCount, s.unadmittedBytes = 0, s.unadmittedBytes-size
		s.addBurst(size, max(s.departure, now))
	}
}

// addBurst shortens a delay by the mean wait for the two batches that read and write the burst.
func (s *stream) addBurst(size int, departure media.Instant) {
	s.lastDelivery = max(s.lastDelivery, departure.Add(max(s.route.GetDelay()-batchInterval, 0)))
	s.bursts = append(s.bursts, burst{size, s.lastDelivery})
}

func (s *stream) deliverBytes(now media.Instant) (earliestDelivery media.Instant) {
	earliestDelivery = media.Never
	if len(s.bursts) > 0 && s.dueBytes == 0 {
		earliestDelivery = s.bursts[0].delivery
	}
	dueCount := 0
	for ; dueCount < len(s.bursts) && s.bursts[dueCount].delivery <= now; dueCount++ {
		s.dueBytes += s.bursts[dueCount].size
	}
	s.bursts = s.bursts[:copy(s.bursts, s.bursts[dueCount:])]
	if s.dueBytes > 0 {
		count, err := unix.SendmsgN(s.target, s.pending.Bytes()[:s.dueBytes], nil, nil, unix.MSG_NOSIGNAL)
		if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			s.isFinished = true
			return earliestDelivery
		}
		s.pending.Next(count)
		s.dueBytes -= count
		s.isBlocked = s.dueBytes > 0 && !errors.Is(err, unix.EINTR)
	}
	if s.pending.Len() == 0 && s.pending.Cap() > 2*maxBatchBytes {
		s.pending = bytes.Buffer{}
	}
	if s.hasSourceEnded && len(s.bursts) == 0 && s.dueBytes == 0 {
		s.isFinished = true
		_ = unix.Shutdown(s.target, unix.SHUT_WR) // It fails only if the target has closed too.
	}
	return earliestDelivery
}

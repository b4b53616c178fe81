package live

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

const (
	minWindowSize     = 16 << 10
	initialWindowSize = 32 << 10
	maxWindowSize     = 4 << 20
	// initialByteRate sizes the first window of a long link, so that it does not hold back TCP's slow start.
	initialByteRate = 600e3
	// maxWindowGrowth is the most that the window grows per acknowledged byte.
	maxWindowGrowth = 4
	// targetQueueDelay is the time for which bytes may wait in socket buffers and on the link, besides one round trip for
	// a retransmission.
	targetQueueDelay = 200 * time.Millisecond
	// maxQueueDelay closes the window whatever its size, with the same allowance, when the link has slowed down suddenly.
	maxQueueDelay = 500 * time.Millisecond
	// ackInterval is the longest time between ack requests. Acks also refresh the clock offset.
	ackInterval       = 250 * time.Millisecond
	acksPerWindow     = 4
	messagesPerWindow = 8
)

// ackRequest is an ack request that the viewer has not answered.
type ackRequest struct {
	sentAt        media.Instant
	offset        int64
	bytesInFlight int64
	// followsIdle is set if the node ran out of data since the previous request.
	followsIdle bool
}

// window limits the bytes that a viewer has been sent and has not read, to what it reads within
// targetQueueDelay. A slow viewer's backlog thus stays in the fan-out cache, where it can be skipped.
type window struct {
	size                  int64
	sentBytes, ackedBytes int64
	lastRequest           ackRequest
	outstanding           []ackRequest
	minRoundTrip          time.Duration
	lastAckAt             media.Instant
	// lastRead and lastQueueDelay are from the last ack.
	lastRead       transfer
	lastQueueDelay time.Duration
	// wasIdle becomes the next request's followsIdle.
	wasIdle bool
	// isInSlowStart is set while TCP carries far less than size in a round trip.
	isInSlowStart bool
}

func newWindow() window {
	return window{size: initialWindowSize, minRoundTrip: math.MaxInt64, wasIdle: true}
}

// isOpen reports whether another frame may be sent. A frame is never split by the window.
func (w *window) isOpen(now media.Instant) bool {
	return w.sentBytes-w.ackedBytes < w.size && w.queueDelay(now) <= max(maxQueueDelay, w.getRoundTrip()+targetQueueDelay)
}

// getRoundTrip returns the shortest round trip, up to protocol.MaxRoundTrip. It is zero before the first ack.
func (w *window) getRoundTrip() time.Duration {
	if w.lastAckAt == 0 {
		return 0
	}
	return min(w.minRoundTrip, protocol.MaxRoundTrip)
}

// queueDelay returns by how much the oldest unanswered request has exceeded the shortest round trip.
func (w *window) queueDelay(now media.Instant) time.Duration {
	if len(w.outstanding) == 0 {
		return 0
	}
	return max(now.Sub(w.outstanding[0].sentAt), w.minRoundTrip) - w.minRoundTrip
}

// messageSize returns the largest message to send. A browser sees only whole messages, so on a
// slow link they must be small, or it would take the wait for one as the silence of a dead node.
func (w *window) messageSize() int {
	if w.isInSlowStart {
		return minWindowSize / messagesPerWindow
	}
	return int(min(w.size/messagesPerWindow, protocol.MaxMessageSize))
}

// needsAckRequest uses the same periods on all connections, because acks that arrive together cost less CPU.
func (w *window) needsAckRequest(now media.Instant) bool {
	return w.sentBytes-w.lastRequest.offset >= w.size/acksPerWindow || now.Sub(0)/ackInterval != w.lastRequest.sentAt.Sub(0)/ackInterval
}

func (w *window) addAckRequest(now media.Instant) {
	w.lastRequest = ackRequest{sentAt: now, offset: w.sentBytes, bytesInFlight: w.sentBytes - w.ackedBytes, followsIdle: w.wasIdle}
	w.wasIdle = false
	w.outstanding = append(w.outstanding, w.lastRequest)
}

// addRead keeps in lastRead about the last ackInterval, however often the viewer acks.
func (w *window) addRead(read transfer) {
	if kept := min(ackInterval-read.duration, w.lastRead.duration); kept > 0 {
		read.byteCount += w.lastRead.byteCount * int64(kept) / int64(w.lastRead.duration)
		read.duration += kept
	}
	w.lastRead = read
}

// getReadRate returns the bytes per second that the viewer has lately read. It falls while an ack is overdue.
func (w *window) getReadRate(now media.Instant) float64 {
	return float64(w.lastRead.byteCount) / max(w.lastRead.duration, ackInterval, now.Sub(w.lastAckAt)-ackInterval).Seconds()
}

// handleAck resizes the window from the round trip of the oldest request, and returns what the
// viewer has read since the previous one. It returns false if there is no request.
func (w *window) handleAck(now media.Instant) (transfer, bool) {
	if len(w.outstanding) == 0 {
		return transfer{}, false
	}
	request := w.outstanding[0]
	w.outstanding = slices.Delete(w.outstanding, 0, 1)
	roundTrip := max(now.Sub(request.sentAt), time.Microsecond)
	w.minRoundTrip = min(w.minRoundTrip, roundTrip)
	targetRoundTrip := w.minRoundTrip + max(w.getRoundTrip(), targetQueueDelay)
	estimate := request.bytesInFlight * int64(targetRoundTrip) / int64(roundTrip)
	if roundTrip > targetRoundTrip {
		w.size = max(min(w.size, estimate), minWindowSize)
	} else {
		w.size = min(max(w.size, estimate), w.size+maxWindowGrowth*(request.offset-w.ackedBytes), maxWindowSize)
	}
	if w.lastAckAt == 0 {
		w.size = max(w.size, int64(initialByteRate*min(roundTrip, protocol.MaxRoundTrip).Seconds()))
	}
	wasQueued := request.sentAt.Add(w.minRoundTrip) < w.lastAckAt
	read := transfer{byteCount: request.offset - w.ackedBytes, duration: now.Sub(w.lastAckAt), isSaturated: wasQueued || !request.followsIdle}
	w.ackedBytes, w.lastAckAt, w.lastQueueDelay = request.offset, now, roundTrip-w.minRoundTrip
	w.addRead(read)
	return read, true
}

package transfer

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minWindow, in chunks, is also the first window.
	minWindow = 4
	// targetQueueDelay is the mean time that chunks may wait in the network, where the acks of video wait with them.
	targetQueueDelay = 30 * time.Millisecond
	// A round that loses over 1/lossDivisor of its chunks is congested. A radio link loses fewer without any congestion.
	lossDivisor = 4
	// baseDelayPeriod bounds the age of the base delay, which the drift of the two clocks changes.
	baseDelayPeriod = 30 * time.Second

	initialRoundTrip = 250 * time.Millisecond
	// timeoutSlack covers the batches in which an owner handles the datagrams of unwatched cameras.
	timeoutSlack = 200 * time.Millisecond
	// maxBackoffTimeout ends the doubling of the timeout in a silence.
	maxBackoffTimeout = 2 * time.Second
)

// window decides how many chunks may be in flight. Like LEDBAT (RFC 6817), it yields as soon as the one-way delay rises.
type window struct {
	size        int
	isSlowStart bool
	roundTrip   time.Duration
	// backoffCount is the number of timeouts since lastChunkAt.
	backoffCount int
	lastChunkAt  media.Instant

	// baseDelays has the lowest one-way delay of this and of the previous baseDelayPeriod. It includes the offset of the clocks.
	baseDelays   [2]time.Duration
	baseDelayEnd media.Instant

	roundEnd                 media.Instant
	receivedCount, lostCount int
	queueDelaySum            time.Duration
}

func newWindow(now media.Instant) window {
	return window{
		size: minWindow, isSlowStart: true, roundTrip: initialRoundTrip, lastChunkAt: now, roundEnd: now,
		baseDelays: [2]time.Duration{math.MaxInt64, math.MaxInt64}, baseDelayEnd: now.Add(baseDelayPeriod),
	}
}

func (w *window) getTimeout() time.Duration {
	timeout := w.roundTrip*3/2 + timeoutSlack
	return max(timeout, min(timeout<<min(w.backoffCount, 4), maxBackoffTimeout))
}

func (w *window) observeRoundTrip(sample time.Duration) { w.roundTrip += (sample - w.roundTrip) / 8 }

func (w *window) observeLosses(now media.Instant, count int) {
	if w.lostCount += count; count > 0 && now.Sub(w.lastChunkAt) >= 2*w.getTimeout() {
		w.backoffCount++
	}
}

// observeChunk takes the wire.Chunk.SentMicros of a new chunk.
func (w *window) observeChunk(now media.Instant, sentMicros int64) {
	w.receivedCount, w.backoffCount, w.lastChunkAt = w.receivedCount+1, 0, now
	if sentMicros == 0 {
		return
	}
	delay := time.Duration(now) - time.Duration(sentMicros)*time.Microsecond
	if now >= w.baseDelayEnd {
		w.baseDelays, w.baseDelayEnd = [2]time.Duration{delay, w.baseDelays[0]}, now.Add(baseDelayPeriod)
	}
	w.baseDelays[0] = min(w.baseDelays[0], delay)
	w.queueDelaySum += delay - min(w.baseDelays[0], w.baseDelays[1])
}

// updateSize ends the round if it is over, and returns the window, which is at most maxSize.
func (w *window) updateSize(now media.Instant, maxSize int) int {
	if count := w.receivedCount + w.lostCount; now >= w.roundEnd && count >= min(w.size, maxSize)/2 {
		switch {
		case w.lostCount*lossDivisor > count:
			w.size, w.isSlowStart = w.size/2, false
		case w.queueDelaySum > time.Duration(w.receivedCount)*targetQueueDelay:
			w.size, w.isSlowStart = w.size*3/4, false
		case w.isSlowStart:
			w.size *= 2
		default:
			w.size += max(w.size/8, 2)
		}
		w.roundEnd, w.receivedCount, w.lostCount, w.queueDelaySum = now.Add(w.roundTrip), 0, 0, 0
	}
	w.size = min(max(w.size, minWindow), maxSize)
	return w.size
}

package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
)

// resumeWindow is how long a frame with no durable ack stays in memory after it has left the live
// queue, so that the next session can resume from it.
const resumeWindow = 2 * time.Second

// liveQueue holds the frames of one series that are being sent live.
//
// A held queue sends no new frame, but keeps its newest GOP. Its series can thus go live at any moment,
// although the encoder gives no keyframe on request.
type liveQueue struct {
	series media.Series
	// heldFrom is the capture time from which frames are held, or media.Never.
	heldFrom media.Instant
	// frames rise in sequence. The first one lacks a transport ack.
	frames fifo.Queue[*outgoingFrame]
	// size is the total encoded size of frames.
	size int
	// recent holds every submitted frame from the oldest one that a new session could need.
	recent fifo.Queue[*outgoingFrame]
	// isDecodable says whether the receiver could decode the next delta frame.
	isDecodable bool
	// skipRatio is the recent share of GOPs with a skip, and hasSkipped is its next sample.
	skipRatio  float64
	hasSkipped bool
	stream     streamModel
}

func (q *liveQueue) isHeld() bool { return q.heldFrom != media.Never }

func (q *liveQueue) holdFrom(capturedAt media.Instant) { q.heldFrom = min(q.heldFrom, capturedAt) }

func (q *liveQueue) release() { q.heldFrom = media.Never }

// listSendable returns the frames that are not held.
func (q *liveQueue) listSendable() []*outgoingFrame {
	frames := q.frames.Items()
	if !q.isHeld() {
		return frames
	}
	count := 0
	for count < len(frames) && frames[count].CapturedAt < q.heldFrom {
		count++
	}
	return frames[:count]
}

func (q *liveQueue) push(source LiveFrame) {
	frame := newOutgoingFrame(source, frameLive)
	if frame.IsKeyframe() {
		if q.skipRatio *= 0.75; q.hasSkipped {
			q.skipRatio += 0.25
		}
		q.isDecodable, q.hasSkipped = true, false
	}
	frame.isDecodable = q.isDecodable
	q.frames.Push(frame)
	q.recent.Push(frame)
	q.size += frame.EncodedSize()
}

// removeFrames retires the frames at the indexes [start, end), and passes each to onRemove.
func (q *liveQueue) removeFrames(start, end int, onRemove func(*outgoingFrame)) {
	for _, frame := range q.frames.Items()[start:end] {
		frame.state = frameRetired
		q.size -= frame.EncodedSize()
		if onRemove != nil {
			onRemove(frame)
		}
	}
	q.frames.DeleteRange(start, end)
}

func (q *liveQueue) removeAcked() {
	count := 0
	for frames := q.frames.Items(); count < len(frames) && frames[count].isAcked(); {
		count++
	}
	q.removeFrames(0, count, nil)
}

func (q *liveQueue) trimRecent(now media.Instant, unacknowledged media.SequenceSet) {
	for q.recent.Len() > 0 {
		oldest := q.recent.Items()[0]
		isQueued := q.frames.Len() > 0 && oldest.CapturedAt >= q.frames.Items()[0].CapturedAt
		isDurable := q.series.IsBackfilled() && !unacknowledged.Contains(oldest.Sequence)
		if isQueued || now.Sub(oldest.CapturedAt) < resumeWindow && !isDurable {
			return
		}
		q.recent.DropFirst(1)
	}
}

// restartFrames starts a new attempt for the queued frames in sequences, which the receiver dropped.
func (q *liveQueue) restartFrames(sequences media.SequenceRange) {
	frames := q.frames.Items()
	for index, frame := range frames {
		if sequences.Contains(frame.Sequence) {
			frame.state = frameRetired
			frames[index] = newOutgoingFrame(frame.LiveFrame, frameLive)
			frames[index].isDecodable = frame.isDecodable
		}
	}
}

// startSession rebuilds the queue for a new receiver from the recent frames that it lacks.
func (q *liveQueue) startSession(session *Session) {
	lastLive := session.ResumeAfter[q.series]
	recent := slices.Clone(q.recent.Items())
	q.recent.DropFirst(len(recent))
	q.removeFrames(0, q.frames.Len(), nil)
	q.isDecodable = lastLive != 0 && (len(recent) > 0 || q.stream.lastSequence == lastLive)
	previous := lastLive
	for _, frame := range recent {
		if session.Stamp != nil {
			session.Stamp(frame.Index, &frame.Frame)
		}
		if frame.Sequence > previous {
			q.isDecodable = q.isDecodable && frame.Sequence == previous+1
			previous = frame.Sequence
			q.push(frame.LiveFrame)
		}
	}
}

func (q *liveQueue) hasPendingBytesBefore(capturedAt media.Instant) bool {
	return slices.ContainsFunc(q.frames.Items(), func(frame *outgoingFrame) bool {
		return frame.CapturedAt < capturedAt && !frame.pending.IsEmpty()
	})
}

func (q *liveQueue) countPendingBytes() int { return countPendingBytes(q.frames.Items()) }

func countPendingBytes(frames []*outgoingFrame) int {
	total := 0
	for _, frame := range frames {
		total += frame.pending.Size()
	}
	return total
}

// liveQueues holds the queue of each series, indexed by media.Series.
type liveQueues [media.SeriesCount]liveQueue

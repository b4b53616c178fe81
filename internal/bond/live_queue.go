package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// resumeWindow is how long a frame with no durable ack stays in memory after it has left the live
// queue, so that the next session can resume from it.
const resumeWindow = 2 * time.Second

// liveQueue holds the frames that are being sent live.
type liveQueue struct {
	// frames rise in sequence. The first one lacks a transport ack.
	frames queue[*outgoingFrame]
	// size is the total encoded size of frames.
	size int
	// recent holds every submitted frame from the oldest one that a new session could need.
	recent queue[*outgoingFrame]
	// isDecodable says whether the receiver could decode the next delta frame.
	isDecodable bool
	// skipRatio is the recent share of GOPs with a skip, and hasSkipped is its next sample.
	skipRatio  float64
	hasSkipped bool
	stream     streamModel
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
	q.frames.push(frame)
	q.recent.push(frame)
	q.size += frame.EncodedSize()
}

// removeFrames retires the frames at the indexes [start, end), and passes each to onRemove.
func (q *liveQueue) removeFrames(start, end int, onRemove func(*outgoingFrame)) {
	for _, frame := range q.frames.items()[start:end] {
		frame.state = frameRetired
		q.size -= frame.EncodedSize()
		if onRemove != nil {
			onRemove(frame)
		}
	}
	q.frames.deleteRange(start, end)
}

func (q *liveQueue) removeAcked() {
	count := 0
	for frames := q.frames.items(); count < len(frames) && frames[count].isAcked(); {
		count++
	}
	q.removeFrames(0, count, nil)
}

func (q *liveQueue) trimRecent(now media.Instant, unacknowledged media.SequenceSet) {
	for q.recent.len() > 0 {
		oldest := q.recent.items()[0]
		isQueued := q.frames.len() > 0 && oldest.CapturedAt >= q.frames.items()[0].CapturedAt
		if isQueued || now.Sub(oldest.CapturedAt) < resumeWindow && unacknowledged.Contains(oldest.Sequence) {
			return
		}
		q.recent.dropFirst(1)
	}
}

// restartFrames starts a new attempt for the queued frames in sequences, which the receiver dropped.
func (q *liveQueue) restartFrames(sequences media.SequenceRange) {
	frames := q.frames.items()
	for index, frame := range frames {
		if sequences.Contains(frame.Sequence) {
			frame.state = frameRetired
			frames[index] = newOutgoingFrame(frame.LiveFrame, frameLive)
			frames[index].isDecodable = frame.isDecodable
		}
	}
}

// resumeAfter rebuilds the queue for a new receiver from the recent frames after lastLive.
func (q *liveQueue) resumeAfter(lastLive media.Sequence, stamp func(uint64, *media.Frame)) {
	recent := slices.Clone(q.recent.items())
	q.recent.dropFirst(len(recent))
	q.removeFrames(0, q.frames.len(), nil)
	q.isDecodable = lastLive != 0 && (len(recent) > 0 || q.stream.lastSequence == lastLive)
	previous := lastLive
	for _, frame := range recent {
		if stamp != nil {
			stamp(frame.Index, &frame.Frame)
		}
		if frame.Sequence > previous {
			q.isDecodable = q.isDecodable && frame.Sequence == previous+1
			previous = frame.Sequence
			q.push(frame.LiveFrame)
		}
	}
}

// pendingQuery selects the live frame from which a path sends.
type pendingQuery struct {
	// skipBytes is the number of pending bytes to leave to other paths.
	skipBytes     int
	capturedAfter media.Instant
	// credit does not apply to the first frame, since that one releases memory at the receiver.
	credit int
}

// findPending returns the first frame with pending bytes that matches query, or nil.
func (q *liveQueue) findPending(query pendingQuery) *outgoingFrame {
	for index, frame := range q.frames.items() {
		if frame.pending.isEmpty() {
			continue
		}
		if index > 0 && !frame.fitsCredit(query.credit) {
			return nil
		}
		if query.skipBytes -= frame.pending.size(); query.skipBytes < 0 && frame.CapturedAt > query.capturedAfter {
			return frame
		}
	}
	return nil
}

func (q *liveQueue) countPendingBytes() int {
	total := 0
	for _, frame := range q.frames.items() {
		total += frame.pending.size()
	}
	return total
}

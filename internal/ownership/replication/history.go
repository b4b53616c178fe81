package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// tailDuration is how long frames stay in a history after their GOP has ended. An owner can fail
	// after the replica has accepted a keyframe and before the viewers have the frames ahead of it.
	tailDuration = 300 * time.Millisecond
	// maxHistoryBytes limits the GOP that is kept for one camera.
	maxHistoryBytes = 16 << 20
	// frameOverheadBytes is the memory of a retained frame beside its payload.
	frameOverheadBytes = 160
)

// liveFrame is a live frame and the time at which this process received it.
type liveFrame struct {
	media.Delivery
	receivedAt media.Instant
}

func getFrameBytes(frame *media.Frame) int64 { return int64(len(frame.Payload)) + frameOverheadBytes }

// history holds the consecutive accepted live frames of one series that a promoted replica publishes:
// the current GOP, and earlier frames for tailDuration.
type history struct {
	frames []liveFrame
	// gopLength counts the frames from the last keyframe on. It is zero if no GOP is kept.
	gopLength int
	bytes     int64
}

// pushFrame appends frame, and reports whether it cut a GOP short because keepsGOP is false.
func (h *history) pushFrame(frame liveFrame, keepsGOP bool) (isTruncated bool) {
	if h.getLastSequence()+1 != frame.Sequence {
		*h = history{}
	}
	h.frames = append(h.frames, frame)
	h.bytes += getFrameBytes(&frame.Frame)
	switch {
	case !keepsGOP || h.bytes > maxHistoryBytes:
		isTruncated = h.gopLength > 0 || frame.IsKeyframe()
		h.gopLength = 0
	case frame.IsKeyframe():
		h.gopLength = 1
	case h.gopLength > 0:
		h.gopLength++
	}
	expiredCount := 0
	for expiredCount < len(h.frames)-h.gopLength && frame.receivedAt.Sub(h.frames[expiredCount].receivedAt) > tailDuration {
		h.bytes -= getFrameBytes(&h.frames[expiredCount].Frame)
		expiredCount++
	}
	h.frames = slices.Delete(h.frames, 0, expiredCount)
	return isTruncated
}

func (h *history) getLastSequence() media.Sequence {
	if len(h.frames) == 0 {
		return 0
	}
	return h.frames[len(h.frames)-1].Sequence
}

// retainFrame adds an accepted frame to the history of its series, within the memory limit.
func (r *Replicator) retainFrame(s *stream, frame liveFrame) {
	if !r.memory.fitsTail(getFrameBytes(&frame.Frame)) {
		r.releaseHistory(s)
		return
	}
	h := &s.histories[frame.Sequence.Series()]
	previousBytes := h.bytes
	if h.pushFrame(frame, r.memory.fitsGOP(s.isWatched())) {
		r.statistics.TruncatedHistories++
	}
	r.memory.historyBytes += h.bytes - previousBytes
}

func (r *Replicator) releaseHistory(s *stream) {
	for series := range s.histories {
		r.memory.historyBytes -= s.histories[series].bytes
	}
	clear(s.histories[:])
}

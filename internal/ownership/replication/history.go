package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

const (
	// tailDuration is how long frames stay in a history after their GOP has ended. An owner can fail
	// after a follower has accepted a keyframe and before the viewers have the frames ahead of it.
	tailDuration = 300 * time.Millisecond
	// watchedTailDuration replaces tailDuration for a watched camera, while memory allows. It equals the fan-out's history:
	// the viewers of a slow owner lag behind the follower, and resume from its frames.
	watchedTailDuration = 2 * time.Second
	// maxHistoryBytes limits the GOP that is kept for one camera.
	maxHistoryBytes = 16 << 20
	// frameOverheadBytes is the memory of a retained frame beside its payload.
	frameOverheadBytes = 160
)

// liveFrame is a live frame and the time at which this process received it.
type liveFrame struct {
	media.Delivery
	receivedAt media.Instant
	// storingNode is, on the owner, the follower that was last asked for the frame's second copy.
	storingNode mesh.NodeID
}

func getFrameBytes(frame *media.Frame) int64 { return int64(len(frame.Payload)) + frameOverheadBytes }

// retainedFrame is a frame of a history, and the memory that its release frees.
type retainedFrame struct {
	liveFrame
	bytes int64
}

// history holds the consecutive accepted live frames of one series that a promoted follower publishes:
// the current GOP, and earlier frames for tailDuration.
type history struct {
	frames fifo.Queue[retainedFrame]
	// gopLength counts the frames from the last keyframe on. It is zero if no GOP is kept.
	gopLength int
	bytes     int64
}

// pushFrame appends frame, and reports whether it cut a GOP short because keepsGOP is false.
func (h *history) pushFrame(frame retainedFrame, keepsGOP, isWatched bool) (isTruncated bool) {
	if h.getLastSequence()+1 != frame.Sequence {
		*h = history{}
	}
	frame.RetainPayload()
	h.frames.Push(frame)
	h.bytes += frame.bytes
	switch {
	case !keepsGOP || h.bytes > maxHistoryBytes:
		isTruncated = h.gopLength > 0 || frame.IsKeyframe()
		h.gopLength = 0
	case frame.IsKeyframe():
		h.gopLength = 1
	case h.gopLength > 0:
		h.gopLength++
	}
	frames, expiredCount, retention := h.frames.Items(), 0, tailDuration
	if isWatched && keepsGOP && h.bytes <= maxHistoryBytes {
		retention = watchedTailDuration
	}
	for ; expiredCount < len(frames)-h.gopLength && frame.receivedAt.Sub(frames[expiredCount].receivedAt) > retention; expiredCount++ {
		prefetch.Value(frames[expiredCount].GetBuffer())
	}
	for index := range frames[:expiredCount] {
		h.bytes -= frames[index].bytes
		frames[index].ReleasePayload()
	}
	h.frames.DropFirst(expiredCount)
	return isTruncated
}

func (h *history) getLastSequence() media.Sequence {
	if h.frames.Len() == 0 {
		return 0
	}
	return h.frames.Items()[h.frames.Len()-1].Sequence
}

// retainExtent retains the accepted frames of a message of messageBytes, which stays allocated while any payload
// refers to it. The last frame of the lowest series is therefore charged all of it, and other series get copies.
func (r *Replicator) retainExtent(s *stream, frames []liveFrame, messageBytes int) {
	chargedIndex := 0
	for index := range frames {
		if frames[index].Sequence.Series() <= frames[chargedIndex].Sequence.Series() {
			chargedIndex = index
		}
	}
	for index := range frames {
		frame := retainedFrame{frames[index], frameOverheadBytes}
		if index == chargedIndex {
			frame.bytes += int64(messageBytes)
		} else if frame.Sequence.Series() != frames[chargedIndex].Sequence.Series() {
			frame.Payload, frame.bytes = slices.Clone(frame.Payload), getFrameBytes(&frame.Frame)
			frame.SetBuffer(nil)
		}
		r.retainFrame(s, frame)
	}
}

// retainFrame adds an accepted frame to the history of its series, within the memory limit.
func (r *Replicator) retainFrame(s *stream, frame retainedFrame) {
	if !r.memory.fitsTail(frame.bytes) {
		r.releaseHistory(s)
		return
	}
	h := &s.histories[frame.Sequence.Series()]
	if frame.Sequence <= h.getLastSequence() { // An owner repeats its pending frames in its next epoch.
		return
	}
	previousBytes := h.bytes
	if h.pushFrame(frame, r.memory.fitsGOP(s.isWatched()), s.isWatched()) {
		r.statistics.TruncatedHistories++
	}
	r.memory.historyBytes += h.bytes - previousBytes
}

// publishHistory passes the retained frames to the fan-out of a process that is about to own the camera.
func (r *Replicator) publishHistory(s *stream) {
	for _, series := range media.SeriesByPriority {
		s.lastPublished[series] = s.histories[series].getLastSequence()
		for _, frame := range s.histories[series].frames.Items() {
			frame.RetainedBytes = uint32(frame.bytes)
			r.effects.Publications = append(r.effects.Publications, Publication{PublicationRecovered, s.acceptedEpoch, frame.Delivery})
		}
	}
	r.releaseHistory(s)
}

func (r *Replicator) releaseHistory(s *stream) {
	for series := range s.histories {
		r.memory.historyBytes -= s.histories[series].bytes
	}
	clear(s.histories[:])
}

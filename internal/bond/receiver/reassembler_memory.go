package receiver

import (
	"slices"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

func (r *reassembler) isAtCameraLimit() bool {
	return int64(r.reservedBytes) > min(r.config.Budget.limit/cameraDivisor, codec.MaxCredit) || len(r.frames) >= maxBufferedFrames
}

// computeCredits returns the size of the largest new frame of each class that would be admitted.
func (r *reassembler) computeCredits() (live, backfill int) {
	if r.isAtCameraLimit() {
		return 0, 0
	}
	budget := r.config.Budget
	used := budget.Used()
	if !r.isBackfillPaused {
		backfill = budget.computeCredit(shareBackfillCredit, used)
	}
	if r.isWatched {
		live = budget.computeCredit(shareWatchedLive, used)
	} else {
		live = budget.computeCredit(shareLiveCredit, used)
	}
	return live, backfill
}

// dropSkippedFrames drops frames that are no longer live, until the camera is under its limit.
func (r *reassembler) dropSkippedFrames() {
	for index := 0; index < len(r.frames) && r.isAtCameraLimit(); {
		if sequence := r.frames[index].sequence; sequence < r.findCursor(sequence).next {
			r.dropFrame(index)
		} else {
			index++
		}
	}
}

// reserveMemory reserves the whole frame at its first fragment, so an admitted frame can complete.
func (r *reassembler) reserveMemory(fragment *codec.FragmentHeader) bool {
	isNext := fragment.IsLive && fragment.Sequence == r.findCursor(fragment.Sequence).next
	share := shareUnwatched
	if r.isWatched && isNext {
		share = shareWatchedNextLive
	} else if r.isWatched && fragment.IsLive {
		share = shareWatchedLive
	}
	size := fragment.FrameSize + codec.FrameOverhead
	if !isNext && r.isAtCameraLimit() || !r.config.Budget.reserve(share, size) {
		return false
	}
	r.reservedBytes += size
	return true
}

func (r *reassembler) newFrame(fragment *codec.FragmentHeader) *incomingFrame {
	var frame *incomingFrame
	if last := len(r.spareFrames) - 1; last >= 0 {
		frame, r.spareFrames = r.spareFrames[last], r.spareFrames[:last]
	} else {
		frame = &incomingFrame{}
	}
	// A frame whose first fragment comes as backfill has no capture time, and must not look recent.
	frame.earliestCapture = r.sessionStart.Add(-media.UnknownAge)
	frame.sequence, frame.isLive, frame.encoded = fragment.Sequence, fragment.IsLive, media.AllocateBytes(fragment.FrameSize)
	return frame
}

func (r *reassembler) removeFrame(index int) {
	frame := r.frames[index]
	r.frames = slices.Delete(r.frames, index, index+1)
	size := len(frame.encoded) + codec.FrameOverhead
	r.reservedBytes -= size
	r.config.Budget.release(size)
	if len(r.spareFrames) < maxSpareFrames {
		*frame = incomingFrame{received: codec.ByteSet{Ranges: frame.received.Ranges[:0]}}
		r.spareFrames = append(r.spareFrames, frame)
	}
}

// dropFrame removes a frame whose fragments were acknowledged, and asks the sender for all of it.
func (r *reassembler) dropFrame(index int) {
	r.outcomes.add(codec.Outcome{Sequences: r.frames[index].sequence.ToRange(), Kind: codec.OutcomeDropped})
	r.removeFrame(index)
}

// expireFrames frees the memory of frames that make no progress, as when the camera is offline.
func (r *reassembler) expireFrames(now media.Instant) {
	r.delivered[0], r.delivered[1] = r.delivered[1][:0], r.delivered[0]
	for index := len(r.frames); index > 0; index-- {
		if now.Sub(r.frames[index-1].updatedAt) >= ExpiryInterval {
			r.dropFrame(index - 1)
		}
	}
}

func (r *reassembler) discardAll() {
	for len(r.frames) > 0 {
		r.removeFrame(len(r.frames) - 1)
	}
}

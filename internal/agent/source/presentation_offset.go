package source

import "time"

// setOffsetLimit sets maxOffset and hasOffsetJump of a frame that has its capture time. previous may be nil.
func (f *timedFrame) setOffsetLimit(previous *timedFrame) {
	if f.maxOffset = maxLiveTimestampJump; previous != nil && !f.isFirst {
		f.maxOffset = max(f.maxOffset, maxReorderedPictures*f.Captured.Sub(previous.Captured))
		f.hasOffsetJump = (f.PresentationOffset - previous.PresentationOffset).Abs() > f.maxOffset
	}
}

// correctOffset returns the presentation offset of pictures[0] without any timestamp jump that the timeline has removed.
// With B-frames, presentation timestamps jump some pictures before decoding timestamps do. isPending is set if the offset has
// jumped, and no dated picture shows yet whether the jump is removed.
func correctOffset(pictures []*timedFrame) (offset time.Duration, isPending bool) {
	picture := pictures[0]
	if offset = picture.PresentationOffset; offset.Abs() <= picture.maxOffset {
		return offset, false
	}
	for _, later := range pictures[1:min(len(pictures), presentationHistoryLength)] {
		if !later.isDated || later.isFirst {
			break
		}
		if distance := picture.decodeTime + offset - later.decodeTime; distance.Abs() <= min(picture.maxOffset, offset.Abs()/2) {
			if corrected := later.Captured.Sub(picture.Captured) + distance; corrected.Abs() < offset.Abs()-stallTolerance {
				return corrected, false
			}
			return offset, false
		}
	}
	return offset, picture.hasOffsetJump
}

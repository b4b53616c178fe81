package source

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/media/nal"
)

// reorderExtractor derives decoding timestamps from the number of pictures that a stream may reorder, which every H.265 SPS
// states. mediacommon's extractor fails on RADL pictures and on sub-layers, and its intervals are uneven with B-frames.
type reorderExtractor struct {
	format nal.Format
	// pending has, in rising order, the presentation timestamps that have not been used as a decoding timestamp.
	pending []int64
	// previous is the latest one that has been used, or nil.
	previous *int64
}

// Extract returns the lowest pending timestamp. The first pictures precede the first of those by whole frame intervals.
func (e *reorderExtractor) Extract(_ [][]byte, presentationTicks int64) (int64, error) {
	if e.previous != nil && presentationTicks < *e.previous {
		return 0, errors.New("a timestamp is further back than reordering explains")
	}
	index, _ := slices.BinarySearch(e.pending, presentationTicks)
	e.pending = slices.Insert(e.pending, index, presentationTicks)
	if missingCount := e.format.ReorderCount + 1 - len(e.pending); missingCount > 0 {
		interval := min(cmp.Or(e.format.FrameInterval, defaultFrameInterval), maxLiveTimestampJump/maxReorderedPictures)
		return e.pending[0] - int64(time.Duration(missingCount)*interval*videoClockRate/time.Second), nil
	}
	e.previous, e.pending = new(e.pending[0]), e.pending[1:]
	return *e.previous, nil
}

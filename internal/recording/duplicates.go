package recording

import (
	"hash/maphash"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxComparedFrames bounds the memory of a duplicateFilter. It is about ten hours of video.
const maxComparedFrames = 1 << 20

// duplicateFilter finds the frames that a spool has uploaded again because it had no record of their sequences: it
// is a restored copy, or its disk was stalled or read-only. It numbers them in a new incarnation, with estimated times
// that may differ, so only the run and the payload identify a frame. A nil filter finds none.
type duplicateFilter struct {
	seed       maphash.Seed
	runs       map[media.RunID]*firstUpload
	frameCount int
}

// firstUpload describes the frames of a run under its lowest incarnation.
type firstUpload struct {
	incarnation media.Incarnation
	firstHash   uint64
	end         media.Timestamp
	hashCounts  map[uint64]int32
	// The fields below describe the upload under laterIncarnation. matchCounts is nil if that continues the
	// run and does not repeat it.
	laterIncarnation media.Incarnation
	matchCounts      map[uint64]int32
}

// newDuplicateFilter returns nil unless series has estimated frames within times.
func newDuplicateFilter(estimates store.Estimates, series media.Series, times media.TimeRange) *duplicateFilter {
	mayRepeatFrames := func(estimate store.Estimate) bool {
		return estimate.Sequences.Start.Series() == series && estimate.Stated.Overlaps(times)
	}
	if !slices.ContainsFunc(estimates, mayRepeatFrames) {
		return nil
	}
	return &duplicateFilter{seed: maphash.MakeSeed(), runs: map[media.RunID]*firstUpload{}}
}

// addFrame takes the next frame in sequence order and reports whether it is new.
func (f *duplicateFilter) addFrame(frame *media.Frame) bool {
	if f == nil {
		return true
	}
	hash, incarnation := maphash.Bytes(f.seed, frame.Payload), frame.Sequence.Incarnation()
	first := f.runs[frame.Run]
	if first == nil {
		first = &firstUpload{incarnation: incarnation, firstHash: hash, hashCounts: map[uint64]int32{}}
		f.runs[frame.Run] = first
	}
	if incarnation == first.incarnation {
		if first.end = frame.CaptureTime; f.frameCount < maxComparedFrames {
			first.hashCounts[hash]++
			f.frameCount++
		}
		return true
	}
	if frame.Flags&media.FlagEstimatedTime == 0 {
		return true
	}
	if incarnation != first.laterIncarnation {
		first.laterIncarnation, first.matchCounts = incarnation, nil
		if frame.CaptureTime < first.end || frame.Track.IsVideo() && hash == first.firstHash {
			first.matchCounts = map[uint64]int32{}
		}
	}
	if first.matchCounts == nil || first.matchCounts[hash] == first.hashCounts[hash] {
		return true
	}
	first.matchCounts[hash]++
	return false
}

package recording

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// maxComparedFrames bounds the memory of a duplicateFilter. It is about ten hours of video.
const maxComparedFrames = 1 << 20

// measuredTimeStep is the unit in which measured times are compared. Two frames are over two steps apart.
const measuredTimeStep = 4 * time.Millisecond

// duplicateFilter finds the frames that a spool has uploaded again because it had no record of their sequences: it
// is a restored copy, or its disk was stalled or read-only. It numbers them in a new incarnation. The run, the payload and a measured
// time identify a frame. Estimated times may differ, so then only the run and the payload do. A nil filter finds none.
type duplicateFilter struct {
	seed       maphash.Seed
	runs       map[media.RunID]*firstUpload
	measured   map[measuredFrame]media.Incarnation
	frameCount int
}

type measuredFrame struct {
	run       media.RunID
	hash      uint64
	stepCount int64
}

// firstUpload describes the frames of a run under its lowest incarnation.
type firstUpload struct {
	incarnation media.Incarnation
	firstHash   uint64
	end         media.Timestamp
	hashCounts  map[uint64]int32
	// hasEstimates is set if any of the frames has an estimated time.
	hasEstimates bool
	// The fields below describe the upload under laterIncarnation. matchCounts is nil if that continues the
	// run and does not repeat it.
	laterIncarnation media.Incarnation
	matchCounts      map[uint64]int32
}

// newDuplicateFilter returns nil unless series has estimated frames, or two incarnations at one time, within times.
func newDuplicateFilter(c *coverage, series media.Series, times media.TimeRange) *duplicateFilter {
	mayRepeatFrames := func(estimate store.Estimate) bool {
		return estimate.Sequences.Start.Series() == series && estimate.Stated.Overlaps(times)
	}
	if !slices.ContainsFunc(c.Estimates, mayRepeatFrames) && !hasConcurrentIncarnations(c.Readable.Overlapping(series.Sequences()), times) {
		return nil
	}
	return &duplicateFilter{seed: maphash.MakeSeed(), runs: map[media.RunID]*firstUpload{}, measured: map[measuredFrame]media.Incarnation{}}
}

func hasConcurrentIncarnations(spans store.SpanSet, times media.TimeRange) bool {
	var incarnation media.Incarnation
	end, endOfEarlier := footage.AllTimes.Start, footage.AllTimes.Start
	for _, span := range spans {
		if !span.Time.Overlaps(times) {
			continue
		}
		if next := span.Sequences.Start.Incarnation(); next != incarnation {
			incarnation, endOfEarlier = next, end
		}
		if end = max(end, span.Time.End); span.Time.Start.Add(-measuredTimeStep) < endOfEarlier {
			return true
		}
	}
	return false
}

// addMeasuredFrame reports whether no other incarnation has had frame.
func (f *duplicateFilter) addMeasuredFrame(frame *media.Frame, hash uint64) bool {
	stepCount := int64(frame.CaptureTime.Sub(0) / measuredTimeStep)
	for _, count := range []int64{stepCount - 1, stepCount, stepCount + 1} {
		if incarnation, isKnown := f.measured[measuredFrame{frame.Run, hash, count}]; isKnown && incarnation != frame.Sequence.Incarnation() {
			return false
		}
	}
	if len(f.measured) < maxComparedFrames {
		f.measured[measuredFrame{frame.Run, hash, stepCount}] = frame.Sequence.Incarnation()
	}
	return true
}

// addFrame takes the next frame in sequence order and reports whether it is new.
func (f *duplicateFilter) addFrame(frame *media.Frame) bool {
	if f == nil {
		return true
	}
	hash, incarnation := maphash.Bytes(f.seed, frame.Payload), frame.Sequence.Incarnation()
	isEstimated := frame.Flags&media.FlagEstimatedTime != 0
	if !isEstimated && !f.addMeasuredFrame(frame, hash) {
		return false
	}
	first := f.runs[frame.Run]
	if first == nil {
		first = &firstUpload{incarnation: incarnation, firstHash: hash, hashCounts: map[uint64]int32{}}
		f.runs[frame.Run] = first
	}
	if incarnation == first.incarnation {
		first.hasEstimates = first.hasEstimates || isEstimated
		if first.end = frame.CaptureTime; f.frameCount < maxComparedFrames {
			first.hashCounts[hash]++
			f.frameCount++
		}
		return true
	}
	if !isEstimated && !first.hasEstimates {
		return true
	}
	if incarnation != first.laterIncarnation {
		first.laterIncarnation, first.matchCounts = incarnation, nil
		if frame.CaptureTime < first.end && (isEstimated || first.hashCounts[hash] > 0) || frame.Track.IsVideo() && hash == first.firstHash {
			first.matchCounts = map[uint64]int32{}
		}
	}
	if first.matchCounts == nil || first.matchCounts[hash] == first.hashCounts[hash] {
		return true
	}
	first.matchCounts[hash]++
	return false
}

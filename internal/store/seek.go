package store

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// MaxGOPDuration is how far before a time the store looks for a keyframe.
const MaxGOPDuration = 5 * time.Minute

// SeekPoint is a frame from which to read in order to reach a given time. It is zero if there is none.
type SeekPoint struct {
	Sequence   media.Sequence  `cbor:"1,keyasint"`
	Time       media.Timestamp `cbor:"2,keyasint"`
	IsKeyframe bool            `cbor:"3,keyasint"`
	// PositionSequence, unless zero, precedes the keyframe and each position from the given time on that has overtaken it.
	PositionSequence media.Sequence `cbor:"4,keyasint,omitempty"`
	// positionSearchEnd is the time at which the search for such positions ends.
	positionSearchEnd media.Timestamp
}

// FindSeekPoint returns the last keyframe at or before target among this node's frames of camera in
// sequences. Without such a keyframe within MaxGOPDuration, it returns the earliest video frame in
// that period, or failing that any frame shortly before target.
func (s *Store) FindSeekPoint(
	ctx context.Context, camera media.CameraID, sequences media.SequenceRange, target media.Timestamp,
) (SeekPoint, error) {
	var point SeekPoint
	for _, span := range slices.Backward(s.SummarizeCamera(camera).Spans.Overlapping(sequences)) {
		if span.Time.Start > target {
			continue
		}
		current, err := s.findRunAtTime(ctx, camera, span, target)
		for err == nil && len(current.extents) > 0 {
			if point.moveBackward(current.extents, target) {
				return point, nil
			}
			if current.Sequences.Start <= span.Sequences.Start {
				break
			}
			_, current, err = s.findRun(ctx, camera, current.Sequences.Start-1, PriorityReplay)
		}
		if point.IsKeyframe {
			break
		} else if err != nil {
			return SeekPoint{}, err
		}
	}
	return point, nil
}

// moveBackward continues the search through extents and reports whether it has ended.
func (p *SeekPoint) moveBackward(extents []extent, target media.Timestamp) bool {
	for _, e := range slices.Backward(extents) {
		if p.IsKeyframe {
			if e.Time.End < p.positionSearchEnd {
				return true
			} else if e.Time.End > target && e.Video.End <= target {
				p.PositionSequence, p.positionSearchEnd = e.Sequences.Start, min(p.positionSearchEnd, e.Time.Start.Add(-MaxFrameInterval))
			}
			continue
		}
		start := e.Time.Start
		if e.isKeyframe && e.HasVideo() {
			start = e.Video.Start
		}
		if start > target {
			continue
		}
		isTooOld := start < target.Add(-MaxGOPDuration)
		if p.Sequence == 0 || e.HasVideo() && !isTooOld {
			*p = SeekPoint{e.Sequences.Start, start, e.isKeyframe && !isTooOld, 0, start.Add(-MaxFrameInterval)}
		}
		if isTooOld {
			return true
		}
	}
	return false
}

// findRunAtTime returns the last run of span that starts at or before target. Interpolation finds it
// in one or two lookups at a steady frame rate, and bisection on every third step bounds the rest.
func (s *Store) findRunAtTime(ctx context.Context, camera media.CameraID, span Span, target media.Timestamp) (best run, err error) {
	sequences, times := span.Sequences, span.Time
	for step := 1; sequences.Len() > 0; step++ {
		fraction := 0.5
		if step%3 != 0 && times.Start < times.End {
			fraction = min(max(float64(target-times.Start)/float64(times.End-times.Start), 0), 1)
		}
		_, probed, err := s.findRun(ctx, camera, sequences.Start+media.Sequence(fraction*float64(sequences.Len()-1)), PriorityReplay)
		switch {
		case err != nil || probed.Time.Contains(target):
			return probed, err
		case probed.Time.Start > target:
			sequences.End, times.End = probed.Sequences.Start, probed.Time.Start
		default:
			best, sequences.Start, times.Start = probed, probed.Sequences.End, probed.Time.End
		}
	}
	return best, nil
}

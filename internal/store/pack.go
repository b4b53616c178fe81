package store

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	packMagic      = "FCP"
	packVersion    = 1
	packFooterSize = 12
	// maxSummaryEventBytes limits PackSummary.Events.
	maxSummaryEventBytes = 4 << 10
)

// A Pack is an immutable file that holds extents of one camera outside a store, and describes itself. The segment
// field of its table, which is sorted by sequence, has the ID of the pack.
//
//	| extents | table | offset of the table (8 bytes, big-endian) | "FCP" | version (1) |
type Pack struct {
	file    io.ReaderAt
	extents []extent
}

// OpenPack reads the table of the pack with the given ID. An invalid pack gives ErrCorrupt.
func OpenPack(file io.ReaderAt, size int64, camera media.CameraID, id uint64) (*Pack, error) {
	footer, err := readExactly(file, max(size-packFooterSize, 0), packFooterSize)
	if err != nil {
		return nil, err
	}
	tableOffset := int64(getField(footer, 0))
	if string(footer[8:11]) != packMagic || tableOffset < 0 || tableOffset > size {
		return nil, fmt.Errorf("pack %x has no footer: %w", id, ErrCorrupt)
	} else if version := footer[11]; version != packVersion {
		return nil, fmt.Errorf("pack %x: format version %d is not the supported version %d", id, version, packVersion)
	}
	contents, err := readTable(file, size, segmentID(id), tableOffset)
	if err != nil {
		return nil, err
	}
	for i, e := range contents.extents {
		if e.camera != camera || e.endOffset() > tableOffset || i > 0 && e.Sequences.Start < contents.extents[i-1].Sequences.End {
			return nil, fmt.Errorf("pack %x of camera %d: extent %d is invalid: %w", id, camera, i, ErrCorrupt)
		}
	}
	return &Pack{file, contents.extents}, nil
}

func (p *Pack) selectExtents(sequences media.SequenceRange) []extent {
	return keepOverlapping(slices.Clone(p.extents), sequences)
}

// ReadFrames calls visit for the frames of p in sequences, in order, until it returns an error or a frame is corrupt.
// A payload is valid only during its call.
func (p *Pack) ReadFrames(sequences media.SequenceRange, visit func(media.Frame) error) error {
	return readExtents(p.file, p.selectExtents(sequences), replayReads, newFrameVisitor(&sequences, visit))
}

// CheckFrames reads the frames of p in selected, in one pass over the file, and fails if one is corrupt.
func (p *Pack) CheckFrames(selected media.SequenceSet) error {
	extents := slices.DeleteFunc(slices.Clone(p.extents), func(e extent) bool { return len(selected.Intersect(e.Sequences)) == 0 })
	sortByOffset(extents)
	return readExtents(p.file, extents, replayReads, func(_ extent, _ []media.Frame, corruption error) error { return corruption })
}

// MoveSeekPoint continues the backward search of Store.FindSeekPoint through the frames of p in sequences, and reports
// whether it has ended.
func (p *Pack) MoveSeekPoint(point *SeekPoint, sequences media.SequenceRange, target media.Timestamp) bool {
	return point.moveBackward(p.selectExtents(sequences), target)
}

// ListExtents returns the span of each extent, which is the unit of expiry.
func (p *Pack) ListExtents() (spans []Span) {
	for _, e := range p.extents {
		spans = append(spans, e.Span)
	}
	return spans
}

// ListFixes returns the fixes within times of the extents that expiry does not cover.
func (p *Pack) ListFixes(times media.TimeRange, expiry Expiry) (fixes []Fix) {
	for _, e := range p.extents {
		for fix := range parseFixes(e.camera, e.fixes) {
			if times.Contains(fix.Time) && !expiry.Covers(e.Span) {
				fixes = append(fixes, fix)
			}
		}
	}
	return fixes
}

// Verify reads every frame of p.
func (p *Pack) Verify() (summary PackSummary, err error) {
	err = readExtents(p.file, p.extents, bulkReads, func(e extent, frames []media.Frame, corruption error) error {
		if summary.addDetails(&e, frames); corruption == nil {
			summary.Spans = summary.Spans.Add(e.Span)
		} else {
			summary.Lost = summary.Lost.Add(e.Span)
		}
		return nil
	})
	return summary, err
}

// PackSummary is what an index needs to know of a Pack.
type PackSummary struct {
	// Spans are the readable frames, and Lost the others.
	Spans     SpanSet   `cbor:"1,keyasint,omitempty"`
	Lost      SpanSet   `cbor:"2,keyasint,omitempty"`
	Estimates Estimates `cbor:"3,keyasint,omitempty"`
	// FixTimes and FixCorners, south-west and north-east, contain the fixes. They are zero if there is none.
	FixTimes   media.TimeRange   `cbor:"4,keyasint,omitzero"`
	FixCorners [2]media.Position `cbor:"5,keyasint,omitzero"`
	// Events repeats encoded event frames, as many as fit, because a timeline reads all those of its range.
	Events []byte `cbor:"6,keyasint,omitempty"`
}

func (s *PackSummary) addDetails(e *extent, frames []media.Frame) {
	if e.timeSource == timeEstimated {
		s.Estimates = s.Estimates.addExtent(e)
	}
	for fix := range parseFixes(e.camera, e.fixes) {
		times := media.TimeRange{Start: fix.Time, End: fix.Time + 1}
		if s.FixTimes == (media.TimeRange{}) {
			s.FixCorners = [2]media.Position{fix.Position, fix.Position}
		}
		s.FixTimes = joinTimes(cmp.Or(s.FixTimes, times), times)
		extendBox(&s.FixCorners[0], &s.FixCorners[1], fix.Position)
	}
	for i := range frames {
		if frames[i].Track == media.TrackEvent && len(s.Events)+frames[i].EncodedSize() <= maxSummaryEventBytes {
			s.Events = frames[i].Append(s.Events)
		}
	}
}

// BoundDistance returns a lower bound of Area.MeasureDistance over the fixes, and whether any may be inside area.
func (s *PackSummary) BoundDistance(area Area) (meters float64, mayBeInside bool) {
	return area.boundDistance(s.FixCorners[0], s.FixCorners[1]), area.intersects(s.FixCorners[0], s.FixCorners[1])
}

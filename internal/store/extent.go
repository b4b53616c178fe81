package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	checksumSize = 4
	// An extent ends at these limits, which bound a read, the loss from one flipped bit, and what a
	// legal hold keeps beyond its range.
	maxExtentBytes    = 1 << 20
	maxExtentDuration = 2 * time.Second
	// A fix is a big-endian 64-bit capture time and the payload of a position frame.
	positionSize = 12
	fixSize      = 8 + positionSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An extent is the unit of checksums, reads and deletion: the encoded frames of one Span, followed
// by their CRC-32C. Every video keyframe starts an extent, so a seek reads no frame.
type extent struct {
	Span
	camera     media.CameraID
	isKeyframe bool
	timeSource timeSource
	// bounds is Estimate.Bounds if timeSource is timeEstimated.
	bounds media.TimeRange
	offset int64
	// fixes repeats the extent's position frames, so that position queries read no video.
	fixes []byte
}

func (e *extent) endOffset() int64 { return e.offset + e.Bytes + checksumSize }

// appendToExtents adds frame to the last of extents if it can continue it, or else to a new extent.
func appendToExtents(extents []extent, frame *media.Frame) []extent {
	span := NewSpan(frame)
	if last := len(extents) - 1; last >= 0 && extents[last].canAppend(frame, span) {
		extents[last].Span = extents[last].merge(span)
	} else {
		extents = append(extents, extent{Span: span, camera: frame.Camera, isKeyframe: frame.IsKeyframe(),
			timeSource: findTimeSource(frame)})
	}
	if frame.Track == media.TrackPosition && len(frame.Payload) == positionSize {
		last := &extents[len(extents)-1]
		last.fixes = append(binary.BigEndian.AppendUint64(last.fixes, uint64(frame.CaptureTime)), frame.Payload...)
	}
	return extents
}

func (e *extent) canAppend(frame *media.Frame, span Span) bool {
	startsGOP := frame.IsKeyframe() && frame.Track.IsVideo()
	return e.camera == frame.Camera && !startsGOP && e.timeSource == findTimeSource(frame) && e.isContinuedBy(span) &&
		e.Bytes+span.Bytes <= maxExtentBytes && frame.CaptureTime.Sub(e.Time.Start) <= maxExtentDuration
}

// parseFrames decodes the stored bytes of e. The payloads alias data. Comparing each frame's
// identity with e detects a misdirected write, whose checksum is valid.
func (e *extent) parseFrames(data []byte) ([]media.Frame, error) {
	if int64(len(data)) != e.Bytes+checksumSize || !hasValidChecksum(data) {
		return nil, fmt.Errorf("camera %d sequences %v at offset %d: checksum mismatch: %w", e.camera, e.Sequences, e.offset, ErrCorrupt)
	}
	data = data[:e.Bytes]
	var frames []media.Frame
	for sequence := e.Sequences.Start; sequence < e.Sequences.End; sequence++ {
		frame, rest, err := media.ParseFrame(data)
		if err != nil || frame.Camera != e.camera || frame.Sequence != sequence {
			return nil, fmt.Errorf("camera %d sequence %d is missing from the extent at offset %d: %w", e.camera, sequence, e.offset,
				ErrCorrupt)
		}
		frames, data = append(frames, frame), rest
	}
	return frames, nil
}

// hasValidChecksum reports whether data ends with the CRC-32C of the bytes before it.
func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumSize
	return crc32.Checksum(data[:end], castagnoli) == binary.BigEndian.Uint32(data[end:])
}

func sortBySequence(extents []extent) {
	slices.SortFunc(extents, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.camera, b.camera), cmp.Compare(a.Sequences.Start, b.Sequences.Start))
	})
}

func sortByOffset(extents []extent) {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
}

// A run is a maximal series of one camera's extents in one segment that form a single Span. The
// index has one entry per run.
type run struct {
	Span
	camera  media.CameraID
	segment segmentID
	// firstIndex is the index of the first extent in the segment's table.
	firstIndex int
	extents    []extent
}

// splitRuns yields the runs of extents, which are sorted by sequence.
func splitRuns(segment segmentID, extents []extent) iter.Seq[run] {
	return func(yield func(run) bool) {
		for first := 0; first < len(extents); {
			current := run{Span: extents[first].Span, camera: extents[first].camera, segment: segment, firstIndex: first}
			end := first + 1
			for ; end < len(extents) && extents[end].camera == current.camera && current.isContinuedBy(extents[end].Span); end++ {
				current.Span = current.merge(extents[end].Span)
			}
			current.extents, first = extents[first:end], end
			if !yield(current) {
				return
			}
		}
	}
}

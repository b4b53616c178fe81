package store

import (
	"errors"
	"io"

	"example.com/fieldcam/internal/media"
)

const maxReadSize = 2 << 20

// readLimits bound the size of one read of adjacent extents, and the gap between two that is read instead of skipped.
type readLimits struct {
	size, gap int64
	// buffer, which must be aligned, is used for the reads that fit in it.
	buffer []byte
}

var (
	bulkReads = readLimits{size: maxReadSize, gap: 64 << 10}
	// Replays are many, and each keeps its buffer for as long as its client takes.
	replayReads = readLimits{size: 512 << 10, gap: 64 << 10}
)

// extentVisitor receives the frames of one extent, or an error that wraps ErrCorrupt. An error that
// it returns ends the iteration.
type extentVisitor func(e extent, frames []media.Frame, corruption error) error

// extentRead is one aligned read of extents that are adjacent in a file. Its buffer is reused.
type extentRead struct {
	extents []extent
	buffer  []byte
	err     error
}

// readExtents reads and verifies extents in the given order. The payloads are valid only during the
// call of visit.
func readExtents(file io.ReaderAt, extents []extent, limits readLimits, visit extentVisitor) error {
	read := extentRead{buffer: limits.buffer}
	for len(extents) > 0 {
		read.extents, extents = splitAdjacent(extents, limits)
		read.fillBuffer(file)
		if err := read.visitExtents(file, visit); err != nil {
			return err
		}
	}
	return nil
}

func splitAdjacent(extents []extent, limits readLimits) (adjacent, rest []extent) {
	count := 1
	for ; count < len(extents); count++ {
		gap := extents[count].offset - extents[count-1].endOffset()
		if gap < 0 || gap > limits.gap || extents[count].endOffset()-extents[0].offset > limits.size {
			break
		}
	}
	return extents[:count], extents[count:]
}

func (r *extentRead) fillBuffer(file io.ReaderAt) {
	start := alignDown(r.extents[0].offset)
	requiredSize := r.extents[len(r.extents)-1].endOffset() - start
	if alignUp(requiredSize) > int64(len(r.buffer)) {
		r.buffer = allocateAligned(int(alignUp(requiredSize)), blockSize)
	}
	var size int
	if size, r.err = file.ReadAt(r.buffer[:alignUp(requiredSize)], start); int64(size) >= requiredSize {
		r.err = nil
	}
}

func (r *extentRead) visitExtents(file io.ReaderAt, visit extentVisitor) error {
	switch {
	case r.err == nil:
	case !isMediaError(r.err):
		return r.err
	case len(r.extents) == 1:
		return visit(r.extents[0], nil, errors.Join(r.err, ErrCorrupt))
	default:
		// Reading each extent alone confines an unreadable sector to those that it belongs to.
		return readExtents(file, r.extents, readLimits{}, visit)
	}
	start := alignDown(r.extents[0].offset)
	for _, e := range r.extents {
		frames, corruption := e.parseFrames(r.buffer[e.offset-start : e.endOffset()-start])
		if err := visit(e, frames, corruption); err != nil {
			return err
		}
	}
	return nil
}

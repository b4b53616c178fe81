package store

import (
	"errors"
	"io"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	// These sizes limit how many adjacent extents one read covers. A replay keeps its buffer for as long
	// as its client takes, and there are many replays.
	maxReadSize       = 2 << 20
	maxReplayReadSize = 512 << 10
	// maxReadGap is the largest distance between two extents that is read instead of skipped.
	maxReadGap = 64 << 10
)

// extentVisitor receives the frames of one extent, or an error that wraps ErrCorrupt. An error that
// it returns ends the iteration.
type extentVisitor func(e extent, frames []media.Frame, corruption error) error

// readExtents reads and verifies extents in the given order, with one aligned read for each series
// that is adjacent in the file. The payloads are valid only during the call of visit.
func readExtents(file io.ReaderAt, extents []extent, readSize int64, visit extentVisitor) error {
	var buffer []byte
	for len(extents) > 0 {
		count := 1
		for ; count < len(extents); count++ {
			gap := extents[count].offset - extents[count-1].endOffset()
			if gap < 0 || gap > maxReadGap || extents[count].endOffset()-extents[0].offset > readSize {
				break
			}
		}
		if size := int(alignUp(extents[count-1].endOffset()) - alignDown(extents[0].offset)); size > len(buffer) {
			buffer = allocateAligned(size, blockSize)
		}
		if err := readAdjacentExtents(file, extents[:count], buffer, visit); err != nil {
			return err
		}
		extents = extents[count:]
	}
	return nil
}

func readAdjacentExtents(file io.ReaderAt, extents []extent, buffer []byte, visit extentVisitor) error {
	start := alignDown(extents[0].offset)
	requiredSize := extents[len(extents)-1].endOffset() - start
	if size, err := file.ReadAt(buffer[:alignUp(requiredSize)], start); int64(size) < requiredSize {
		if !isMediaError(err) {
			return err
		}
		// Bisection confines an unreadable sector to the extents that it belongs to.
		if half := len(extents) / 2; half > 0 {
			if err := readAdjacentExtents(file, extents[:half], buffer, visit); err != nil {
				return err
			}
			return readAdjacentExtents(file, extents[half:], buffer, visit)
		}
		return visit(extents[0], nil, errors.Join(err, ErrCorrupt))
	}
	for _, e := range extents {
		frames, corruption := e.parseFrames(buffer[e.offset-start : e.endOffset()-start])
		if err := visit(e, frames, corruption); err != nil {
			return err
		}
	}
	return nil
}

// scanCommits returns the extents that the commit tables of a segment file list, in file order, and
// the index of the last commit's first extent. After a damaged table it resumes at the next block
// that starts a valid one.
func scanCommits(file io.ReaderAt, fileSize int64, id segmentID) (extents []extent, lastCommitIndex int, err error) {
	for offset := int64(0); offset < fileSize; {
		commit, err := readTable(file, fileSize, id, offset)
		switch {
		case errors.Is(err, ErrCorrupt):
			offset += blockSize
		case err != nil:
			return nil, 0, err
		default:
			lastCommitIndex, offset = len(extents), commit.endOffset
			extents = append(extents, commit.extents...)
		}
	}
	return extents, lastCommitIndex, nil
}

// recoverSegment builds the table of a segment from its commits. It verifies the frames of the last
// commit, which a crash may have torn, or with verifyAll those of every commit.
func (d directory) recoverSegment(id segmentID, verifyAll bool) (table, error) {
	file, size, err := d.openWithSize(d.segmentPath(id))
	if err != nil {
		return table{}, err
	}
	defer file.Close()
	// A killed process may have written its last commit without syncing it.
	if err := file.Sync(); err != nil {
		return table{}, err
	}
	extents, trustedCount, err := scanCommits(file, size, id)
	if err != nil {
		return table{}, err
	}
	if verifyAll {
		trustedCount = 0
	}
	result := table{segment: id, endOffset: alignUp(size), extents: slices.Clone(extents[:trustedCount])}
	err = readExtents(file, extents[trustedCount:], maxReadSize, func(e extent, _ []media.Frame, corruption error) error {
		if corruption == nil {
			result.extents = append(result.extents, e)
		}
		return nil
	})
	return result, err
}

// readNewestTable returns the valid table file with the fewest extents among ids.
func (d directory) readNewestTable(ids []tableID) (result table, found bool, err error) {
	slices.SortFunc(ids, func(a, b tableID) int { return a.extentCount - b.extentCount })
	for _, id := range ids {
		if result, err = d.readTableFile(id); !isDataLoss(err) {
			return result, err == nil, err
		}
	}
	return table{}, false, nil
}

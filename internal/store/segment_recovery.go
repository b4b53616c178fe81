package store

import (
	"errors"
	"io"
	"slices"

	"example.com/fieldcam/internal/media"
)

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
	err = readExtents(file, extents[trustedCount:], bulkReads, func(e extent, _ []media.Frame, corruption error) error {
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

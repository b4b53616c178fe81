package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
)

const maxStoredExtentSize = max(maxExtentBytes, media.FrameHeaderSize+media.MaxPayloadSize) + checksumSize

// segmentScan is what the commit tables of a segment file say.
type segmentScan struct {
	// extents are in file order, and lastCommitIndex is the index of the last commit's first one.
	extents         []extent
	lastCommitIndex int
	// unlisted are the ranges that no commit table describes, because it is damaged or hole punching has freed it.
	unlisted []hole
}

// scanCommits reads the commit tables of a segment file. After a damaged table it resumes at the next block
// that starts a valid one.
func scanCommits(file io.ReaderAt, fileSize int64, id segmentID) (scan segmentScan, err error) {
	for offset := int64(0); offset < fileSize; {
		commit, err := readTable(file, fileSize, id, offset)
		switch {
		case errors.Is(err, ErrCorrupt):
			if last := len(scan.unlisted) - 1; last < 0 || scan.unlisted[last].end != offset {
				scan.unlisted = append(scan.unlisted, hole{start: offset})
			}
			offset += blockSize
			scan.unlisted[len(scan.unlisted)-1].end = offset
		case err != nil:
			return segmentScan{}, err
		default:
			scan.lastCommitIndex, offset = len(scan.extents), commit.endOffset
			scan.extents = append(scan.extents, commit.extents...)
		}
	}
	return scan, nil
}

// findUnlistedExtents returns the extents within ranges, which it recognizes by their checksums. It continues after an
// unreadable block, whose error it returns with the result.
func findUnlistedExtents(file io.ReaderAt, ranges []hole) (extents []extent, readErr error) {
	for _, r := range ranges {
		source := &zeroFillingReader{file: file}
		windowSize := int(min(maxStoredExtentSize, r.end-r.start))
		reader := bufio.NewReaderSize(io.NewSectionReader(source, r.start, r.end-r.start), 2*windowSize)
		for offset := r.start; offset < r.end; {
			window, _ := reader.Peek(min(windowSize, int(r.end-offset))) // source never fails
			step := max(1, len(window)-len(bytes.TrimLeft(window, "\x00"))-media.FrameHeaderSize)
			if e, isFound := parseExtent(window); isFound {
				e.offset = offset
				extents, step = append(extents, e), int(e.Bytes)+checksumSize
			}
			_, _ = reader.Discard(step)
			offset += int64(step)
		}
		readErr = errors.Join(readErr, source.err)
	}
	return extents, readErr
}

// zeroFillingReader returns zeros for unreadable blocks and beyond the end of file, and keeps the last error.
type zeroFillingReader struct {
	file io.ReaderAt
	err  error
}

func (r *zeroFillingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for start := 0; start < len(buffer); {
		count, err := r.file.ReadAt(buffer[start:], offset+int64(start))
		end := len(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			r.err, end = err, min(end, int(alignUp(offset+int64(start+count)+1)-offset))
		}
		clear(buffer[start+count : end])
		start = end
	}
	return len(buffer), nil
}

// parseExtent returns the extent with which data starts, if there is one.
func parseExtent(data []byte) (extent, bool) {
	var extents []extent
	var checksum uint32
	for {
		frame, rest, err := media.ParseFrame(data)
		if err != nil || len(rest) < checksumSize || frame.Sequence == math.MaxUint64 {
			return extent{}, false
		}
		// Format version 1 did not end an extent where the time source changes.
		if len(extents) > 0 && extents[0].timeSource == timeEstimated {
			frame.Flags |= media.FlagEstimatedTime
		}
		if extents = appendToExtents(extents, &frame); len(extents) > 1 {
			return extent{}, false
		}
		checksum, data = crc32.Update(checksum, castagnoli, data[:len(data)-len(rest)]), rest
		if checksum == binary.BigEndian.Uint32(data) {
			return extents[0], true
		}
	}
}

// recoverSegment builds the table of a segment from the segment file. It verifies the frames of the last
// commit, which a crash may have torn, or with verifyAll those of every commit. After an error the file may hold
// more than the result lists.
func (d *disk) recoverSegment(id segmentID, verifyAll bool) (table, error) {
	file, size, err := d.directory.openWithSize(d.directory.segmentPath(id))
	if err != nil {
		return table{}, err
	}
	defer file.Close()
	// A killed process may have written its last commit without syncing it.
	if err := file.Sync(); err != nil {
		return table{}, err
	}
	scan, err := scanCommits(file, size, id)
	if err != nil {
		return table{}, err
	}
	trustedCount := scan.lastCommitIndex
	if verifyAll || len(scan.unlisted) > 0 && scan.unlisted[0].end < size {
		trustedCount = 0
	}
	unlisted, searchErr := findUnlistedExtents(file, scan.unlisted)
	for i := range unlisted {
		if unlisted[i].timeSource == timeEstimated { // Only the tables had the bounds.
			unlisted[i].bounds = media.TimeRange{Start: math.MinInt64, End: d.store.config.Now()}
		}
	}
	result := table{segment: id, endOffset: alignUp(size), extents: slices.Concat(scan.extents[:trustedCount], unlisted)}
	err = readExtents(file, scan.extents[trustedCount:], bulkReads, func(e extent, _ []media.Frame, failure error) error {
		if failure == nil || isIOError(failure) {
			result.extents = append(result.extents, e)
			d.reportReadFailure(id, []extent{e}, failure)
		}
		return nil
	})
	return result, errors.Join(searchErr, err)
}

// readNewestTable returns the valid table file with the fewest extents among ids. If there is none, it returns the errors
// of those that may be intact.
func (d directory) readNewestTable(ids []tableID) (_ table, found bool, readErr error) {
	slices.SortFunc(ids, func(a, b tableID) int { return a.extentCount - b.extentCount })
	for _, id := range ids {
		if result, err := d.readTableFile(id); err == nil {
			return result, true, nil
		} else if isIOError(err) || !isFileFault(err) {
			readErr = errors.Join(readErr, err)
		}
	}
	return table{}, false, readErr
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

const (
	// maxWriteSize is the size of one write system call in a large commit (journal/direct-io.md).
	maxWriteSize = 4 << 20
	hugePageSize = 2 << 20
)

// stagingBuffer is aligned memory through which commits pass. It outlives segments.
type stagingBuffer struct{ data []byte }

func (b *stagingBuffer) reserve(commitSize int64) {
	switch {
	case int64(cap(b.data)) >= min(commitSize, maxWriteSize):
	case commitSize < hugePageSize/2:
		b.data = allocateAligned(int(2*commitSize), blockSize)
	default:
		b.data = allocateAligned(maxWriteSize, hugePageSize)
		adviseHugePages(b.data)
	}
	b.data = b.data[:0]
}

// segmentWriter appends commits to one segment file. A commit is a table, the extents that it lists,
// and zeros up to a block boundary. Each commit is synced before the next begins, so only the last
// commit of a file can be torn. A writer must not be used after an error.
type segmentWriter struct {
	directory directory
	id        segmentID
	file      vfs.File
	staging   *stagingBuffer
	size      int64
	err       error
	// lastExtentCount predicts the size of the next commit's table.
	lastExtentCount int
	// checksum covers the current extent up to checksumEnd in the staging buffer.
	checksum    uint32
	checksumEnd int
}

func createSegment(directory directory, id segmentID, staging *stagingBuffer) (*segmentWriter, error) {
	file, err := directory.fs.Create(directory.segmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := directory.syncPath(directory.path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	enableDirectIO(file)
	return &segmentWriter{directory: directory, id: id, file: file, staging: staging}, nil
}

// writeCommit durably appends frames, which are sorted by camera and sequence and unique. findBounds
// supplies the bounds of each extent with estimated times.
func (w *segmentWriter) writeCommit(frames []*media.Frame, findBounds func(*extent) media.TimeRange) ([]extent, error) {
	commit := table{segment: w.id, offset: w.size, extents: make([]extent, 0, w.lastExtentCount+w.lastExtentCount/8)}
	for _, frame := range frames {
		commit.extents = appendToExtents(commit.extents, frame)
	}
	dataEnd := w.size + int64(commit.encodedSize())
	for i := range commit.extents {
		e := &commit.extents[i]
		if e.timeSource == timeEstimated {
			e.bounds = findBounds(e)
		}
		e.offset = dataEnd
		dataEnd = e.endOffset()
	}
	commit.endOffset = alignUp(dataEnd)

	w.staging.reserve(commit.endOffset - commit.offset)
	w.stageBytes(commit.encode())
	scratch := make([]byte, 0, media.FrameHeaderSize)
	for i := range commit.extents {
		frameCount := commit.extents[i].Sequences.Len()
		w.checksum, w.checksumEnd = 0, len(w.staging.data)
		for index, frame := range frames[:frameCount] {
			if index+1 < len(frames) {
				prefetch.Pages(frames[index+1].Payload)
			}
			w.stageBytes(frame.AppendHeader(scratch))
			w.stageBytes(frame.Payload)
		}
		w.updateChecksum()
		w.stageBytes(binary.BigEndian.AppendUint32(scratch, w.checksum))
		frames = frames[frameCount:]
	}
	w.stageBytes(make([]byte, commit.endOffset-dataEnd))
	if err := w.syncCommit(); err != nil {
		// After a failed sync the page cache may hold bytes that never reach the disk. Erasing them
		// keeps a restarted process from recovering them as durable, and returns their space to a full disk.
		w.eraseCommit(commit)
		return nil, fmt.Errorf("commit %d bytes to %q: %w", commit.endOffset-commit.offset, w.directory.segmentPath(w.id), err)
	}
	w.size, w.lastExtentCount = commit.endOffset, len(commit.extents)
	return commit.extents, nil
}

func (w *segmentWriter) eraseCommit(commit table) {
	if truncateFile(w.file, commit.offset) == nil {
		return
	}
	zeros := allocateAligned(int(min(commit.endOffset-commit.offset, maxWriteSize)), blockSize)
	for offset := commit.offset; offset < commit.endOffset; offset += maxWriteSize {
		if _, err := w.file.WriteAt(zeros[:min(commit.endOffset-offset, maxWriteSize)], offset); err != nil {
			return
		}
	}
}

func (w *segmentWriter) stageBytes(data []byte) {
	for len(data) > 0 {
		count := min(len(data), cap(w.staging.data)-len(w.staging.data))
		w.staging.data, data = append(w.staging.data, data[:count]...), data[count:]
		if len(w.staging.data) == cap(w.staging.data) {
			w.flushStaging()
		}
	}
}

func (w *segmentWriter) updateChecksum() {
	w.checksum, w.checksumEnd = crc32.Update(w.checksum, castagnoli, w.staging.data[w.checksumEnd:]), len(w.staging.data)
}

func (w *segmentWriter) flushStaging() {
	w.updateChecksum()
	if w.err == nil && len(w.staging.data) > 0 {
		_, w.err = w.file.Write(w.staging.data)
	}
	w.staging.data, w.checksumEnd = w.staging.data[:0], 0
}

func (w *segmentWriter) syncCommit() error {
	if w.flushStaging(); w.err != nil {
		return w.err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	// Writes to a deleted file succeed, and are lost when it is closed.
	_, err := w.directory.fs.Stat(w.directory.segmentPath(w.id))
	return err
}

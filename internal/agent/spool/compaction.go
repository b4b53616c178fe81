package spool

import (
	"errors"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	// Compaction runs while less than compactionHeadroom is free, so that it precedes the need for the space.
	compactionHeadroom = 2 * maxSegmentSize
	// recompactionDivisor is the inverse of the share of a compacted segment's frames that must be released before it
	// is rewritten again. It bounds the writes that the upload of one segment causes.
	recompactionDivisor = 8
	compactionFileName  = "compaction.tmp"
)

// segmentCompaction replaces a segment's file by one without the frames that are no longer pending.
type segmentCompaction struct {
	segment *segment // nil for no operation; not dereferenced by Execute
	name    string
	run     media.RunID
	// header has the records that precede the frames.
	header  []byte
	pending media.SequenceSet

	size int64
	err  error
}

// queueCompaction makes target, of which pendingCount frames are pending, a candidate if it holds enough others.
func (s *Spool) queueCompaction(target *segment, pendingCount uint32) {
	releasedCount := target.countStoredFrames() - pendingCount
	if !target.isCompactable && releasedCount > 0 && (target.omittedCount == 0 || releasedCount >= target.countStoredFrames()/recompactionDivisor) {
		target.isCompactable, s.compactable = true, append(s.compactable, target)
	}
}

// planCompaction takes the oldest candidate if space is short.
func (s *Spool) planCompaction() segmentCompaction {
	if len(s.compactable) == 0 || s.now < s.retryCompactionAt || s.config.Budget.computeLimit(s)-s.diskBytes >= compactionHeadroom {
		return segmentCompaction{}
	}
	target := s.compactable[0]
	target.isCompactable, s.compactable = false, s.compactable[1:]
	l := target.log
	return segmentCompaction{
		segment: target, name: target.fileName(), run: l.run.ID, pending: l.pending.Intersect(target.indexes()),
		header: appendReleasedRecord(encodeSegmentHeader(s.state.ID, l.run), l.run.ID, l.listReleased(target.indexes())),
	}
}

// compactSegment returns the new size of the file. The rename needs no fsync: either version has every pending frame.
func (d *disk) compactSegment(compaction *segmentCompaction) (int64, error) {
	contents, err := d.readSegment(nil, compaction.name, compaction.run)
	if err != nil {
		return 0, err
	}
	data := slices.Grow(compaction.header, len(contents.data))
	for _, record := range contents.records {
		if compaction.pending.Contains(media.Sequence(record.Index)) {
			data = appendRecord(data, record, func(buffer []byte) []byte { return append(buffer, record.Payload...) })
		}
	}
	if err := d.createFile(compactionFileName, data, true); err != nil {
		return 0, err
	}
	if err := d.fs.Rename(d.joinPath(compactionFileName), d.joinPath(compaction.name)); err != nil {
		return 0, errors.Join(err, d.fs.Remove(d.joinPath(compactionFileName)))
	}
	return int64(len(data)), nil
}

func (s *Spool) completeCompaction(now media.Instant, compaction *segmentCompaction) {
	target := compaction.segment
	if target.log.findSegment(target.first) != target {
		return // acknowledged and removed in the meantime
	}
	if compaction.err != nil {
		s.retryCompactionAt = now.Add(writeRetryInterval)
		s.removeIfReleased(target)
		return
	}
	s.diskBytes += compaction.size - target.size
	target.size, target.omittedCount = compaction.size, target.end-target.first-uint32(compaction.pending.Count())
}

package spool

import (
	"errors"
	"slices"
	"syscall"

	"example.com/fieldcam/internal/media"
)

const (
	// A segment is closed at a fixed share of the bytes on disk: small segments return space promptly
	// while the camera is connected, and large ones bound the file count of a long backlog.
	minSegmentSize      = 256 << 10
	maxSegmentSize      = 1 << 20
	segmentShareDivisor = 16
	// maxRecordOverhead is at least what a record's prefix, its encryption and a segment header add.
	maxRecordOverhead = 512
)

// writer takes one series of the current run to disk.
type writer struct {
	log *frameLog
	// A frame moves from queued to unsynced when its write starts, and leaves memory after fsync.
	queued       []Record
	queuedBytes  int
	unsynced     []Record
	syncAt       media.Instant // valid while there are unsynced frames
	active       *segment      // the segment being appended to, or nil
	activeName   string
	err          error         // of the latest write
	retryAt      media.Instant // valid while err is set
	notedAt      media.Instant // when log.Unwritten was set
	notedCount   uint32        // log.FrameCount at notedAt
	droppedBelow uint32        // follows the latest frame that overflowed queued
}

// findRecord returns a frame that is not synced yet.
func (w *writer) findRecord(index uint32) (Record, bool) {
	if record, ok := findRecord(w.unsynced, index); ok {
		return record, true
	}
	return findRecord(w.queued, index)
}

// removeQueued keeps released frames from taking memory, and later disk space.
func (w *writer) removeQueued(indexes media.SequenceRange) {
	first, _ := searchRecords(w.queued, uint32(indexes.Start))
	end, _ := searchRecords(w.queued, uint32(indexes.End))
	for i := first; i < end; i++ {
		w.queuedBytes -= w.queued[i].EncodedSize()
	}
	w.queued = slices.Delete(w.queued, first, end)
}

// trimQueue loses the oldest frames while the queue is over its limit.
func (s *Spool) trimQueue(w *writer) {
	for w.queuedBytes > maxQueuedBytes {
		s.loseFrame(w.log, &w.queued[0])
		w.droppedBelow = w.queued[0].Index + 1
		w.removeQueued(newIndexRange(0, w.droppedBelow))
	}
}

func (s *Spool) planWrite(w *writer, write *segmentWrite) {
	// Closing a segment that cannot be continued lets its space be freed.
	shouldClose := w.active != nil && len(w.queued) > 0 && (w.queued[0].Index != w.active.end || !s.hasRoom(&w.queued[0]))
	if !shouldClose && len(w.queued) > 0 && s.hasRoom(&w.queued[0]) {
		if write.create = w.active == nil; write.create {
			first := &w.queued[0]
			w.active = &segment{log: w.log, first: first.Index, end: first.Index, startTime: newSpooledTime(&first.Frame)}
			w.activeName = w.active.fileName()
			w.log.segments = append(w.log.segments, w.active)
		}
		write.records, shouldClose = s.takeRecords(w)
	}
	write.sync = len(w.unsynced) > 0 && (shouldClose || s.now >= w.syncAt || w.log.series == media.SeriesEvent)
	if shouldClose {
		write.closedName = w.active.formatClosedName()
	}
	if shouldClose || write.sync || len(write.records) > 0 {
		write.name = w.activeName
	}
}

// takeRecords moves the queued frames that fit into the active segment to w.unsynced.
func (s *Spool) takeRecords(w *writer) (records []Record, segmentFull bool) {
	if len(w.unsynced) == 0 {
		w.syncAt = s.now.Add(SyncInterval)
	}
	remaining := min(max(s.diskBytes/segmentShareDivisor, minSegmentSize), maxSegmentSize) - w.active.size
	count := 0
	for ; count < len(w.queued) && remaining > 0; count++ {
		record := &w.queued[count]
		if record.Index != w.active.end || !s.hasRoom(record) {
			break
		}
		s.job.plannedBytes += int64(record.EncodedSize() + maxRecordOverhead)
		remaining -= int64(record.EncodedSize())
		w.queuedBytes -= record.EncodedSize()
		w.active.addRecord(record)
	}
	w.unsynced = append(w.unsynced, w.queued[:count]...)
	w.queued = slices.Delete(w.queued, 0, count)
	return w.unsynced[len(w.unsynced)-count:], remaining <= 0
}

func (s *Spool) hasRoom(record *Record) bool {
	excess := s.diskBytes + s.job.plannedBytes + int64(record.EncodedSize()+maxRecordOverhead) - s.config.Budget.computeLimit(s)
	return excess <= 0 || record.Track.Series() == media.SeriesEvent && (excess <= eventAllowance || s.sumEventBytes() < eventAllowance)
}

func (s *Spool) isFull(w *writer) bool {
	return len(w.queued) > 0 && !s.hasRoom(&w.queued[0]) || errors.Is(w.err, syscall.ENOSPC)
}

// IsBlocked reports whether frames of series wait in memory for a full or failed disk.
func (s *Spool) IsBlocked(series media.Series) bool {
	w := &s.writers[series]
	return len(w.queued) > 0 && (w.err != nil || s.isFull(w))
}

// isUnwrittenNoteDue reports whether the state must be saved to bring w.log.Unwritten up to date.
func (s *Spool) isUnwrittenNoteDue(w *writer) bool {
	if s.now.Sub(w.notedAt) < unwrittenSaveInterval {
		return false
	}
	if s.IsBlocked(w.log.series) {
		return w.notedCount != w.log.FrameCount
	}
	return len(w.log.Unwritten) > 0
}

func (s *Spool) completeWrite(now media.Instant, w *writer, write *segmentWrite) {
	written := w.active
	written.size += write.writtenBytes
	s.diskBytes += write.writtenBytes
	if w.err = write.err; w.err != nil {
		// After a failed fsync the kernel may have discarded the dirty pages, and a second fsync would
		// succeed without them. So the segment ends at its last synced frame, and the rest is written
		// to a new file.
		w.retryAt = now.Add(writeRetryInterval)
		written.end -= uint32(len(w.unsynced))
		for i := range w.unsynced {
			w.queuedBytes += w.unsynced[i].EncodedSize()
		}
		w.queued = slices.Insert(w.queued, 0, w.unsynced...)
		for _, indexes := range w.log.listReleased(newIndexRange(written.end, w.log.FrameCount)) {
			w.removeQueued(indexes)
		}
	}
	if w.err != nil || write.sync {
		w.unsynced = slices.Delete(w.unsynced, 0, len(w.unsynced))
	}
	if w.err != nil || write.closedName != "" {
		written.isClosed, w.active = w.err == nil, nil
		s.removeIfReleased(written)
		s.trimQueue(w)
	}
}

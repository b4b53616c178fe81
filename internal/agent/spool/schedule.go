package spool

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// SyncInterval is the longest that a written frame waits for its fsync to start.
	SyncInterval       = 250 * time.Millisecond
	writeRetryInterval = time.Second
	readRetryInterval  = 30 * time.Second

	// A segment is sealed at a fixed share of the bytes on disk: small segments return space promptly
	// while the camera is connected, and large ones bound the file count of a long backlog.
	minSegmentSize      = 256 << 10
	maxSegmentSize      = 1 << 20
	segmentShareDivisor = 16
	// maxRecordOverhead is at least what a record's prefix, its encryption and a segment header add.
	maxRecordOverhead = 512
)

// schedule is the part of a Spool that decides what the next job does.
type schedule struct {
	job        Job
	jobRunning bool
	now        media.Instant // the time of the latest Poll

	stateDirty    bool
	obsoleteFiles []string
	loadRequest   *segment
	unreadable    []*segment

	syncAt       media.Instant // valid while there are unsynced frames
	retryWriteAt media.Instant // valid while writeError is set
	retryStateAt media.Instant // valid while stateError is set
	retryReadAt  media.Instant // valid while readError is set

	writeError, stateError, readError, openError error
}

// Poll starts the disk work that is due. Call it after Append, Acknowledge, Bind, SetMetadata and
// CompleteJob, and at Deadline.
func (s *Spool) Poll(now media.Instant) {
	s.now = now
	if s.readError != nil && now >= s.retryReadAt {
		s.readError, s.unreadable, s.sendableStale = nil, nil, true
	}
	for !s.jobRunning && s.planJob() {
		s.jobRunning = true
		if s.config.StartJob != nil {
			s.config.StartJob(&s.job)
			return
		}
		s.job.Execute()
		s.CompleteJob(now, &s.job)
	}
}

// Deadline returns when Poll next has work that no other call triggers.
func (s *Spool) Deadline() media.Instant {
	deadline := media.Never
	if s.jobRunning {
		return deadline
	}
	if len(s.unsynced) > 0 {
		deadline = s.syncAt
	}
	if s.writeError != nil && s.retryWriteAt > s.now {
		deadline = min(deadline, s.retryWriteAt)
	}
	if s.stateError != nil {
		deadline = min(deadline, s.retryStateAt)
	}
	if s.readError != nil {
		deadline = min(deadline, s.retryReadAt)
	}
	return deadline
}

// IsStateSaved reports whether the bindings and the metadata are synced to disk.
func (s *Spool) IsStateSaved() bool { return !s.stateDirty && s.job.state == nil }

// planJob fills s.job and reports whether it has any work.
func (s *Spool) planJob() bool {
	job := &s.job
	if s.stateDirty && (s.stateError == nil || s.now >= s.retryStateAt) {
		job.state, s.stateDirty = s.state.encode(), false
	}
	job.obsoleteFiles, s.obsoleteFiles = s.obsoleteFiles, nil
	if s.writeError == nil || s.now >= s.retryWriteAt {
		s.planWrite(&job.write)
	}
	if target := s.loadRequest; target != nil {
		job.load, s.loadRequest = segmentLoad{target, target.fileName(), target.run.ID, s.evictSegment(target)}, nil
		if target == s.active && job.write.sealedName != "" {
			job.load.name = job.write.sealedName
		}
	}
	return job.state != nil || job.obsoleteFiles != nil || job.write.name != "" || job.load.segment != nil
}

func (s *Spool) planWrite(write *segmentWrite) {
	// Sealing a segment that cannot be continued lets its space be freed.
	seal := s.active != nil && len(s.queued) > 0 && (s.queued[0].Index != s.active.end || !s.hasRoom(0, &s.queued[0]))
	if !seal && len(s.queued) > 0 && s.hasRoom(0, &s.queued[0]) {
		if write.create = s.active == nil; write.create {
			s.active = &segment{run: s.current, first: s.queued[0].Index, end: s.queued[0].Index, startTime: newSpooledTime(&s.queued[0].Frame)}
			s.activeName = s.active.fileName()
			s.current.segments = append(s.current.segments, s.active)
		}
		write.records, seal = s.takeRecords()
	}
	write.sync = len(s.unsynced) > 0 && (seal || s.now >= s.syncAt)
	if seal {
		write.sealedName = s.active.sealedFileName()
	}
	if seal || write.sync || len(write.records) > 0 {
		write.name = s.activeName
	}
}

// takeRecords moves the queued frames that fit into the active segment to s.unsynced.
func (s *Spool) takeRecords() (records []Record, segmentFull bool) {
	if len(s.unsynced) == 0 {
		s.syncAt = s.now.Add(SyncInterval)
	}
	remaining := min(max(s.diskBytes/segmentShareDivisor, minSegmentSize), maxSegmentSize) - s.active.size
	var takenBytes int64
	count := 0
	for ; count < len(s.queued) && remaining > 0; count++ {
		record := &s.queued[count]
		if record.Index != s.active.end || !s.hasRoom(takenBytes, record) {
			break
		}
		takenBytes += int64(record.EncodedSize() + maxRecordOverhead)
		remaining -= int64(record.EncodedSize())
		s.queuedBytes -= record.EncodedSize()
		s.active.end, s.active.endTime = record.Index+1, newSpooledTime(&record.Frame)
	}
	s.unsynced = append(s.unsynced, s.queued[:count]...)
	s.queued = slices.Delete(s.queued, 0, count)
	return s.unsynced[len(s.unsynced)-count:], remaining <= 0
}

func (s *Spool) hasRoom(plannedBytes int64, record *Record) bool {
	return s.diskBytes+plannedBytes+int64(record.EncodedSize()+maxRecordOverhead) <= s.config.Limit
}

func (s *Spool) isFull() bool {
	return len(s.queued) > 0 && !s.hasRoom(0, &s.queued[0]) || errors.Is(s.writeError, syscall.ENOSPC)
}

// CompleteJob applies the results of an executed job.
func (s *Spool) CompleteJob(now media.Instant, job *Job) {
	if job.state != nil {
		if s.stateError = job.stateError; s.stateError != nil {
			s.stateDirty, s.retryStateAt = true, now.Add(writeRetryInterval)
		}
	}
	// After a failed write, a load of the same segment may have used a name that it never got.
	isLoadValid := job.load.segment != nil && (job.writeError == nil || job.load.segment != s.active)
	if job.write.name != "" {
		s.completeWrite(now, job)
	}
	if isLoadValid {
		s.completeLoad(now, job)
	}
	s.job, s.jobRunning = Job{disk: job.disk}, false
}

func (s *Spool) completeWrite(now media.Instant, job *Job) {
	written := s.active
	written.size += job.writtenBytes
	s.diskBytes += job.writtenBytes
	if s.writeError = job.writeError; s.writeError != nil {
		// After a failed fsync the kernel may have discarded the dirty pages, and a second fsync would
		// succeed without them. So the segment ends at its last synced frame, and the rest is written
		// to a new file.
		s.retryWriteAt = now.Add(writeRetryInterval)
		written.end -= uint32(len(s.unsynced))
		for i := range s.unsynced {
			s.queuedBytes += s.unsynced[i].EncodedSize()
		}
		s.queued = slices.Insert(s.queued, 0, s.unsynced...)
	}
	if s.writeError != nil || job.write.sync {
		s.unsynced = slices.Delete(s.unsynced, 0, len(s.unsynced))
	}
	if s.writeError != nil || job.write.sealedName != "" {
		written.sealed, s.active = s.writeError == nil, nil
		s.removeIfReleased(written)
		s.trimQueue()
	}
}

// Close writes and syncs the frames in memory, saves the state and closes the files. No job may be
// running. It fails if a pending frame could not be written.
func (s *Spool) Close() error {
	s.config.StartJob = nil
	s.stateDirty, s.retryStateAt, s.retryWriteAt = true, s.now, s.now
	s.Poll(s.now)
	s.Poll(s.now.Add(SyncInterval))
	err := errors.Join(s.stateError, s.job.disk.closeSegment())
	if len(s.queued) > 0 {
		err = errors.Join(err, fmt.Errorf("%d frames could not be written", len(s.queued)), s.writeError)
		s.queued = nil
	}
	if last := s.active; last != nil {
		s.active = nil
		s.removeIfReleased(last)
		s.Poll(s.now)
	}
	if err := errors.Join(err, s.job.disk.directory.Sync(), s.job.disk.directory.Close()); err != nil {
		return fmt.Errorf("close spool %q: %w", s.config.Directory, err)
	}
	return nil
}

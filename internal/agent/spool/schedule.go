package spool

import (
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// SyncInterval is the longest that a written frame waits for its fsync to start. An event does not wait.
	SyncInterval       = 250 * time.Millisecond
	writeRetryInterval = time.Second
	readRetryInterval  = 30 * time.Second
	// A segment that fails more often in a row counts as unreadable. It is still retried.
	maxTransientReadFailures = 2
)

// schedule is the part of a Spool that decides what the next job does.
type schedule struct {
	job          Job
	jobRunning   bool
	jobStartedAt media.Instant
	now          media.Instant // the time of the latest Poll

	stateDirty    bool
	obsoleteFiles []string
	loadRequest   *segment
	unreadable    []*segment
	hasReadRetry  bool
	compactable   []*segment

	retryStateAt      media.Instant // valid while stateError is set
	retryReadAt       media.Instant // valid while readError is set
	retryCompactionAt media.Instant

	stateError, readError, openError error
}

// Poll starts the disk work that is due. Call it after Append, Acknowledge, Bind, SetMetadata and
// CompleteJob, and at Deadline.
func (s *Spool) Poll(now media.Instant) {
	s.now = now
	if s.readError != nil && now >= s.retryReadAt {
		s.readError, s.unreadable, s.sendableStale, s.hasReadRetry = nil, nil, true, true
	}
	for !s.jobRunning && s.planJob() {
		s.jobRunning, s.jobStartedAt = true, now
		if s.config.StartJob != nil {
			s.config.StartJob(&s.job)
			return
		}
		s.job.Execute()
		s.CompleteJob(now, &s.job)
	}
}

// TakeReadRetry reports, once, that frames whose read had failed are in Sendable again.
func (s *Spool) TakeReadRetry() bool {
	hasRetry := s.hasReadRetry
	s.hasReadRetry = false
	return hasRetry
}

// Deadline returns when Poll next has work that no other call triggers.
func (s *Spool) Deadline() media.Instant {
	deadline := media.Never
	if s.jobRunning {
		return deadline
	}
	for i := range s.writers {
		w := &s.writers[i]
		if len(w.unsynced) > 0 {
			deadline = min(deadline, w.syncAt)
		}
		if w.err != nil && w.retryAt > s.now {
			deadline = min(deadline, w.retryAt)
		}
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
	for i := range s.writers {
		s.stateDirty = s.stateDirty || s.isUnwrittenNoteDue(&s.writers[i])
	}
	job.obsoleteFiles, s.obsoleteFiles = s.obsoleteFiles, nil
	var hasWrite, hasSync bool
	for i := range s.writers {
		if w := &s.writers[i]; w.err == nil || s.now >= w.retryAt {
			s.planWrite(w, &job.writes[i])
			hasSync = hasSync || job.writes[i].sync
			hasWrite = hasWrite || job.writes[i].name != ""
		}
	}
	if s.stateDirty && (s.stateError == nil || s.now >= s.retryStateAt) {
		for i := range s.writers {
			s.noteUnwrittenFrames(&s.writers[i])
		}
		job.state, s.stateDirty = s.state.encode(), false
	}
	if target := s.loadRequest; target != nil {
		job.load, s.loadRequest = segmentLoad{target, target.fileName(), target.log.run.ID, s.evictSegment(target)}, nil
		if write := s.findWrite(target); write.closedName != "" {
			job.load.name = write.closedName
		}
	}
	job.compaction = s.planCompaction()
	job.measuresSpace = job.state != nil || hasSync
	return job.state != nil || job.obsoleteFiles != nil || hasWrite || job.load.segment != nil || job.compaction.segment != nil
}

// findWrite returns what the job does to target, which is nothing unless target is active.
func (s *Spool) findWrite(target *segment) segmentWrite {
	if series := target.log.series; target == s.writers[series].active {
		return s.job.writes[series]
	}
	return segmentWrite{}
}

// CompleteJob applies the results of an executed job.
func (s *Spool) CompleteJob(now media.Instant, job *Job) {
	if job.state != nil {
		if s.stateError = job.stateError; s.stateError != nil {
			s.stateDirty, s.retryStateAt = true, now.Add(writeRetryInterval)
		}
	}
	// After a failed write, a load of the same segment may have used a name that it never got.
	isLoadValid := job.load.segment != nil && s.findWrite(job.load.segment).err == nil
	for i := range job.writes {
		if job.writes[i].name != "" {
			s.completeWrite(now, &s.writers[i], &job.writes[i])
		}
	}
	if job.compaction.segment != nil {
		s.completeCompaction(now, &job.compaction)
	}
	if job.measuresSpace && job.spaceError == nil {
		s.config.Budget.setAvailableBytes(job.space.AvailBytes)
	}
	if isLoadValid {
		s.completeLoad(now, job)
	}
	s.job, s.jobRunning = Job{disk: job.disk}, false
}

// flushSegments writes and syncs the frames that fit, and closes the active segments. Jobs must run inline.
func (s *Spool) flushSegments() (err error) {
	s.Poll(s.now)
	s.Poll(s.now.Add(SyncInterval))
	for i := range s.writers {
		err = errors.Join(err, s.job.disk.segments[i].close())
		if last := s.writers[i].active; last != nil {
			s.writers[i].active = nil
			s.removeIfReleased(last)
		}
	}
	return err
}

// Close writes and syncs the frames in memory, saves the state and closes the files. No job may be
// running. It fails if a pending frame could not be written.
func (s *Spool) Close() error {
	s.config.StartJob = nil
	s.stateDirty, s.retryStateAt = true, s.now
	for i := range s.writers {
		s.writers[i].retryAt = s.now
	}
	// Closing an acknowledged segment can make room for more frames.
	err := errors.Join(s.flushSegments(), s.flushSegments())
	// Only a state that is saved after the last write lists the right unwritten frames.
	for l := range s.state.allLogs {
		l.StoredCount = l.countStoredFrames()
	}
	s.stateDirty = true
	s.Poll(s.now)
	err = errors.Join(err, s.stateError)
	for i := range s.writers {
		if w := &s.writers[i]; len(w.queued) > 0 {
			err = errors.Join(err, fmt.Errorf("%d frames could not be written", len(w.queued)), w.err)
		}
	}
	if err := errors.Join(err, s.job.disk.directory.Sync(), s.job.disk.directory.Close()); err != nil {
		return fmt.Errorf("close spool %q: %w", s.config.Directory, err)
	}
	return nil
}

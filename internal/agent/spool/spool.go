package spool

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

const (
	// maxQueuedBytes limits the frames of one series that wait in memory for a full, failed or stalled disk.
	maxQueuedBytes = 8 << 20
	// maxRunFrames leaves half of an incarnation's counters to earlier runs.
	maxRunFrames = math.MaxInt32
)

// Cipher encrypts payloads under the current run's key. Jobs call Encrypt concurrently with the other
// methods.
type Cipher interface {
	// WrappedKey returns the run's key in a form that only the cluster can open.
	WrappedKey() []byte
	// Encrypt appends the ciphertext of a frame to buffer. Within a run, nonce names one frame.
	Encrypt(buffer []byte, nonce uint64, plaintext []byte) []byte
	// Decrypt returns the plaintext of a frame of the current run.
	Decrypt(ciphertext []byte) ([]byte, error)
}

// Config configures a Spool for one agent run.
type Config struct {
	FS        vfs.FS
	Directory string
	Budget    *Budget
	// Camera identifies the camera and its cluster. A spool with a backlog opens for no other.
	Camera string
	// StreamKeyID tells the camera's successive stream keys apart.
	StreamKeyID uint64
	// SourceDelay is the part of a frame's TimeUncertainty that no correction of the clock removes.
	SourceDelay time.Duration
	// NewID becomes the spool's ID if it has none.
	NewID  media.SpoolID
	Run    media.RunID
	Cipher Cipher
	// StartJob hands a job to another goroutine, which calls Execute. The caller then passes the job
	// to CompleteJob. Nil executes jobs inline.
	StartJob func(*Job)
}

// Record is a spooled frame. Its Sequence is not set.
type Record struct {
	media.Frame
	// Index is the number of frames of its series that the run captured before this one.
	Index uint32
}

// Status describes a spool's backlog and health.
type Status struct {
	// PendingFrames have no durable acknowledgement. They include WithheldFrames and RefusedFrames.
	PendingFrames  int
	WithheldFrames int
	RefusedFrames  int
	// UnreadableFrames are the other pending frames whose segments have been unreadable for a minute.
	UnreadableFrames int
	// PendingBytes estimates the size of PendingFrames.
	PendingBytes int64
	// LostFrames could be neither written nor sent, or were damaged on disk. They include those of earlier runs
	// that the cluster had not been told of when this run started.
	LostFrames int
	DiskBytes  int64
	LimitBytes int64
	// Full is true while new frames are kept only in memory for lack of space.
	Full bool
	// DiskError is the error of the latest write, if it failed, or of an unreadable segment.
	DiskError error
}

// Spool holds the unacknowledged frames of the current run and of earlier runs.
type Spool struct {
	config  Config
	state   state
	current *run // the last of state.Runs

	writers   [media.SeriesCount]writer
	diskBytes int64

	sendable      media.SequenceSet
	sendableStale bool
	withheld      []media.TimeRange
	cache         [media.SeriesCount][]loadedSegment // most recently loaded last

	schedule
	lostFrames int
}

// ID returns the spool's identity, which the cluster enrolls.
func (s *Spool) ID() media.SpoolID { return s.state.ID }

// Metadata returns what the agent remembers across runs.
func (s *Spool) Metadata() Metadata { return s.state.Metadata }

// SetMetadata replaces the metadata. The next job saves it.
func (s *Spool) SetMetadata(metadata Metadata) {
	s.state.Metadata, s.current.LastContact = metadata, metadata.LastContact
	s.stateDirty = true
}

// SetSourceDelay replaces Config.SourceDelay if delay is longer, since a correction applies to the whole run.
func (s *Spool) SetSourceDelay(delay time.Duration) {
	s.config.SourceDelay = max(s.config.SourceDelay, delay)
}

// GetScanError returns the error of a segment that Open could not read, and whose frames are thus not known.
func (s *Spool) GetScanError() error { return s.openError }

// Append adds a frame to the current run and returns its index. A frame with FlagEstimatedTime is
// dated again by CorrectTime. A frame of a series that is not backfilled is only numbered.
func (s *Spool) Append(frame media.Frame) (uint32, error) {
	w := &s.writers[frame.Track.Series()]
	index := w.log.FrameCount
	if index == maxRunFrames {
		return 0, fmt.Errorf("append to spool: the run has reached its limit of %d frames; restart the agent", maxRunFrames)
	}
	if w.log.FrameCount++; !w.log.series.IsBackfilled() {
		return index, nil
	}
	frame.Run = s.current.ID
	if index == 0 {
		w.log.StartTime = newSpooledTime(&frame)
		s.stateDirty = true
	}
	w.log.EndTime = newSpooledTime(&frame)
	w.log.pending.Add(newIndexRange(index, index+1))
	s.sendableStale = true
	w.queued = append(w.queued, Record{frame, index})
	w.queuedBytes += frame.EncodedSize()
	s.trimQueue(w)
	return index, nil
}

// IsJobRunning reports whether a job has been started and not completed.
func (s *Spool) IsJobRunning() bool { return s.jobRunning }

// HasQueueRoom reports whether a payload of size bytes fits beside the frames of series that wait for the disk.
func (s *Spool) HasQueueRoom(series media.Series, size int) bool {
	return s.writers[series].queuedBytes+media.FrameHeaderSize+size <= maxQueuedBytes
}

// Acknowledge releases the frames in sequences and calls visit for each one that was pending.
func (s *Spool) Acknowledge(sequences media.SequenceRange, visit func(media.RunID, uint32, media.Sequence)) {
	s.visitPending(sequences, func(l *frameLog, b binding, indexes media.SequenceRange) {
		for index := uint32(indexes.Start); index < uint32(indexes.End); index++ {
			visit(l.run.ID, index, b.toSequence(index))
		}
		s.releaseFrames(l, indexes)
		if l.run == s.current {
			s.writers[l.series].removeQueued(indexes)
		}
		if l == &s.current.Logs[media.SeriesEvent] {
			s.releaseGaps(indexes)
		}
	})
	s.pruneRuns()
}

// IsDurable reports whether a frame of the current run no longer depends on the process's memory, because it is
// synced or acknowledged.
func (s *Spool) IsDurable(series media.Series, index uint32) bool {
	w := &s.writers[series]
	_, isInMemory := w.findRecord(index)
	return (!isInMemory || !w.log.pending.Contains(media.Sequence(index))) && index >= w.droppedBelow
}

// MarkRefused takes frames that the owner will not store out of Sendable. They stay pending, and the next run offers them again.
func (s *Spool) MarkRefused(sequences media.SequenceRange) {
	s.visitPending(sequences, func(l *frameLog, _ binding, indexes media.SequenceRange) { l.refused.Add(indexes) })
	s.sendableStale = true
}

// visitPending calls visit for each range of pending frames in sequences, which are of one series.
func (s *Spool) visitPending(sequences media.SequenceRange, visit func(l *frameLog, b binding, indexes media.SequenceRange)) {
	for _, r := range s.state.Runs {
		l := &r.Logs[sequences.Start.Series()]
		for _, b := range l.Bindings {
			for _, indexes := range l.pending.Intersect(b.toIndexes(sequences)) {
				visit(l, b, indexes)
			}
		}
	}
}

// releaseFrames removes indexes from l's pending frames and deletes segments that hold no others.
func (s *Spool) releaseFrames(l *frameLog, indexes media.SequenceRange) {
	l.removePending(indexes)
	s.sendableStale = true
	for i := l.searchSegments(uint32(indexes.Start)); i < len(l.segments) && l.segments[i].first < uint32(indexes.End); {
		if !s.removeIfReleased(l.segments[i]) {
			i++
		}
	}
}

// removeIfReleased deletes a segment that is complete and has no pending frame. One that has some may be compacted.
func (s *Spool) removeIfReleased(target *segment) bool {
	l := target.log
	if target == s.writers[l.series].active || target.unscanned {
		return false
	}
	if pendingCount := l.pending.Intersect(target.indexes()).Count(); pendingCount > 0 {
		s.queueCompaction(target, uint32(pendingCount))
		return false
	}
	if i := slices.Index(l.segments, target); i >= 0 {
		l.segments = slices.Delete(l.segments, i, i+1)
		s.cache[l.series] = slices.DeleteFunc(s.cache[l.series], func(loaded loadedSegment) bool { return loaded.segment == target })
		s.compactable = slices.DeleteFunc(s.compactable, func(candidate *segment) bool { return candidate == target })
		s.obsoleteFiles = append(s.obsoleteFiles, target.fileName())
		s.diskBytes -= target.size
		// Without a segment, only the state shows when the log ended.
		s.stateDirty = s.stateDirty || i == len(l.segments)
	}
	return true
}

func (s *Spool) pruneRuns() {
	s.state.Runs = slices.DeleteFunc(s.state.Runs, func(r *run) bool { return r != s.current && r.isEmpty() })
}

// PendingFrames returns the number of frames that have no durable acknowledgement.
func (s *Spool) PendingFrames() int {
	count := 0
	for l := range s.state.allLogs {
		count += int(l.pending.Count())
	}
	return count
}

// Status returns the backlog and the health of the disk.
func (s *Spool) Status() Status {
	status := Status{
		PendingFrames:    s.PendingFrames(),
		LostFrames:       s.lostFrames,
		UnreadableFrames: s.countUnreadableFrames(),
		DiskBytes:        s.diskBytes,
		LimitBytes:       s.config.Budget.computeLimit(s),
	}
	for i := range s.writers {
		w := &s.writers[i]
		status.PendingBytes += int64(w.queuedBytes)
		status.Full = status.Full || s.isFull(w)
		status.DiskError = cmp.Or(status.DiskError, w.err)
	}
	status.DiskError = errors.Join(status.DiskError, s.stateError, s.readError, s.openError)
	for l := range s.state.allLogs {
		status.WithheldFrames += int(l.withheld.Count())
		status.RefusedFrames += int(l.refused.Count())
		status.PendingBytes += l.estimatePendingBytes(newIndexRange(0, l.FrameCount))
	}
	return status
}

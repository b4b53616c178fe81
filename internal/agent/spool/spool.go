package spool

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

const (
	// maxQueuedBytes limits the frames that wait in memory for a full, failed or stalled disk.
	maxQueuedBytes = 8 << 20
	// maxRunFrames leaves half of an incarnation's counters to earlier runs.
	maxRunFrames = math.MaxInt32
)

// Cipher encrypts payloads under the current run's key. Jobs call Seal concurrently with the other
// methods.
type Cipher interface {
	// SealedKey returns the run's key in a form that only the cluster can open.
	SealedKey() []byte
	// Seal appends the ciphertext of the frame with the given index to buffer.
	Seal(buffer []byte, index uint32, plaintext []byte) []byte
	// Open returns the plaintext of a frame of the current run.
	Open(ciphertext []byte) ([]byte, error)
}

// Config configures a Spool for one agent run.
type Config struct {
	FS        vfs.FS
	Directory string
	// Limit is the most bytes of segment files. Zero means nine tenths of the space that is
	// available to the spool when it opens.
	Limit int64
	// Camera identifies the camera and its cluster. A spool with a backlog opens for no other.
	Camera string
	// StreamKeyID tells the camera's successive stream keys apart.
	StreamKeyID uint64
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
	// Index is the number of frames that the run captured before this one.
	Index uint32
}

// Status describes a spool's backlog and health.
type Status struct {
	// PendingFrames have no durable acknowledgement. They include WithheldFrames.
	PendingFrames  int
	WithheldFrames int
	// PendingBytes estimates the size of PendingFrames.
	PendingBytes int64
	// DroppedFrames could be neither written nor sent by this run.
	DroppedFrames int
	// CorruptFrames were written, but failed their checksum or are missing.
	CorruptFrames int
	DiskBytes     int64
	LimitBytes    int64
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

	// A frame moves from queued to unsynced when its write starts, and leaves memory after fsync.
	queued      []Record
	queuedBytes int
	unsynced    []Record
	active      *segment // the segment being appended to, or nil
	activeName  string
	diskBytes   int64

	sendable      media.SequenceSet
	sendableStale bool
	withheld      []media.TimeRange
	cache         []loadedSegment // most recently loaded last

	schedule
	droppedFrames, corruptFrames int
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

// Append adds a frame to the current run and returns its index. A frame with FlagEstimatedTime is
// dated again by CorrectTime.
func (s *Spool) Append(frame media.Frame) (uint32, error) {
	index := s.current.frameCount
	if index == maxRunFrames {
		return 0, fmt.Errorf("append to spool: the run has reached its limit of %d frames; restart the agent", maxRunFrames)
	}
	frame.Run = s.current.ID
	if index == 0 {
		s.current.StartTime = newSpooledTime(&frame)
		s.stateDirty = true
	}
	s.current.frameCount++
	s.current.EndTime = newSpooledTime(&frame)
	s.current.pending.Add(newIndexRange(index, index+1))
	s.sendableStale = true
	s.queued = append(s.queued, Record{frame, index})
	s.queuedBytes += frame.EncodedSize()
	s.trimQueue()
	return index, nil
}

// Acknowledge releases the frames in sequences and calls visit for each one that was pending.
func (s *Spool) Acknowledge(sequences media.SequenceRange, visit func(media.RunID, uint32, media.Sequence)) {
	for _, r := range s.state.Runs {
		for _, b := range r.Bindings {
			for _, indexes := range r.pending.Intersect(b.toIndexes(sequences)) {
				for index := uint32(indexes.Start); index < uint32(indexes.End); index++ {
					visit(r.ID, index, b.toSequence(index))
				}
				s.releaseFrames(r, indexes)
			}
		}
	}
	s.trimQueue()
	s.pruneRuns()
}

// releaseFrames removes indexes from r's pending frames and deletes segments that hold no others.
func (s *Spool) releaseFrames(r *run, indexes media.SequenceRange) {
	r.pending.Remove(indexes)
	r.withheld.Remove(indexes)
	s.sendableStale = true
	for i := r.searchSegments(uint32(indexes.Start)); i < len(r.segments) && r.segments[i].first < uint32(indexes.End); {
		if !s.removeIfReleased(r.segments[i]) {
			i++
		}
	}
}

// removeIfReleased deletes a segment that is complete and has no pending frame.
func (s *Spool) removeIfReleased(target *segment) bool {
	r := target.run
	if target == s.active || target.unscanned || len(r.pending.Intersect(target.indexes())) > 0 {
		return false
	}
	if i := slices.Index(r.segments, target); i >= 0 {
		r.segments = slices.Delete(r.segments, i, i+1)
		s.cache = slices.DeleteFunc(s.cache, func(l loadedSegment) bool { return l.segment == target })
		s.obsoleteFiles = append(s.obsoleteFiles, target.fileName())
		s.diskBytes -= target.size
	}
	return true
}

func (s *Spool) pruneRuns() {
	s.state.Runs = slices.DeleteFunc(s.state.Runs, func(r *run) bool { return r != s.current && len(r.segments) == 0 })
}

// trimQueue removes leading frames that were acknowledged before their write began, and then the
// oldest frames while the queue is over its limit.
func (s *Spool) trimQueue() {
	count := 0
	for _, record := range s.queued {
		if s.current.pending.Contains(media.Sequence(record.Index)) {
			if s.queuedBytes <= maxQueuedBytes {
				break
			}
			s.droppedFrames++
			s.releaseFrames(s.current, newIndexRange(record.Index, record.Index+1))
		}
		s.queuedBytes -= record.EncodedSize()
		count++
	}
	s.queued = slices.Delete(s.queued, 0, count)
}

// PendingFrames returns the number of frames that have no durable acknowledgement.
func (s *Spool) PendingFrames() int {
	count := 0
	for _, r := range s.state.Runs {
		count += int(r.pending.Count())
	}
	return count
}

// Status returns the backlog and the health of the disk.
func (s *Spool) Status() Status {
	status := Status{
		PendingFrames: s.PendingFrames(),
		PendingBytes:  int64(s.queuedBytes),
		DroppedFrames: s.droppedFrames,
		CorruptFrames: s.corruptFrames,
		DiskBytes:     s.diskBytes,
		LimitBytes:    s.config.Limit,
		Full:          s.isFull(),
		DiskError:     errors.Join(s.writeError, s.stateError, s.readError, s.openError),
	}
	for _, r := range s.state.Runs {
		status.WithheldFrames += int(r.withheld.Count())
		status.PendingBytes += r.estimatePendingBytes()
	}
	return status
}

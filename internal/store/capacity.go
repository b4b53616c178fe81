package store

import (
	"math"
	"sync/atomic"
	"time"
)

// A disk that is slower than its input commits without a pause, and each commit is larger than the one before. The size and duration
// of a commit therefore measure the disk, and tell how far the input must fall. See journal/saturated-disks.md.
const (
	// A commit should take at most targetCommitShare of Config.StallTimeout. One that takes exceededCommitShare is about to stall.
	targetCommitShare, exceededCommitShare = 0.4, 0.6
	// exceededBufferShare is the use of Config.BufferBytes from which frames are about to be refused.
	exceededBufferShare = 0.85
	// These limit the correction for a commit that is smaller or larger than its target.
	minAdmissionFactor, maxAdmissionFactor = 0.5, 1.25
)

// Capacity is an estimate of what a store can write. It is zero before the first commit, and while no disk is writable.
type Capacity struct {
	// BytesPerSecond is the input at which the slowest disk would commit without a pause.
	BytesPerSecond float64
	// AdmittedBytesPerSecond is the input that brings the commits to their target size and duration.
	AdmittedBytesPerSecond float64
	// IsExceeded says that frames are about to be refused, or a commit to stall.
	IsExceeded bool
}

// commitSample describes a commit. duration is zero while it runs.
type commitSample struct {
	bytes     int64
	startedAt time.Time
	duration  time.Duration
}

// commitMeter has the running and the last finished commit of one disk. One goroutine at a time records them, and any reads them.
type commitMeter struct{ running, finished atomic.Pointer[commitSample] }

// startCommit returns the function that ends the commit, and returns its duration.
func (m *commitMeter) startCommit(bytes int64) func() time.Duration {
	startedAt := time.Now()
	m.running.Store(&commitSample{bytes: bytes, startedAt: startedAt})
	return func() time.Duration {
		duration := max(time.Since(startedAt), time.Microsecond)
		m.finished.Store(&commitSample{bytes, startedAt, duration})
		m.running.Store(nil)
		return duration
	}
}

// getLatestCommit returns the running commit as if it ended now, once it is longer and slower than the finished one.
func (m *commitMeter) getLatestCommit() (latest commitSample) {
	if finished := m.finished.Load(); finished != nil {
		latest = *finished
	}
	if running := m.running.Load(); running != nil {
		current := commitSample{running.bytes, running.startedAt, time.Since(running.startedAt)}
		if current.duration > latest.duration && (latest.duration == 0 || current.getRate() < latest.getRate()) {
			return current
		}
	}
	return latest
}

func (c commitSample) getRate() float64 { return float64(c.bytes) / c.duration.Seconds() }

// getRequestBytes returns the size of a disk's queue that starts a commit ahead of the interval.
func (s *Store) getRequestBytes() int64 { return s.config.BufferBytes / int64(3*len(s.disks)) }

// EstimateCapacity does not wait for any disk.
func (s *Store) EstimateCapacity() Capacity {
	var totalWeight float64
	for _, d := range s.disks {
		if d.isWritable() {
			totalWeight += d.getPlacementWeight()
		}
	}
	s.queueMutex.Lock()
	capacity := Capacity{math.Inf(1), math.Inf(1), float64(s.bufferedBytes) >= exceededBufferShare*float64(s.config.BufferBytes)}
	s.queueMutex.Unlock()
	for _, d := range s.disks {
		commit := d.commits.getLatestCommit()
		if !d.isWritable() || commit.duration == 0 {
			continue
		}
		rate, stallShare := commit.getRate()*totalWeight/d.getPlacementWeight(), float64(commit.duration)/float64(s.config.StallTimeout)
		factor := min(targetCommitShare/stallShare, float64(s.getRequestBytes())/float64(commit.bytes), maxAdmissionFactor)
		capacity.BytesPerSecond = min(capacity.BytesPerSecond, rate)
		capacity.AdmittedBytesPerSecond = min(capacity.AdmittedBytesPerSecond, rate*max(factor, minAdmissionFactor))
		// An idle disk keeps its last commit.
		isRecent := time.Since(commit.startedAt) < commit.duration+s.config.CommitInterval
		capacity.IsExceeded = capacity.IsExceeded || isRecent && stallShare >= exceededCommitShare
	}
	if math.IsInf(capacity.BytesPerSecond, 1) {
		return Capacity{}
	}
	return capacity
}

// getPlacementWeight counts whole GiB, because some file systems report a total size that varies slightly.
func (d *disk) getPlacementWeight() float64 { return float64(d.totalBytes.Load()>>30 + 1) }

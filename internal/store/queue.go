package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// queuedFrameOverhead is the memory that a queued frame takes beyond its payload.
	queuedFrameOverhead = 96
	// repairEpoch marks frames from AppendCopy. Real epochs start at 1.
	repairEpoch media.Epoch = 0
	// copyRetryInterval is how often AppendCopy tries again on a full buffer.
	copyRetryInterval = 10 * time.Millisecond
)

type queuedFrame struct {
	media.Frame
	epoch media.Epoch
}

type frameID struct {
	camera   media.CameraID
	sequence media.Sequence
}

// A batch is the frames of one group commit on one disk.
type batch struct {
	frames []queuedFrame
	bytes  int64
	// sortFrames sets sortedFrames and commits.
	sortedFrames []*queuedFrame
	commits      []Commit
	sorted       sync.Once
	finished     sync.Once
	done         chan struct{}
	// copiedBounds holds the bounds that were passed to AppendCopy.
	copiedBounds map[frameID]media.TimeRange
}

// Append queues frame for the next group commit, whose result goes to Config.OnCommit. It does not
// block, and keeps a reference to the payload. A frame that is already stored is not written again.
func (s *Store) Append(frame media.Frame, epoch media.Epoch) error {
	err := ErrBusy // An unreadable copy must not be acknowledged.
	if s.findUnreadableCopy(&frame) == nil {
		err = s.enqueueFrame(queuedFrame{frame, epoch}, media.TimeRange{}, s.config.BufferBytes)
	}
	if err != nil {
		s.metrics.refusedFrames.Inc()
	}
	return err
}

// GetAppendedBytes returns the size of all frames that Append has accepted.
func (s *Store) GetAppendedBytes() int64 {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return s.appendedBytes
}

// AppendCopy queues a frame that repair copies from another node. It waits while half of the buffer
// is in use, so that it never causes Append to fail. The frame is not reported to Config.OnCommit;
// it appears in the Inventory once it is durable. bounds is its Estimate.Bounds on the other node, or zero.
func (s *Store) AppendCopy(ctx context.Context, frame media.Frame, bounds media.TimeRange) (err error) {
	frames := []copiedFrame{{frame, bounds}}
	if d := s.findUnreadableCopy(&frame); d != nil {
		frames, err = d.replaceUnreadable(ctx, frames[0])
	}
	for i := 0; i < len(frames) && err == nil; i++ {
		err = s.enqueueCopy(ctx, frames[i])
	}
	return err
}

func (s *Store) enqueueCopy(ctx context.Context, frame copiedFrame) error {
	for {
		if err := s.enqueueFrame(queuedFrame{frame.Frame, repairEpoch}, frame.bounds, s.config.BufferBytes/2); !errors.Is(err, ErrBusy) {
			return err
		}
		if err := wait.Sleep(ctx, copyRetryInterval); err != nil {
			return errors.Join(ErrBusy, err)
		}
	}
}

func (s *Store) enqueueFrame(frame queuedFrame, bounds media.TimeRange, limitBytes int64) error {
	if len(frame.Payload) > media.MaxPayloadSize || frame.Sequence == math.MaxUint64 {
		return fmt.Errorf("append frame of camera %d: sequence %d or payload size %d is out of range", frame.Camera, frame.Sequence,
			len(frame.Payload))
	}
	size := int64(len(frame.Payload) + queuedFrameOverhead)
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	d := s.selectDisk(frame.Camera)
	switch {
	case d == nil && s.Health().Full || s.config.IsQuarantined():
		return ErrFull
	case d == nil || s.bufferedBytes > 0 && s.bufferedBytes+size > limitBytes:
		return ErrBusy
	}
	if d.queue == nil {
		d.queue = &batch{frames: make([]queuedFrame, 0, s.lastBatchLength+s.lastBatchLength/8), done: make(chan struct{})}
	}
	frame.RetainPayload()
	d.queue.frames = append(d.queue.frames, frame)
	if bounds != (media.TimeRange{}) {
		if d.queue.copiedBounds == nil {
			d.queue.copiedBounds = map[frameID]media.TimeRange{}
		}
		d.queue.copiedBounds[frameID{frame.Camera, frame.Sequence}] = bounds
	}
	d.queue.bytes += size
	s.bufferedBytes += size
	if frame.epoch != repairEpoch {
		s.appendedBytes += int64(frame.EncodedSize())
	}
	if d.queue.bytes >= s.getRequestBytes() {
		wait.Notify(d.commitRequests)
	}
	return nil
}

// selectDisk returns the writable disk for camera, or nil. Rendezvous hashing, weighted by capacity,
// keeps a camera on one disk across restarts, so that its frames there form few spans.
func (s *Store) selectDisk(camera media.CameraID) (selected *disk) {
	if len(s.disks) == 1 && s.disks[0].isWritable() {
		return s.disks[0]
	}
	bestScore := -1.0
	for i, d := range s.disks {
		if score := ScorePlacement(camera, uint64(i), d.getPlacementWeight()); score > bestScore && d.isWritable() {
			selected, bestScore = d, score
		}
	}
	return selected
}

// ScorePlacement returns the weighted rendezvous hash of camera on a candidate disk or node. Each
// candidate has the highest score for a share of the cameras that is proportional to its weight.
func ScorePlacement(camera media.CameraID, candidate uint64, weight float64) float64 {
	var generator rand.PCG
	generator.Seed(uint64(camera), uint64(camera)<<32|candidate)
	uniform := (float64(generator.Uint64()>>12) + 0.5) / (1 << 52)
	return -weight / math.Log(uniform)
}

// takeQueue removes the queued batch of d, if there is one, and with isWritten makes it the batch in
// flight.
func (s *Store) takeQueue(d *disk, isWritten bool) *batch {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	taken := d.queue
	if taken != nil {
		d.queue, s.lastBatchLength = nil, len(taken.frames)
		if isWritten {
			d.inFlight.Store(taken)
		}
	}
	return taken
}

// sortFrames orders the frames by camera and sequence, and computes commits.
func (b *batch) sortFrames() {
	b.sorted.Do(func() {
		b.sortedFrames = sortByCamera(b.frames)
		for _, frame := range b.sortedFrames {
			last := len(b.commits) - 1
			switch {
			case frame.epoch == repairEpoch:
			case last >= 0 && b.commits[last].Camera == frame.Camera && b.commits[last].Epoch == frame.epoch &&
				b.commits[last].Range.End >= frame.Sequence:
				b.commits[last].Range.End = frame.Sequence + 1
			default:
				b.commits = append(b.commits, Commit{frame.Camera, frame.epoch, frame.Sequence.ToRange()})
			}
		}
	})
}

// sortByCamera orders frames by camera and sequence. It first sorts integers, which is several times faster than
// comparing frames, and leaves little to do: the frames of one series are queued in order.
func sortByCamera(frames []queuedFrame) []*queuedFrame {
	keys := make([]uint64, len(frames))
	for i := range frames {
		keys[i] = uint64(frames[i].Camera)<<32 | uint64(i)
	}
	slices.Sort(keys)
	sorted, cameraStart := make([]*queuedFrame, len(frames)), 0
	for i, key := range keys {
		if sorted[i] = &frames[uint32(key)]; i+1 == len(keys) || keys[i+1]>>32 != key>>32 {
			slices.SortFunc(sorted[cameraStart:i+1], func(x, y *queuedFrame) int { return cmp.Compare(x.Sequence, y.Sequence) })
			cameraStart = i + 1
		}
	}
	return sorted
}

func compareFrames(a, b *media.Frame) int {
	if a.Camera != b.Camera {
		return cmp.Compare(a.Camera, b.Camera)
	}
	return cmp.Compare(a.Sequence, b.Sequence)
}

// finishBatch reports the result of b. Only the first call has an effect: a batch that was reported
// as stalled may still complete.
func (s *Store) finishBatch(b *batch, err error) {
	b.finished.Do(func() {
		b.sortFrames()
		s.queueMutex.Lock()
		s.bufferedBytes -= b.bytes
		s.queueMutex.Unlock()
		if len(b.commits) > 0 && s.config.OnCommit != nil {
			s.config.OnCommit(b.commits, err)
		}
		close(b.done)
	})
}

// WaitForCommits waits until every frame that was queued before the call is durable or has failed.
// It starts no commit.
func (s *Store) WaitForCommits(ctx context.Context) error {
	var pending []*batch
	s.queueMutex.Lock()
	for _, d := range s.disks {
		if newest := cmp.Or(d.queue, d.inFlight.Load()); newest != nil {
			pending = append(pending, newest)
		}
	}
	s.queueMutex.Unlock()
	for _, b := range pending {
		select {
		case <-b.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxSegmentExtents bounds the memory that lists the segment being written.
	maxSegmentExtents = 1 << 16
	// probeInterval is how often a disk without commits is tested.
	probeInterval = 5 * time.Second
	// commitsPerReopen is the number of commit intervals between attempts to reopen a failed disk. The
	// pause lets the other nodes see the failure and take over the cameras.
	commitsPerReopen = 10
)

// runWriter commits until ctx ends, and once more after that.
func (d *disk) runWriter(ctx context.Context) {
	timer := time.NewTimer(d.store.config.CommitInterval)
	defer timer.Stop()
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-timer.C:
			timer.Reset(computeCommitDelay(d.store.config.Now(), d.store.config.CommitInterval))
		case <-d.commitRequests:
			timer.Reset(d.store.config.CommitInterval)
		}
		endOperation := d.startOperation()
		d.commitQueue()
		d.probeIfIdle()
		endOperation()
	}
}

// computeCommitDelay returns the time from a commit at now to the next multiple of interval. A durable ack waits
// for the later of two nodes' commits, so it comes soonest if they coincide.
func computeCommitDelay(now media.Timestamp, interval time.Duration) time.Duration {
	// Cluster time is adjusted, so a timer may fire just before the multiple for which it was set.
	tolerance := interval / 50
	return interval + tolerance - (now.Sub(0)+tolerance)%interval
}

// commitQueue writes the queued frames, and reopens a failed disk that works again.
func (d *disk) commitQueue() {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if b := d.store.takeQueue(d, true); b != nil {
		// A request that is still pending was made for the frames of b.
		select {
		case <-d.commitRequests:
		default:
		}
		endCommit := d.commits.startCommit(b.bytes)
		b.sortFrames()
		err := d.writeBatch(b)
		d.store.metrics.commitSeconds.Observe(endCommit().Seconds())
		d.store.finishBatch(b, err)
		d.inFlight.Store(nil)
		// Only the writer releases, because it still reads a batch that was reported as stalled.
		for i := range b.frames {
			b.frames[i].ReleasePayload()
		}
	}
	if !d.isFailed.Load() {
		d.refreshUsage()
	} else if d.commitsSinceFailure++; d.commitsSinceFailure%commitsPerReopen == 0 && d.directory.probeWrite() == nil && d.open() == nil {
		d.logger.Info("data directory works again")
	}
}

func (d *disk) probeIfIdle() {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if d.isWritable() && time.Since(d.lastWrite) > probeInterval {
		d.recordWriteResult(d.directory.probeWrite())
	}
}

// selectNewFrames returns the frames of b that are not yet on the disk, each once.
func (d *disk) selectNewFrames(b *batch) []*media.Frame {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	frames := make([]*media.Frame, 0, len(b.frames))
	var stored SpanSet
	for i, queued := range b.sortedFrames {
		frame := &queued.Frame
		if i == 0 || frame.Camera != b.sortedFrames[i-1].Camera {
			stored = d.cameras[frame.Camera].spans
		} else if frame.Sequence == b.sortedFrames[i-1].Sequence {
			continue
		}
		if _, isStored := stored.Find(frame.Sequence); !isStored {
			frames = append(frames, frame)
		}
	}
	return frames
}

// writeBatch makes the frames of b durable and visible to readers. It requires commitMutex.
func (d *disk) writeBatch(b *batch) (err error) {
	if d.isFailed.Load() {
		return fmt.Errorf("data directory %q has failed", d.dataDirectory)
	}
	frames := d.selectNewFrames(b)
	if len(frames) == 0 {
		return nil
	}
	if d.active == nil {
		err = d.startSegment()
	}
	var extents []extent
	if err == nil {
		extents, err = d.writer.writeCommit(frames, func(e *extent) media.TimeRange {
			return cmp.Or(b.copiedBounds[frameID{e.camera, e.Sequences.End - 1}], d.computeBounds(e, d.store.config.Now()))
		})
	}
	if d.recordWriteResult(err); err != nil {
		// Linux reports a write-back error once, so a later sync of this file would prove nothing.
		d.closeActiveSegment()
		return err
	}
	d.store.metrics.writtenBytes.Add(float64(d.writer.size - d.active.size))
	d.mutex.Lock()
	d.active.addExtents(extents, d.writer.size)
	d.cameras.addExtents(extents)
	d.markExtentsChanged(extents)
	d.mutex.Unlock()
	config := &d.store.config
	if d.active.size >= config.SegmentBytes || d.active.extentCount >= maxSegmentExtents ||
		time.Since(d.active.createdAt) >= config.SegmentDuration {
		d.closeActiveSegment()
	}
	return nil
}

func (d *disk) startSegment() (err error) {
	d.active = &unindexedSegment{id: d.allocateSegmentID(), createdAt: time.Now()}
	// The segment is listed before its file exists, so that a concurrent load does not recover it.
	d.mutex.Lock()
	d.unindexed = append(d.unindexed, d.active)
	d.mutex.Unlock()
	// If the disk was unmounted, the index may have created the directory again on the mount point.
	if _, err = d.directory.fs.Stat(d.directory.joinPath(formatFile)); err == nil {
		d.writer, err = createSegment(d.directory, d.active.id, &d.staging)
	}
	return err
}

// closeActiveSegment ends the segment being written and has it indexed. It requires commitMutex.
func (d *disk) closeActiveSegment() {
	if d.writer != nil {
		_ = d.writer.file.Close() // every commit that was reported as durable has been synced
	}
	if d.active != nil {
		d.mutex.Lock()
		d.active.isClosed = true
		d.mutex.Unlock()
		wait.Notify(d.maintenanceRequests)
	}
	d.writer, d.active = nil, nil
}

// detectStall marks a disk whose commit or I/O exceeds the stall timeout, and fails the frames that wait for
// it, so that they are sent again and reach another disk or node.
func (d *disk) detectStall() {
	if !d.exceedsStallTimeout() {
		d.isStalled.Store(false)
		return
	}
	err := fmt.Errorf("an operation on %q exceeds the stall timeout of %v: %w", d.dataDirectory, d.store.config.StallTimeout, ErrBusy)
	if !d.isStalled.Swap(true) {
		d.logger.Error("data directory is stalled", "error", err)
	}
	for _, b := range []*batch{d.inFlight.Load(), d.store.takeQueue(d, false)} {
		if b != nil {
			d.store.finishBatch(b, err)
		}
	}
}

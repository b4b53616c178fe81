package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

// Priority selects the read slots that a request waits for.
type Priority uint8

// The priorities, highest first.
const (
	PriorityReplay Priority = iota
	PriorityExport
	// PriorityBackground is for repair, archiving, scrubbing and compaction.
	PriorityBackground
	priorityCount
)

// readSlotCounts limits the concurrent reads of each priority on one disk. A commit therefore queues
// behind at most seven reads, and a saturated disk divides its seeks in these proportions.
var readSlotCounts = [priorityCount]int64{4, 2, 1}

// scheduledFile is a file whose reads each take a read slot.
type scheduledFile struct {
	vfs.File
	ctx      context.Context
	disk     *disk
	priority Priority
}

// ReadAt may still write to buffer after it has returned errStalled.
func (f scheduledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	var count int
	err := f.disk.runUntilStalled(f.ctx, func(ctx context.Context) (err error) {
		slots := f.disk.readSlots[f.priority]
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
		f.disk.store.metrics.reads.Inc()
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	if errors.Is(err, errStalled) {
		return 0, err
	}
	return count, err
}

// Close does not wait for an abandoned read.
func (f scheduledFile) Close() error {
	if f.disk.exceedsStallTimeout() {
		go func() { _ = f.File.Close() }()
		return nil
	}
	return f.File.Close()
}

func (d *disk) openScheduled(ctx context.Context, path string, priority Priority) (scheduledFile, error) {
	var file vfs.File // The garbage collector closes it if the call is abandoned.
	if err := d.runUntilStalled(ctx, func(context.Context) (err error) {
		file, err = d.directory.fs.Open(path, vfs.RandomReadsOption)
		return err
	}); err != nil {
		return scheduledFile{}, err
	}
	return scheduledFile{file, ctx, d, min(priority, PriorityBackground)}, nil
}

// readSegment is readExtents on a segment of d. Extents that it cannot read leave the inventory.
func (d *disk) readSegment(ctx context.Context, id segmentID, extents []extent, priority Priority, limits readLimits, visit extentVisitor) error {
	file, err := d.openScheduled(ctx, d.directory.segmentPath(id), priority)
	if err != nil {
		d.reportReadFailure(id, extents, err)
		return err
	}
	defer file.Close()
	enableDirectIO(file)
	var visitErr error
	remaining := extents
	err = readExtents(file, extents, limits, func(e extent, frames []media.Frame, failure error) error {
		d.reportReadFailure(id, remaining[:1], failure)
		remaining, visitErr = remaining[1:], visit(e, frames, failure)
		return visitErr
	})
	if visitErr == nil {
		d.reportReadFailure(id, remaining, err)
	}
	return err
}

// ReadFrames calls visit for each frame of camera in sequences, in order, until visit returns an
// error. It stops with ErrNotStored or ErrCorrupt at the first frame that it cannot deliver. A payload
// is valid only during its call.
func (s *Store) ReadFrames(
	ctx context.Context, camera media.CameraID, sequences media.SequenceRange, priority Priority, visit func(media.Frame) error,
) error {
	limits := bulkReads
	if priority == PriorityReplay {
		limits = replayReads
	}
	var missingSegment segmentID
	for sequences.Len() > 0 {
		d, found, err := s.findRun(ctx, camera, sequences.Start, priority)
		if err != nil {
			return err
		}
		var visitErr error
		err = d.readSegment(ctx, found.segment, keepOverlapping(found.extents, sequences), priority, limits,
			newFrameVisitor(&sequences, func(frame media.Frame) error {
				visitErr = visit(frame)
				return visitErr
			}))
		if visitErr != nil {
			return visitErr
		}
		if errors.Is(err, ErrCorrupt) {
			// Repair may have replaced the extent while the run still listed it.
			other, replacement, findErr := s.findRun(ctx, camera, sequences.Start, priority)
			if findErr == nil && (other != d || replacement.segment != found.segment) {
				continue
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			// Compaction may have replaced the segment since the lookup.
			if found.segment != missingSegment {
				missingSegment = found.segment
				continue
			}
			d.requestRebuild(err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func keepOverlapping(extents []extent, sequences media.SequenceRange) []extent {
	return slices.DeleteFunc(extents, func(e extent) bool {
		return e.Sequences.End <= sequences.Start || e.Sequences.Start >= sequences.End
	})
}

// newFrameVisitor returns a visitor that calls visit for each frame in sequences, and advances sequences past it.
func newFrameVisitor(sequences *media.SequenceRange, visit func(media.Frame) error) extentVisitor {
	return func(_ extent, frames []media.Frame, corruption error) error {
		for _, frame := range frames {
			if sequences.Contains(frame.Sequence) {
				sequences.Start = frame.Sequence + 1
				if err := visit(frame); err != nil {
					return err
				}
			}
		}
		return corruption
	}
}

// findRun returns the run that contains a frame, and its disk. The caller owns the run's extents.
func (s *Store) findRun(ctx context.Context, camera media.CameraID, sequence media.Sequence, priority Priority) (*disk, run, error) {
	err := ErrNotStored
	for d := range s.listWorkingDisks() {
		found, diskErr := d.findRun(ctx, camera, sequence, priority)
		if diskErr == nil {
			return d, found, nil
		} else if !errors.Is(diskErr, ErrNotStored) {
			err = diskErr
		}
	}
	return nil, run{}, fmt.Errorf("find sequence %d of camera %d: %w", sequence, camera, err)
}

func (d *disk) findRun(ctx context.Context, camera media.CameraID, sequence media.Sequence, priority Priority) (run, error) {
	// A segment enters the index before it leaves d.unindexed, so this order of lookups finds it.
	found, isStored := d.findUnindexedRun(camera, sequence)
	if !isStored {
		return run{}, ErrNotStored
	} else if found.extents != nil {
		return found, nil
	}
	var damagedTable tableID
	for {
		var entry runEntry
		err := d.index.visitRuns(camera, sequence.ToRange(), func(visited runEntry) bool {
			entry = visited
			return false
		})
		if err != nil {
			return run{}, err
		} else if entry.extentCount == 0 {
			return run{}, ErrNotStored
		}
		extents, err := d.readRunExtents(ctx, entry, priority)
		if isFileFault(err) {
			// The table may have been replaced since the lookup.
			if entry.table != damagedTable {
				damagedTable = entry.table
				continue
			}
			d.requestRebuild(err)
		}
		return run{Span: entry.Span, camera: camera, segment: entry.table.segment, extents: extents}, err
	}
}

// findUnindexedRun reports whether a frame is on d, and returns its run if that is not indexed yet.
func (d *disk) findUnindexedRun(camera media.CameraID, sequence media.Sequence) (found run, isStored bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if _, isStored = d.cameras[camera].spans.Find(sequence); !isStored {
		return run{}, false
	}
	for _, segment := range d.unindexed {
		if !slices.ContainsFunc(segment.extents[camera], func(e extent) bool { return e.Sequences.Contains(sequence) }) {
			continue
		}
		extents := slices.Clone(segment.extents[camera])
		sortBySequence(extents)
		for candidate := range splitRuns(segment.id, extents) {
			if candidate.Sequences.Contains(sequence) {
				return candidate, true
			}
		}
	}
	return run{}, true
}

func (d *disk) readTableEntries(ctx context.Context, id tableID, firstIndex, count int, priority Priority) ([]extent, error) {
	file, err := d.openScheduled(ctx, d.directory.tablePath(id), priority)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := readExactly(file, tableHeaderSize+int64(firstIndex)*tableEntrySize, count*tableEntrySize)
	if err != nil {
		return nil, err
	}
	return parseTableEntries(data)
}

func (d *disk) readRunExtents(ctx context.Context, entry runEntry, priority Priority) ([]extent, error) {
	extents, err := d.readTableEntries(ctx, entry.table, entry.firstIndex, entry.extentCount, priority)
	if err == nil && (extents[0].Sequences.Start != entry.Sequences.Start || extents[len(extents)-1].Sequences.End != entry.Sequences.End) {
		err = fmt.Errorf("%q lacks the indexed sequences %v: %w", d.directory.tablePath(entry.table), entry.Sequences, ErrCorrupt)
	}
	return extents, err
}

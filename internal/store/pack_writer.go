package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

const (
	// maxPackExtents bounds the table of a pack whose capture times do not advance.
	maxPackExtents = 1 << 13
	// packBlockBytes is how much of one series a pack keeps contiguous, so that reading audio skips the video.
	packBlockBytes = 128 << 10
	// packReadBytes limits a read, with its alignment, for each pack that shares it.
	packReadBytes = 384 << 10
	// A spinning disk transfers packReadGap in the time of one seek.
	packReadGap = 1 << 20
)

// PackPlan selects frames of one camera on one disk for a Pack.
type PackPlan struct {
	Camera    media.CameraID
	Sequences media.SequenceSet
	// End is after every capture time.
	End  media.Timestamp
	disk *disk
	runs []runEntry
}

// CloseSegments makes all durable frames visible to PlanPacks.
func (s *Store) CloseSegments() {
	for d := range s.listWorkingDisks() {
		_ = d.closeAndIndex(func(*unindexedSegment) bool { return true }) // runMaintenance retries and reports an error
	}
}

// PlanPacks returns, for each disk that has frames of pending, a plan for the newest of each camera, in the order of
// cameras. The runs of a plan end within duration of each other. The plans are valid also after an error.
func (s *Store) PlanPacks(pending map[media.CameraID]media.SequenceSet, duration time.Duration) (plansByDisk [][]PackPlan, err error) {
	for d := range s.listWorkingDisks() {
		var plans []PackPlan
		for _, camera := range slices.Sorted(maps.Keys(pending)) {
			if plan, planErr := d.planPack(camera, pending[camera], duration); planErr != nil {
				err = planErr
			} else if len(plan.runs) > 0 {
				plans = append(plans, plan)
			}
		}
		if len(plans) > 0 {
			plansByDisk = append(plansByDisk, plans)
		}
	}
	return plansByDisk, err
}

func (d *disk) planPack(camera media.CameraID, pending media.SequenceSet, duration time.Duration) (PackPlan, error) {
	var runs []runEntry
	for _, sequences := range pending {
		if err := d.index.visitRuns(camera, sequences, func(entry runEntry) bool {
			runs = append(runs, entry)
			return true
		}); err != nil {
			return PackPlan{}, err
		}
	}
	slices.SortFunc(runs, func(a, b runEntry) int { return cmp.Compare(b.Time.End, a.Time.End) })
	plan, extentCount := PackPlan{Camera: camera, disk: d}, 0
	for _, entry := range runs {
		if plan.End = runs[0].Time.End; plan.End.Sub(entry.Time.End) > duration || extentCount >= maxPackExtents {
			break
		}
		plan.runs, extentCount = append(plan.runs, entry), extentCount+entry.extentCount
		for _, sequences := range pending.Intersect(entry.Sequences) {
			plan.Sequences.Add(sequences)
		}
	}
	return plan, nil
}

// PackWriter writes the Pack of one plan.
type PackWriter struct {
	PackPlan
	ID     uint64
	Output io.Writer
	// Summary describes what has been written.
	Summary PackSummary

	contents table
	// blocks has the extents of each series that await writing. Their offsets are relative to data.
	blocks [media.SeriesCount]struct {
		extents []extent
		data    []byte
	}
}

// mapPackBuffers allocates the blocks of writers and their read buffer outside the Go heap, where the collector would let
// twice their size in garbage accumulate.
func mapPackBuffers(writers []*PackWriter) (readBuffer []byte, unmapBuffers func(), _ error) {
	const blockCapacity = packBlockBytes + packBlockBytes/4
	memory, err := unix.Mmap(-1, 0, len(writers)*(packReadBytes+int(media.SeriesCount)*blockCapacity),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil, fmt.Errorf("allocate the buffers of %d packs: %w", len(writers), err)
	}
	readBuffer = memory
	for _, w := range writers {
		for series := range w.blocks {
			w.blocks[series].data, readBuffer = readBuffer[:0:blockCapacity], readBuffer[blockCapacity:]
		}
	}
	return readBuffer, func() {
		for _, w := range writers {
			clear(w.blocks[:])
		}
		_ = unix.Munmap(memory) // It fails only for an invalid range.
	}, nil
}

// WritePacks completes writers, whose plans are of one disk, in one pass over their segments. Commits are sorted by
// camera, so adjacent cameras share each read. It leaves out frames that are corrupt or were deleted since planning.
func WritePacks(ctx context.Context, writers []*PackWriter) (err error) {
	d, byCamera, entries := writers[0].disk, map[media.CameraID]*PackWriter{}, map[tableID][]int{}
	for _, w := range writers {
		byCamera[w.Camera] = w
		for _, entry := range w.runs {
			entries[entry.table] = append(entries[entry.table], entry.firstIndex, entry.firstIndex+entry.extentCount)
		}
	}
	buffer, unmapBuffers, err := mapPackBuffers(writers)
	if err != nil {
		return err
	}
	defer func() {
		if !errors.Is(err, errStalled) { // An abandoned read may still write to the buffer.
			unmapBuffers()
		}
	}()
	limits := readLimits{size: int64(len(buffer) - 2*blockSize), gap: packReadGap, buffer: buffer}
	d.packReaderCount.Add(1)
	defer d.packReaderCount.Add(-1)
	for _, id := range slices.SortedFunc(maps.Keys(entries), func(a, b tableID) int { return cmp.Compare(a.segment, b.segment) }) {
		first := slices.Min(entries[id])
		extents, err := d.readTableEntries(ctx, id, first, slices.Max(entries[id])-first, PriorityBackground)
		if err == nil {
			extents = slices.DeleteFunc(extents, func(e extent) bool {
				w := byCamera[e.camera]
				return w == nil || len(w.Sequences.Intersect(e.Sequences)) == 0 ||
					!slices.ContainsFunc(w.runs, func(entry runEntry) bool { return entry.table == id })
			})
			sortByOffset(extents)
			err = d.readSegment(ctx, id.segment, extents, PriorityBackground, limits, func(e extent, frames []media.Frame, _ error) error {
				return byCamera[e.camera].addExtent(frames)
			})
		}
		if errors.Is(err, ErrCorrupt) {
			d.requestRebuild(err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, w := range writers {
		if err := w.writeTable(); err != nil {
			return err
		}
	}
	return nil
}

// addExtent adds the planned frames of one stored extent, unless an earlier version of its table has supplied them.
func (w *PackWriter) addExtent(frames []media.Frame) error {
	frames = slices.DeleteFunc(frames, func(frame media.Frame) bool {
		_, isWritten := w.Summary.Spans.Find(frame.Sequence)
		return isWritten || !w.Sequences.Contains(frame.Sequence)
	})
	var extents []extent
	for i := range frames {
		extents = appendToExtents(extents, &frames[i])
	}
	for _, e := range extents {
		if e.timeSource == timeEstimated {
			e.bounds = cmp.Or(w.disk.listEstimates(e.camera).FindBounds(e.Sequences.End-1), w.disk.computeBounds(&e, w.disk.store.config.Now()))
		}
		series, members := e.Sequences.Start.Series(), frames[:e.Sequences.Len()]
		block := &w.blocks[series]
		e.offset, frames = int64(len(block.data)), frames[len(members):]
		for i := range members {
			block.data = members[i].Append(block.data)
		}
		block.data = binary.BigEndian.AppendUint32(block.data, crc32.Checksum(block.data[e.offset:], castagnoli))
		block.extents, w.Summary.Spans = append(block.extents, e), w.Summary.Spans.Add(e.Span)
		w.Summary.addDetails(&e, members)
		if series == media.SeriesMain || len(block.data) >= packBlockBytes {
			if err := w.writeBlock(series); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *PackWriter) writeBlock(series media.Series) error {
	block := &w.blocks[series]
	for _, e := range block.extents {
		e.offset += w.contents.offset
		w.contents.extents = append(w.contents.extents, e)
	}
	_, err := w.Output.Write(block.data)
	w.contents.offset += int64(len(block.data))
	block.extents, block.data = block.extents[:0], block.data[:0]
	return err
}

func (w *PackWriter) writeTable() error {
	for series := range media.Series(media.SeriesCount) {
		if err := w.writeBlock(series); err != nil {
			return err
		}
	}
	sortBySequence(w.contents.extents)
	w.contents.segment, w.contents.endOffset = segmentID(w.ID), w.contents.offset+int64(w.contents.encodedSize())
	data := appendFields(w.contents.encode(), uint64(w.contents.offset))
	_, err := w.Output.Write(append(append(data, packMagic...), packVersion))
	return err
}

package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

const (
	// maxSpaceAmplification is the ratio of allocated to valid bytes above which a segment is
	// compacted. It is reached by extents of a few blocks, whose first and last block cannot be freed.
	maxSpaceAmplification = 1.25
	// compactionCommitBytes bounds the memory of a compaction.
	compactionCommitBytes = 1 << 20
)

func sumExtentBytes(extents []extent) (total int64) {
	for i := range extents {
		total += extents[i].Bytes
	}
	return total
}

// hole is a range of a segment file that no valid extent touches.
type hole struct{ start, end int64 }

// findHoles returns the ranges between the extents of t that contain a whole block or one of deleted. Punching frees
// their whole blocks and zeroes the rest.
func findHoles(t table, deleted []extent) (holes []hole, allocatedBytes int64) {
	extents, deleted := slices.Clone(t.extents), slices.Clone(deleted)
	sortByOffset(extents)
	sortByOffset(deleted)
	allocatedBytes = t.endOffset
	var start int64
	for _, e := range append(extents, extent{offset: t.endOffset}) {
		freedBytes, hasDeleted := max(0, alignDown(e.offset)-alignUp(start)), false
		for ; len(deleted) > 0 && deleted[0].offset < e.offset; deleted = deleted[1:] {
			hasDeleted = true
		}
		if freedBytes > 0 || hasDeleted {
			holes = append(holes, hole{start, e.offset})
		}
		allocatedBytes, start = allocatedBytes-freedBytes, e.endOffset()
	}
	return holes, allocatedBytes
}

// reclaimSpace reduces a segment from the extents of previous to those of next, and returns the
// space to the file system: by removing the file if nothing remains, by punching holes if that frees
// nearly all, and otherwise by copying. It requires maintenanceMutex.
func (d *disk) reclaimSpace(ctx context.Context, previous, next table, deleted deletion) error {
	holes, allocatedBytes := findHoles(next, deleted.extents)
	// Punching comes first: it needs no free space, which the table, the index and a compaction do. After a crash the
	// old table still lists the expired extents, so the next pass repeats it.
	punchErr := d.punchHoles(ctx, next.segment, holes)
	if err := ctx.Err(); err != nil && (punchErr != nil || len(holes) == 0) {
		return err // The call was abandoned in a stall, and its policy may be outdated.
	}
	isSparse := float64(allocatedBytes) > maxSpaceAmplification*float64(sumExtentBytes(next.extents))
	if len(next.extents) > 0 && (punchErr != nil || isSparse) {
		compacted, err := d.copyExtents(ctx, next, func(frames []media.Frame, failure error) ([]media.Frame, error) { return frames, failure })
		if err == nil {
			defer d.setUnreadable(next.segment, next.extents, false)
			next = compacted
		} else if punchErr != nil && (ctx.Err() != nil || len(d.listUnreadableExtents()[next.segment]) == 0) {
			// An unreadable segment cannot be reduced. Its extents expire nevertheless, and the file with the last of them.
			return err
		}
	}
	return d.replaceTable(previous, next, deleted)
}

func (d *disk) punchHoles(ctx context.Context, id segmentID, holes []hole) error {
	file, err := d.directory.fs.OpenReadWrite(d.directory.segmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, h := range holes {
		if err := ctx.Err(); err != nil {
			return err
		}
		endOperation := d.startOperation()
		err := punchHole(file, h.start, h.end)
		if endOperation(); err != nil {
			return err
		}
	}
	return file.Sync()
}

// copyExtents writes frames of source to a new segment and returns its table. selectFrames receives the result of reading
// each extent.
func (d *disk) copyExtents(ctx context.Context, source table, selectFrames func([]media.Frame, error) ([]media.Frame, error)) (table, error) {
	sourceRecords := cameraRecords{}
	sourceRecords.addEstimates(source.extents)
	writer, err := createSegment(d.directory, d.allocateSegmentID(), &stagingBuffer{})
	if err != nil {
		return table{}, err
	}
	defer writer.file.Close()
	result := table{segment: writer.id}
	var pending []*media.Frame
	var pendingBytes int64
	commitPending := func() error {
		slices.SortFunc(pending, compareFrames)
		extents, err := writer.writeCommit(pending, func(e *extent) media.TimeRange {
			return append(d.listEstimates(e.camera), sourceRecords[e.camera].estimates...).FindBounds(e.Sequences.End - 1)
		})
		result.extents, result.endOffset = append(result.extents, extents...), writer.size
		pending, pendingBytes = nil, 0
		return err
	}
	sortByOffset(source.extents)
	err = d.readSegment(ctx, source.segment, source.extents, PriorityBackground, bulkReads,
		func(e extent, frames []media.Frame, corruption error) error {
			frames, corruption = selectFrames(frames, corruption)
			for i := range frames {
				frames[i].Payload = slices.Clone(frames[i].Payload)
				pending = append(pending, &frames[i])
			}
			if pendingBytes += e.Bytes; corruption == nil && pendingBytes >= compactionCommitBytes {
				return commitPending()
			}
			return corruption
		})
	if err == nil && len(pending) > 0 {
		err = commitPending()
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return table{}, errors.Join(err, d.directory.fs.Remove(d.directory.segmentPath(writer.id)))
	}
	return result, nil
}

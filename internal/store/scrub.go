package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// scrubPositionFile holds the ID of the next segment to verify, so that restarts do not keep the
// scrubber among the oldest segments.
const scrubPositionFile = "scrub-position"

// packScrubSlowdown divides the scrubber's rate while WritePacks, which also verifies what it reads, needs the disk.
const packScrubSlowdown = 4

// runScrubber verifies the indexed segments in turn, for ever.
func (d *disk) runScrubber(ctx context.Context) {
	for next := d.readScrubPosition(); wait.Sleep(ctx, d.store.config.ScrubPause) == nil; next = 0 {
		if d.isWorking() {
			// Only a commit closes a segment by age, and an idle disk has none.
			_ = d.closeAndIndex(func(active *unindexedSegment) bool { // runMaintenance retries and reports an error
				return time.Since(active.createdAt) >= d.store.config.SegmentDuration
			})
		}
		for d.isWorking() && ctx.Err() == nil {
			ids, err := d.index.listTables(next, 1)
			if err != nil || len(ids) == 0 {
				break
			}
			d.writeScrubPosition(ids[0].segment)
			if err := d.scrubSegment(ctx, ids[0].segment); err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) {
				d.logger.Warn("scrub segment", "error", err)
			}
			next = ids[0].segment + 1
		}
		if ctx.Err() == nil && next != 0 {
			d.writeScrubPosition(0)
		}
	}
}

func (d *disk) readScrubPosition() segmentID {
	file, err := d.directory.fs.Open(d.directory.joinPath(scrubPositionFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	data, err := readExactly(file, 0, 8)
	if err != nil {
		return 0
	}
	return segmentID(getField(data, 0))
}

// writeScrubPosition ignores errors, since a lost position only repeats work.
func (d *disk) writeScrubPosition(next segmentID) {
	_ = d.directory.replaceFile(d.directory.joinPath(scrubPositionFile), appendFields(nil, uint64(next)))
}

// scrubSegment verifies a segment's table file and, in file order, its extents.
func (d *disk) scrubSegment(ctx context.Context, id segmentID) error {
	d.maintenanceMutex.Lock()
	contents, err := d.readIndexedTable(id)
	d.maintenanceMutex.Unlock()
	if err != nil {
		return err
	}
	sortByOffset(contents.extents)
	var unthrottledBytes int64
	return d.readSegment(ctx, id, contents.extents, PriorityBackground, bulkReads, func(e extent, _ []media.Frame, _ error) error {
		d.store.metrics.scrubbedBytes.Add(float64(e.Bytes))
		if unthrottledBytes += e.Bytes; unthrottledBytes < maxReadSize {
			return nil
		}
		pause := time.Duration(unthrottledBytes) * time.Second / time.Duration(d.store.config.ScrubBytesPerSecond)
		unthrottledBytes = 0
		if d.packReaderCount.Load() > 0 {
			pause *= packScrubSlowdown
		}
		return wait.Sleep(ctx, pause)
	})
}

// reportCorruption has an extent removed from the inventory, after which repair replaces it. A report
// of an extent that retention deleted during the read has no effect.
func (d *disk) reportCorruption(id segmentID, e extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.corruptOffsets[id] == nil {
		d.corruptOffsets[id] = map[int64]bool{}
	}
	d.corruptOffsets[id][e.offset] = true
	wait.Notify(d.maintenanceRequests)
}

// removeCorruptExtents removes the reported extents from their tables. Their bytes stay in the
// segment file. After an error, the next read or scrub reports them again.
func (d *disk) removeCorruptExtents() error {
	d.mutex.Lock()
	reported := maps.Clone(d.corruptOffsets)
	clear(d.corruptOffsets)
	d.mutex.Unlock()
	if len(reported) == 0 {
		return nil
	}
	return d.removeExtents(reported)
}

// removeExtents removes the damaged extents at the given offsets of each segment.
func (d *disk) removeExtents(reported map[segmentID]map[int64]bool) error {
	if err := d.closeAndIndex(func(active *unindexedSegment) bool { return reported[active.id] != nil }); err != nil {
		return err
	}
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	for id, offsets := range reported {
		previous, err := d.readIndexedTable(id)
		if err != nil {
			return err
		}
		if next, corrupt := previous.partition(func(e *extent) bool { return offsets[e.offset] }); len(corrupt) > 0 {
			d.logger.Error("stored frames are corrupt", "segment", d.directory.segmentPath(id), "extent_count", len(corrupt),
				"first_camera", corrupt[0].camera, "first_time", corrupt[0].Time.Start)
			d.store.metrics.corruptExtents.Add(float64(len(corrupt)))
			if err := d.replaceTable(previous, next, deletion{extents: corrupt}); err != nil {
				return err
			}
		}
	}
	return nil
}

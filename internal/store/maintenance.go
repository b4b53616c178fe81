package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/wait"
)

// maintenanceInterval is how often failed maintenance is tried again and the index's state is checked.
const maintenanceInterval = time.Second

// runMaintenance indexes closed segments, removes corrupt extents and rebuilds an invalid index.
func (d *disk) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var previousErr error
	for {
		if !d.isFailed.Load() {
			err := errors.Join(d.updateIndex(), d.removeCorruptExtents(), d.saveUnreadable())
			if err != nil && previousErr == nil {
				d.logger.Error("update recording index", "error", err)
			}
			previousErr = err
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-d.maintenanceRequests:
		}
	}
}

func (d *disk) requestRebuild(cause error) {
	d.index.invalidate(cause)
	wait.Notify(d.maintenanceRequests)
}

// updateIndex rebuilds the index if it is invalid, and adds every closed segment to it.
func (d *disk) updateIndex() error {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	if d.isClosed { // A call that was abandoned during a stall can outlast Store.Close.
		return fs.ErrClosed
	}
	err := d.indexClosedSegments()
	if isOutOfSpace(err) && d.releaseReserveFile() {
		return d.indexClosedSegments()
	}
	return err
}

func (d *disk) indexClosedSegments() error {
	defer func() {
		// Closing stops Pebble from retrying a failed flush without pause until the next call.
		if d.index.reopenAfterLackOfSpace(); d.index.isInvalid() {
			d.needsLoad, d.needsRebuild = true, true
			d.index.close()
		}
	}()
	d.index.reopenAfterLackOfSpace()
	if isInvalid := d.index.isInvalid(); d.needsLoad || isInvalid {
		if err := d.load(isInvalid); err != nil {
			return err
		}
	}
	d.mutex.RLock()
	closed := slices.DeleteFunc(slices.Clone(d.unindexed), func(segment *unindexedSegment) bool { return !segment.isClosed })
	d.mutex.RUnlock()
	for _, segment := range closed {
		if err := d.indexSegment(segment); err != nil {
			return err
		}
		d.mutex.Lock()
		d.unindexed = slices.DeleteFunc(d.unindexed, func(other *unindexedSegment) bool { return other == segment })
		d.mutex.Unlock()
	}
	return nil
}

func (d *disk) indexSegment(segment *unindexedSegment) error {
	contents := table{segment: segment.id, endOffset: segment.size, extents: make([]extent, 0, segment.extentCount)}
	for _, camera := range slices.Sorted(maps.Keys(segment.extents)) {
		contents.extents = append(contents.extents, segment.extents[camera]...)
	}
	path := d.directory.segmentPath(segment.id)
	if _, err := d.directory.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		d.applyDeletion(segment.id, deletion{extents: contents.extents})
		return nil
	}
	if len(contents.extents) == 0 {
		d.removeTableFiles(segment.obsoleteTables, tableID{})
		return d.directory.fs.Remove(path)
	}
	if err := d.replaceTable(table{}, contents, deletion{}); err != nil {
		return err
	}
	d.removeTableFiles(segment.obsoleteTables, contents.id())
	return nil
}

// closeAndIndex indexes the segment being written too, if isSelected returns true for it.
func (d *disk) closeAndIndex(isSelected func(*unindexedSegment) bool) error {
	d.commitMutex.Lock()
	if d.active != nil && isSelected(d.active) {
		d.closeActiveSegment()
	}
	d.commitMutex.Unlock()
	return d.updateIndex()
}

// replaceTable makes next the durable successor of previous. Either may be empty, and they may
// describe different segments. Files are created before the index names them and removed after it has
// stopped naming them, so a crash leaves at worst an orphaned file. It requires maintenanceMutex.
func (d *disk) replaceTable(previous, next table, deleted deletion) error {
	if len(next.extents) > 0 {
		if err := d.directory.writeTableFile(next); err != nil {
			if isCompaction := len(previous.extents) > 0 && next.segment != previous.segment; isCompaction {
				err = errors.Join(err, d.directory.fs.Remove(d.directory.segmentPath(next.segment)))
			}
			return err
		}
	}
	// Frames leave the inventory before the index, so a query of the index has all that a later inventory lists.
	d.applyDeletion(previous.segment, deleted)
	if err := d.index.replaceTable(previous, next, deleted); err != nil {
		d.needsLoad = d.needsLoad || len(deleted.extents) > 0
		return err
	}
	if len(previous.extents) == 0 {
		return nil
	}
	if len(next.extents) == 0 || next.segment != previous.segment {
		if err := d.directory.fs.Remove(d.directory.segmentPath(previous.segment)); err != nil {
			return err
		}
	}
	return errors.Join(d.directory.fs.Remove(d.directory.tablePath(previous.id())), d.directory.syncPath(d.directory.path))
}

func (d *disk) applyDeletion(id segmentID, deleted deletion) {
	d.mutex.Lock()
	d.cameras.applyDeletion(deleted)
	d.markExtentsChanged(deleted.extents)
	d.mutex.Unlock()
	d.setUnreadable(id, deleted.extents, false)
}

// readIndexedTable returns the table of an indexed segment, or an empty one if the segment has been
// deleted. It requires maintenanceMutex.
func (d *disk) readIndexedTable(id segmentID) (table, error) {
	ids, err := d.index.listTables(id, 1)
	if err != nil || len(ids) == 0 || ids[0].segment != id {
		return table{}, err
	}
	contents, err := d.directory.readTableFile(ids[0])
	// The extents of a segment file that exists and cannot be opened must still expire.
	if _, statErr := d.directory.fs.Stat(d.directory.segmentPath(id)); err == nil && errors.Is(statErr, fs.ErrNotExist) {
		err = statErr
	}
	if isFileFault(err) {
		d.requestRebuild(err)
	}
	return contents, err
}

// partition returns a copy of t without the selected extents, and those extents.
func (t *table) partition(isSelected func(*extent) bool) (remaining table, selected []extent) {
	remaining = table{segment: t.segment, endOffset: t.endOffset}
	for i := range t.extents {
		if isSelected(&t.extents[i]) {
			selected = append(selected, t.extents[i])
		} else {
			remaining.extents = append(remaining.extents, t.extents[i])
		}
	}
	return remaining, selected
}

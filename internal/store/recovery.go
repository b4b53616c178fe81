package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
)

// open discards the disk's state in memory and reads it from the files. It requires commitMutex.
func (d *disk) open() (err error) {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	_ = d.closeFiles() // the files of a failed disk may not close cleanly
	d.mutex.Lock()
	d.unindexed = nil
	d.mutex.Unlock()
	err = d.checkMount()
	if d.isUnmounted.Store(errors.Is(err, errNotMounted)); err == nil {
		d.directoryLock, err = d.directory.initialize(d.store.config.ClusterID)
	}
	if err == nil {
		d.loadUnreadable()
		if err = d.load(d.index.openExisting() != nil); isOutOfSpace(err) && d.releaseReserveFile() {
			err = d.load(d.index.isInvalid())
		}
	}
	d.isFailed.Store(err != nil)
	if err != nil {
		return fmt.Errorf("open data directory %q: %w", d.dataDirectory, err)
	}
	d.consecutiveErrors = 0
	d.refreshUsage()
	return nil
}

// load brings the index and the camera records into agreement with the files. With an intact index
// it reads one record per camera and the commit tables of the unindexed segments. It requires
// maintenanceMutex.
func (d *disk) load(isIndexInvalid bool) error {
	d.needsLoad, d.needsRebuild = true, d.needsRebuild || isIndexInvalid
	files, err := d.directory.listFiles()
	if err != nil {
		return err
	}
	indexed, records, err := d.readIndex(files)
	if err != nil || d.needsRebuild {
		d.logger.Warn("rebuilding recording index", "cause", err, "segment_count", len(files.segments))
		d.store.metrics.indexRebuilds.Inc()
		if err := d.index.deleteDatabase(); err != nil {
			return err
		}
		indexed, records, d.needsRebuild = nil, cameraRecords{}, false
	}
	for _, id := range indexed {
		d.removeTableFiles(files.tables[id.segment], id)
		delete(files.segments, id.segment)
		delete(files.tables, id.segment)
	}
	d.mutex.Lock()
	if len(indexed) > 0 {
		d.lastSegment = max(d.lastSegment, indexed[len(indexed)-1].segment)
	}
	for id := range files.segments {
		d.lastSegment = max(d.lastSegment, id)
	}
	for _, segment := range d.unindexed {
		delete(files.segments, segment.id)
		delete(files.tables, segment.id)
	}
	records.addSegments(d.unindexed)
	d.mutex.Unlock()
	var unloadedCount int64
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(files.segments))) {
		if err := d.loadSegment(id, files.tables[id], records); errors.Is(err, errUnreadableSegment) {
			d.logger.Error("segment is kept and will be read again", "segment", d.directory.segmentPath(id), "error", err)
			unloadedCount++
		} else if err != nil {
			return fmt.Errorf("recover %q: %w", d.directory.segmentPath(id), err)
		}
		delete(files.tables, id)
	}
	for _, orphans := range files.tables {
		d.removeTableFiles(orphans, tableID{})
	}
	d.publishRecords(records, unloadedCount)
	d.index.markComplete()
	d.needsLoad = false
	return nil
}

// publishRecords replaces d.cameras. While segments are unloaded, the frames that records lack are unreadable.
func (d *disk) publishRecords(records cameraRecords, unloadedCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	records.addSegments(d.unindexed)
	unloaded := Inventory{}
	for camera, previous := range d.cameras {
		if record := records[camera]; unloadedCount > 0 {
			unloaded.addSpans(camera, d.unloadedSpans[camera].Add(previous.spans...).Remove(record.spans...))
			records[camera] = record
		}
	}
	d.markAllChanged()
	d.cameras, d.unloadedSpans = records, unloaded
	d.markAllChanged()
	d.unloadedSegmentCount.Store(unloadedCount)
}

// addSegments adds the extents of segments that c lacks. It requires disk.mutex.
func (c cameraRecords) addSegments(segments []*unindexedSegment) {
	for _, segment := range segments {
		for _, extents := range segment.extents {
			c.addExtents(slices.DeleteFunc(slices.Clone(extents), c.containsExtent))
		}
	}
}

func (c cameraRecords) containsExtent(e extent) bool {
	return len(SpanSet{e.Span}.Remove(c[e.camera].spans.Overlapping(e.Sequences)...)) == 0
}

// readIndex returns the index's tables and camera records, or an error if it must be rebuilt.
func (d *disk) readIndex(files listing) ([]tableID, cameraRecords, error) {
	indexed, listErr := listTables(d.index.viewPartial, 0, math.MaxInt)
	for _, id := range indexed {
		if !files.segments[id.segment] || !slices.Contains(files.tables[id.segment], id) {
			return nil, nil, fmt.Errorf("%q or its segment file is missing", d.directory.tablePath(id))
		}
	}
	records, err := d.index.loadCameras()
	return indexed, records, errors.Join(listErr, err)
}

var errUnreadableSegment = errors.New("content of the segment is unknown")

// loadSegment adds a segment that is not in the index to records, and to either the index or the
// unindexed segments. After errUnreadableSegment its files are unchanged.
func (d *disk) loadSegment(id segmentID, tables []tableID, records cameraRecords) error {
	contents, hasTable, tableErr := d.directory.readNewestTable(tables)
	if !hasTable {
		var err error
		// A segment that once had a table file may have holes where extents were deleted.
		if contents, err = d.recoverSegment(id, len(tables) > 0); err != nil {
			// One bad sector must not hide the rest. A second copy would bring back what has expired since the first.
			if tableErr == nil && len(contents.extents) > 0 && !d.salvagedSegments[id] {
				d.salvagedSegments[id] = d.copyMissingFrames(contents, records) == nil
			}
			return errors.Join(errUnreadableSegment, tableErr, err)
		}
	}
	if err := d.completeOverlappingExtents(contents, records); err != nil {
		return errors.Join(errUnreadableSegment, err)
	}
	extentCount := len(contents.extents)
	contents.extents = records.addDisjointExtents(contents.extents)
	if hasTable && len(contents.extents) == extentCount {
		sortBySequence(contents.extents)
		d.removeTableFiles(tables, contents.id())
		// On a full disk the newest segments stay in memory, as they were before the restart.
		if err := d.index.replaceTable(table{}, contents, deletion{}); !isOutOfSpace(err) || d.countUnindexed() >= maxUnindexedAtLoad {
			return err
		}
		tables = nil
	}
	d.addClosedSegment(contents, tables)
	return nil
}

// maxUnindexedAtLoad bounds the memory of a load that cannot write the index.
const maxUnindexedAtLoad = 16

func (d *disk) countUnindexed() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.unindexed)
}

func (d *disk) addClosedSegment(contents table, obsoleteTables []tableID) {
	segment := &unindexedSegment{id: contents.segment, isClosed: true, obsoleteTables: obsoleteTables}
	segment.addExtents(contents.extents, contents.endOffset)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unindexed = append(d.unindexed, segment)
}

// completeOverlappingExtents copies the other frames of the extents of which records have only some, since
// addDisjointExtents drops those extents whole. Repair writes such frames while their segment is unreadable.
func (d *disk) completeOverlappingExtents(contents table, records cameraRecords) error {
	overlapping, _ := contents.partition(func(e *extent) bool { return len(records[e.camera].spans.Overlapping(e.Sequences)) == 0 })
	if err := d.copyMissingFrames(overlapping, records); err != nil {
		return err
	}
	for _, e := range d.listUnreadableExtents()[contents.segment] {
		if len(records[e.camera].spans.Overlapping(e.Sequences)) > 0 && !records.containsExtent(e) {
			return fmt.Errorf("the extent at offset %d is unreadable", e.offset)
		}
	}
	d.setUnreadable(contents.segment, overlapping.extents, false)
	return nil
}

// copyMissingFrames writes the readable frames of source that records lack to a new segment, which it adds.
func (d *disk) copyMissingFrames(source table, records cameraRecords) error {
	if source.extents = slices.DeleteFunc(slices.Clone(source.extents), records.containsExtent); len(source.extents) == 0 {
		return nil
	}
	copied, err := d.copyExtents(context.Background(), source, func(frames []media.Frame, _ error) ([]media.Frame, error) {
		return slices.DeleteFunc(frames, func(frame media.Frame) bool {
			_, isStored := records[frame.Camera].spans.Find(frame.Sequence)
			return isStored
		}), nil
	})
	if err == nil {
		records.addExtents(copied.extents)
		d.addClosedSegment(copied, nil)
	}
	return err
}

// addDisjointExtents adds the extents that share no frame with c, and returns them. A disk lists each
// frame once. A frame is written twice only after a failed commit, a failed checksum or a compaction,
// and then the later copy is the valid one, so segments and extents are added newest first.
func (c cameraRecords) addDisjointExtents(extents []extent) []extent {
	sortByOffset(extents)
	slices.Reverse(extents)
	added := extents[:0]
	for _, e := range extents {
		if len(c[e.camera].spans.Overlapping(e.Sequences)) == 0 {
			added = append(added, e)
			c.addExtents(added[len(added)-1:])
		}
	}
	return added
}

// removeTableFiles removes the table files in ids, except current. A leftover file is harmless, and
// the next load removes it.
func (d *disk) removeTableFiles(ids []tableID, current tableID) {
	for _, id := range ids {
		if id == current {
			continue
		}
		if err := d.directory.fs.Remove(d.directory.tablePath(id)); err != nil {
			d.logger.Warn("remove obsolete table file", "error", err)
		}
	}
}

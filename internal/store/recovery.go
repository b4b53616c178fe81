package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// open discards the disk's state in memory and reads it from the files. It requires commitMutex.
func (d *disk) open() (err error) {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	_ = d.closeFiles() // the files of a failed disk may not close cleanly
	d.mutex.Lock()
	d.cameras, d.unindexed = cameraRecords{}, nil
	d.mutex.Unlock()
	if d.directoryLock, err = d.directory.initialize(d.store.config.ClusterID); err == nil {
		err = d.load(d.index.openExisting() != nil)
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
	d.needsLoad = true
	files, err := d.directory.listFiles()
	if err != nil {
		return err
	}
	indexed, records, err := d.readIndex(files)
	if err != nil || isIndexInvalid {
		d.logger.Warn("rebuilding recording index", "cause", err, "segment_count", len(files.segments))
		d.store.metrics.indexRebuilds.Inc()
		if err := d.index.deleteDatabase(); err != nil {
			return err
		}
		indexed, records = nil, cameraRecords{}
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
	}
	d.mutex.Unlock()
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(files.segments))) {
		if err := d.loadSegment(id, files.tables[id], records); err != nil {
			return fmt.Errorf("recover %q: %w", d.directory.segmentPath(id), err)
		}
		delete(files.tables, id)
	}
	for _, orphans := range files.tables {
		d.removeTableFiles(orphans, tableID{})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, segment := range d.unindexed {
		for _, extents := range segment.extents {
			records.addExtents(extents)
		}
	}
	d.cameras, d.needsLoad = records, false
	return nil
}

// readIndex returns the index's tables and camera records, or an error if it must be rebuilt.
func (d *disk) readIndex(files listing) ([]tableID, cameraRecords, error) {
	indexed, listErr := d.index.listTables(0, math.MaxInt)
	for _, id := range indexed {
		if !files.segments[id.segment] || !slices.Contains(files.tables[id.segment], id) {
			return nil, nil, fmt.Errorf("%q or its segment file is missing", d.directory.tablePath(id))
		}
	}
	records, err := d.index.loadCameras()
	return indexed, records, errors.Join(listErr, err)
}

// loadSegment adds a segment that is not in the index to records, and to either the index or the
// unindexed segments.
func (d *disk) loadSegment(id segmentID, tables []tableID, records cameraRecords) error {
	contents, hasTable, err := d.directory.readNewestTable(tables)
	if err == nil && !hasTable {
		// A segment that once had a table file may have holes where extents were deleted.
		contents, err = d.directory.recoverSegment(id, len(tables) > 0)
	}
	if err != nil {
		return err
	}
	extentCount := len(contents.extents)
	contents.extents = records.addDisjointExtents(contents.extents)
	if hasTable && len(contents.extents) == extentCount {
		sortBySequence(contents.extents)
		d.removeTableFiles(tables, contents.id())
		return d.index.replaceTable(table{}, contents, deletion{})
	}
	d.removeTableFiles(tables, tableID{})
	segment := &unindexedSegment{id: id, isClosed: true}
	segment.addExtents(contents.extents, contents.endOffset)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unindexed = append(d.unindexed, segment)
	return nil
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

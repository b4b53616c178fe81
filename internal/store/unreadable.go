package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// unreadableFile has the segment ID and the table entry of each unreadable extent.
	unreadableFile      = "unreadable"
	unreadableEntrySize = 8 + tableEntrySize
)

// unreadableExtent is an extent whose last read failed with an I/O error, which may be transient. It does not count as a
// copy, but stays in its table until it expires or the store has received all of its frames again.
type unreadableExtent struct {
	extent
	segment segmentID
	// replacements are the frames that were received again.
	replacements map[media.Sequence]copiedFrame
}

type copiedFrame struct {
	media.Frame
	bounds media.TimeRange
}

type extentID struct {
	segment segmentID
	offset  int64
}

// unreadableSet has the unreadable extents of each camera.
type unreadableSet map[media.CameraID]map[extentID]*unreadableExtent

func (s unreadableSet) listSpans(camera media.CameraID) (spans SpanSet) {
	for _, e := range s[camera] {
		spans = spans.Add(e.Span)
	}
	return spans
}

// setUnreadable adds extents of a segment to d.unreadable or removes them.
func (d *disk) setUnreadable(id segmentID, extents []extent, isUnreadable bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range extents {
		key := extentID{id, e.offset}
		if isListed := d.unreadable[e.camera][key] != nil; isListed == isUnreadable {
			continue
		}
		d.isUnreadableUnsaved.Store(true)
		d.changes.addCamera(e.camera)
		if !isUnreadable {
			if delete(d.unreadable[e.camera], key); len(d.unreadable[e.camera]) == 0 {
				delete(d.unreadable, e.camera)
			}
			continue
		}
		if d.unreadable[e.camera] == nil {
			d.unreadable[e.camera] = map[extentID]*unreadableExtent{}
		}
		d.unreadable[e.camera][key] = &unreadableExtent{e, id, map[media.Sequence]copiedFrame{}}
		d.store.metrics.corruptExtents.Inc()
	}
	d.hasUnreadableExtents.Store(len(d.unreadable) > 0)
}

// reportReadFailure takes extents out of the inventory, after which repair copies their frames, unless err says nothing
// about their file. A report of an extent that retention deleted during the read has no lasting effect.
func (d *disk) reportReadFailure(id segmentID, extents []extent, err error) {
	switch {
	case isIOError(err):
		d.setUnreadable(id, extents, true)
	case errors.Is(err, ErrCorrupt):
		for _, e := range extents {
			d.reportCorruption(id, e)
		}
	}
}

func (d *disk) listUnreadableExtents() map[segmentID][]extent {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	bySegment := map[segmentID][]extent{}
	for _, extents := range d.unreadable {
		for _, e := range extents {
			bySegment[e.segment] = append(bySegment[e.segment], e.extent)
		}
	}
	return bySegment
}

// saveUnreadable keeps a restart from counting unreadable extents as copies.
func (d *disk) saveUnreadable() error {
	if !d.isUnreadableUnsaved.Swap(false) {
		return nil
	}
	var data []byte
	for id, extents := range d.listUnreadableExtents() {
		for i := range extents {
			data = appendTableEntry(appendFields(data, uint64(id)), &extents[i])
		}
	}
	if len(data) > 0 {
		d.logger.Error("stored frames are unreadable and will be read again", "extent_count", len(data)/unreadableEntrySize)
	}
	err := d.directory.replaceFile(d.directory.joinPath(unreadableFile), data)
	if err != nil {
		d.isUnreadableUnsaved.Store(true)
	}
	return err
}

// loadUnreadable ignores errors, since the scrubber finds the extents again.
func (d *disk) loadUnreadable() {
	data, _ := d.directory.readFile(d.directory.joinPath(unreadableFile))
	for ; len(data) >= unreadableEntrySize; data = data[unreadableEntrySize:] {
		extents, _ := parseTableEntries(data[8:unreadableEntrySize])
		d.setUnreadable(segmentID(getField(data, 0)), extents, true)
	}
}

// runReadRetries does not wait for the scrubber, whose pass takes days.
func (d *disk) runReadRetries(ctx context.Context) {
	for wait.Sleep(ctx, d.store.config.ScrubPause) == nil {
		if d.isWorking() {
			d.retryReads(ctx)
		}
	}
}

// retryReads returns to the inventory what has become readable.
func (d *disk) retryReads(ctx context.Context) {
	if d.unloadedSegmentCount.Load() > 0 {
		d.maintenanceMutex.Lock()
		d.needsLoad = true
		d.maintenanceMutex.Unlock()
		_ = d.updateIndex() // runMaintenance retries and reports an error
	}
	for id, extents := range d.listUnreadableExtents() {
		sortByOffset(extents)
		// An extent that retention has deleted since its report reads as corrupt, or its file is missing.
		err := d.readSegment(ctx, id, extents, PriorityBackground, bulkReads, func(e extent, _ []media.Frame, failure error) error {
			if !isIOError(failure) {
				d.setUnreadable(id, []extent{e}, false)
			}
			return nil
		})
		if errors.Is(err, fs.ErrNotExist) {
			_ = d.scrubSegment(ctx, id) // It has the index rebuilt if that still lists the segment.
			d.setUnreadable(id, extents, false)
		}
	}
}

// collectReplacement reports whether frame belongs to an unreadable extent of d, and then keeps it. It returns the extent,
// and hands over the frames, once they are complete.
func (d *disk) collectReplacement(frame copiedFrame) (complete *unreadableExtent, isUnreadable bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	e := d.findUnreadable(&frame.Frame)
	if e == nil {
		return nil, false
	}
	frame.Frame, _, _ = media.ParseFrame(frame.Append(nil)) // The copy shares no pooled buffer.
	if e.replacements[frame.Sequence] = frame; uint64(len(e.replacements)) == e.Sequences.Len() {
		complete = new(*e)
		e.replacements = map[media.Sequence]copiedFrame{}
	}
	return complete, true
}

// findUnreadable returns the unreadable extent that has frame, or nil. It requires mutex.
func (d *disk) findUnreadable(frame *media.Frame) *unreadableExtent {
	for _, e := range d.unreadable[frame.Camera] {
		if e.Sequences.Contains(frame.Sequence) {
			return e
		}
	}
	return nil
}

// findUnreadableCopy returns a working disk on which frame is stored and unreadable, or nil.
func (s *Store) findUnreadableCopy(frame *media.Frame) *disk {
	for _, d := range s.disks {
		if d.hasUnreadableExtents.Load() && d.isWritable() {
			d.mutex.RLock()
			e := d.findUnreadable(frame)
			d.mutex.RUnlock()
			if e != nil {
				return d
			}
		}
	}
	return nil
}

// replaceUnreadable returns the frames to write in place of frame. A disk lists each frame once, so an unreadable extent
// must leave its table before its frames are written again, and it may do so only when all of them are here.
func (d *disk) replaceUnreadable(ctx context.Context, frame copiedFrame) ([]copiedFrame, error) {
	e, isUnreadable := d.collectReplacement(frame)
	if !isUnreadable {
		return []copiedFrame{frame}, nil
	} else if e == nil {
		return nil, nil
	}
	return slices.Collect(maps.Values(e.replacements)), d.runUntilStalled(ctx, func(context.Context) error {
		return d.removeExtents(map[segmentID]map[int64]bool{e.segment: {e.offset: true}})
	})
}

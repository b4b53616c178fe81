package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"example.com/fieldcam/internal/media"
)

// Expiry says which footage of one camera is to be deleted. The zero value deletes nothing.
type Expiry struct {
	// Before is the capture time before which footage has expired.
	Before media.Timestamp
	// Holds are kept nevertheless. To be decodable, each must start at a keyframe.
	Holds []media.TimeRange
	// Inherited are the capture times that the period of a former group still keeps.
	Inherited []media.TimeRange
	// Estimates are the frames whose capture times cannot be trusted.
	Estimates Estimates
}

// Covers reports whether all frames of span are to be deleted. Nothing else decides a deletion, or that
// frames need no second copy. Frames with estimated times must have expired at every time at which they
// can have been captured.
func (e Expiry) Covers(span Span) bool {
	return e.coversTimes(span.Time) && !slices.ContainsFunc(e.Estimates, func(estimate Estimate) bool {
		isShared := estimate.Sequences.Start < span.Sequences.End && span.Sequences.Start < estimate.Sequences.End
		return isShared && !e.coversTimes(estimate.Bounds)
	})
}

func (e Expiry) coversTimes(times media.TimeRange) bool {
	return e.Before != 0 && times.End <= e.Before &&
		!slices.ContainsFunc(e.Holds, times.Overlaps) && !slices.ContainsFunc(e.Inherited, times.Overlaps)
}

// MayCoverPart reports whether span can contain a whole extent that is to be deleted. It is false
// for what remains of a hold, so held footage costs nothing in later passes.
func (e Expiry) MayCoverPart(span Span) bool {
	keepsSpan := func(estimate Estimate) bool {
		return joinSequences(estimate.Sequences, span.Sequences) == estimate.Sequences && !e.coversTimes(estimate.Bounds)
	}
	if e.Before == 0 || slices.ContainsFunc(e.Estimates, keepsSpan) {
		return false
	}
	times, kept := span.Time, slices.Concat(e.Holds, e.Inherited)
	for times.Start < min(times.End, e.Before) {
		// An extent that overlaps a hold is kept whole.
		index := slices.IndexFunc(kept, func(hold media.TimeRange) bool {
			return hold.Start <= times.Start.Add(maxExtentDuration) && times.Start.Add(-maxExtentDuration) < hold.End
		})
		if index < 0 {
			return true
		}
		times.Start = min(kept[index].End, times.End).Add(maxExtentDuration)
	}
	return false
}

// Policy returns the Expiry of each camera. It may block.
type Policy func(media.CameraID) Expiry

// DeleteExpired deletes expired footage and frees its space. It calls loadPolicy, concurrently, before
// every deletion, so that a hold placed during a long pass takes effect. Footage is deleted once its
// run, or Config.SegmentDuration of it, has expired. The cost of a pass does not depend on the footage that is kept.
func (s *Store) DeleteExpired(ctx context.Context, loadPolicy func(context.Context) (Policy, error)) error {
	return s.visitWorkingDisks(ctx, func(diskCtx context.Context, d *disk) error {
		// The caller may use a policy after the pass, when diskCtx has ended.
		return d.deleteExpired(diskCtx, func(context.Context) (Policy, error) { return loadPolicy(ctx) })
	})
}

// visitWorkingDisks calls visit concurrently, and abandons the call of a disk that stalls.
func (s *Store) visitWorkingDisks(ctx context.Context, visit func(context.Context, *disk) error) error {
	errs := make([]error, len(s.disks))
	var group sync.WaitGroup
	for i, d := range s.disks {
		if d.isWorking() {
			group.Go(func() {
				errs[i] = d.runUntilStalled(ctx, func(ctx context.Context) error { return visit(ctx, d) })
			})
		}
	}
	group.Wait()
	return errors.Join(errs...)
}

func (d *disk) deleteExpired(ctx context.Context, loadPolicy func(context.Context) (Policy, error)) error {
	d.expiryMutex.Lock()
	defer d.expiryMutex.Unlock()
	policy, err := loadPolicy(ctx)
	if err != nil {
		return err
	}
	inventory, expiries := Inventory{}, map[media.CameraID]Expiry{}
	d.addToInventory(inventory)
	for camera := range inventory {
		expiries[camera] = d.computeExpiry(policy, camera)
	}
	// A failure to index, as on a full disk, must not prevent the deletions that would cure it.
	errs := d.closeAndIndex(func(active *unindexedSegment) bool {
		for camera, extents := range active.extents {
			expiry := expiries[camera]
			if slices.ContainsFunc(extents, func(e extent) bool { return expiry.Covers(e.Span) }) {
				return true
			}
		}
		return false
	})
	segments, err := d.findExpiredSegments(inventory, expiries)
	errs = errors.Join(errs, err)
	for _, id := range segments {
		if policy, err = loadPolicy(ctx); err != nil {
			return err
		}
		errs = errors.Join(errs, d.expireSegment(ctx, id, policy))
	}
	return errs
}

// computeExpiry returns the Expiry of camera under policy, with the estimates of d.
func (d *disk) computeExpiry(policy Policy, camera media.CameraID) Expiry {
	expiry := policy(camera)
	expiry.Estimates = append(d.listEstimates(camera), expiry.Estimates...)
	return expiry
}

// findExpiredSegments returns the segments that have an expired run, oldest first.
func (d *disk) findExpiredSegments(inventory Inventory, expiries map[media.CameraID]Expiry) ([]segmentID, error) {
	segments := map[segmentID]bool{}
	for camera, spans := range inventory {
		expiry := expiries[camera]
		for _, span := range spans {
			if !expiry.MayCoverPart(span) {
				continue
			}
			err := d.index.visitRuns(camera, span.Sequences, func(entry runEntry) bool {
				// A run of backfill can be much longer than its segment lasted.
				dueAt := min(entry.Time.End, entry.Time.Start.Add(d.store.config.SegmentDuration))
				if dueAt <= expiry.Before && expiry.MayCoverPart(entry.Span) {
					segments[entry.table.segment] = true
				}
				return entry.Time.Start < expiry.Before
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return slices.Sorted(maps.Keys(segments)), nil
}

func (d *disk) expireSegment(ctx context.Context, id segmentID, policy Policy) error {
	expiries := map[media.CameraID]Expiry{}
	return d.deleteExtents(ctx, id, true, func(e *extent) bool {
		if _, isKnown := expiries[e.camera]; !isKnown {
			expiries[e.camera] = d.computeExpiry(policy, e.camera)
		}
		return expiries[e.camera].Covers(e.Span)
	})
}

// deleteExtents deletes the selected extents of a segment, which have expired or else are evicted.
func (d *disk) deleteExtents(ctx context.Context, id segmentID, isExpired bool, isSelected func(*extent) bool) error {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	previous, err := d.readIndexedTable(id)
	if err == nil {
		err = d.resolveTimeSources(previous)
	}
	if err != nil {
		return err
	}
	next, selected := previous.partition(isSelected)
	if len(selected) == 0 {
		return nil
	}
	if err := d.reclaimSpace(ctx, previous, next, deletion{selected, isExpired}); err != nil || !isExpired {
		if isOutOfSpace(err) {
			d.releaseReserveFile()
		}
		return err
	}
	d.store.metrics.expiredBytes.Add(float64(sumExtentBytes(selected)))
	return nil
}

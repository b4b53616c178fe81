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
}

// Covers reports whether all footage within times is to be deleted.
func (e Expiry) Covers(times media.TimeRange) bool {
	return e.Before != 0 && times.End <= e.Before && !slices.ContainsFunc(e.Holds, times.Overlaps)
}

// mayCoverPart reports whether times can contain a whole extent that is to be deleted. It is false
// for what remains of a hold, so held footage costs nothing in later passes.
func (e Expiry) mayCoverPart(times media.TimeRange) bool {
	if e.Before == 0 {
		return false
	}
	for times.Start < min(times.End, e.Before) {
		// An extent that overlaps a hold is kept whole.
		index := slices.IndexFunc(e.Holds, func(hold media.TimeRange) bool {
			return hold.Start <= times.Start.Add(maxExtentDuration) && times.Start.Add(-maxExtentDuration) < hold.End
		})
		if index < 0 {
			return true
		}
		times.Start = min(e.Holds[index].End, times.End).Add(maxExtentDuration)
	}
	return false
}

// Policy returns the Expiry of each camera. It may block.
type Policy func(media.CameraID) Expiry

// DeleteExpired deletes expired footage and frees its space. It calls loadPolicy, concurrently, before
// every deletion, so that a hold placed during a long pass takes effect. Footage is deleted once all
// of its run has expired. The cost of a pass does not depend on the footage that is kept.
func (s *Store) DeleteExpired(ctx context.Context, loadPolicy func(context.Context) (Policy, error)) error {
	errs := make([]error, len(s.disks))
	var group sync.WaitGroup
	for i, d := range s.disks {
		if d.isWorking() {
			group.Go(func() { errs[i] = d.deleteExpired(ctx, loadPolicy) })
		}
	}
	group.Wait()
	return errors.Join(errs...)
}

func (d *disk) deleteExpired(ctx context.Context, loadPolicy func(context.Context) (Policy, error)) error {
	policy, err := loadPolicy(ctx)
	if err != nil {
		return err
	}
	inventory, expiries := Inventory{}, map[media.CameraID]Expiry{}
	d.addToInventory(inventory)
	for camera := range inventory {
		expiries[camera] = policy(camera)
	}
	// A failure to index, as on a full disk, must not prevent the deletions that would cure it.
	errs := d.sealAndIndex(func(active *unindexedSegment) bool {
		for camera, extents := range active.extents {
			expiry := expiries[camera]
			if slices.ContainsFunc(extents, func(e extent) bool { return expiry.Covers(e.Time) }) {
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

// findExpiredSegments returns the segments that have an expired run, oldest first.
func (d *disk) findExpiredSegments(inventory Inventory, expiries map[media.CameraID]Expiry) ([]segmentID, error) {
	segments := map[segmentID]bool{}
	for camera, spans := range inventory {
		expiry := expiries[camera]
		for _, span := range spans {
			if !expiry.mayCoverPart(span.Time) {
				continue
			}
			err := d.index.visitRuns(camera, span.Sequences, func(entry runEntry) bool {
				if entry.Time.End <= expiry.Before && expiry.mayCoverPart(entry.Time) {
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
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	previous, err := d.readIndexedTable(id)
	if err != nil {
		return err
	}
	expiries := map[media.CameraID]Expiry{}
	next, expired := previous.partition(func(e *extent) bool {
		if _, isKnown := expiries[e.camera]; !isKnown {
			expiries[e.camera] = policy(e.camera)
		}
		return expiries[e.camera].Covers(e.Time)
	})
	if len(expired) == 0 {
		return nil
	}
	if err := d.reclaimSpace(ctx, previous, next, deletion{extents: expired, isExpired: true}); err != nil {
		return err
	}
	d.store.metrics.expiredBytes.Add(float64(sumExtentBytes(expired)))
	return nil
}

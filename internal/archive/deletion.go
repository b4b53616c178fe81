package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const tombstonesPerManifest = 2048

var errNothingExpired = errors.New("no object has expired")

// PolicyLoader returns the present policy, and conditions that hold for as long as no hold or rule changes.
type PolicyLoader func(context.Context) (store.Policy, []control.Op, error)

// DeleteExpired deletes the objects of which every frame has expired: it commits their tombstones on the conditions of
// the policy, stores that manifest, and only then deletes. Compare finishes what a crash interrupts.
func (a *Archive) DeleteExpired(ctx context.Context, loadPolicy PolicyLoader) (purgeErr error) {
	var cameras []media.CameraID
	if err := a.index.viewComplete(func(v *view) { cameras = slices.Sorted(maps.Keys(v.listCameras())) }); err != nil {
		return err
	}
	for len(cameras) > 0 {
		row, err := a.syncLog(ctx, false)
		if err != nil {
			return err
		}
		policy, _, err := loadPolicy(ctx)
		var expired []*Object
		for err == nil && len(cameras) > 0 && len(expired) < tombstonesPerManifest {
			if expired, err = a.appendExpired(expired, row.Value, cameras[0], policy(cameras[0])); len(expired) < tombstonesPerManifest {
				cameras = cameras[1:]
			}
		}
		if err == nil && len(expired) > 0 {
			err = a.deleteObjects(ctx, expired, loadPolicy)
		}
		if purgeErr = a.purgeManifests(ctx); err != nil && !errors.Is(err, errNothingExpired) {
			return err
		}
	}
	return purgeErr
}

// appendExpired appends expired objects of camera until there are tombstonesPerManifest. It skips those that end within
// a range that is kept, so held footage costs nothing.
func (a *Archive) appendExpired(expired []*Object, h head, camera media.CameraID, expiry store.Expiry) ([]*Object, error) {
	if expiry.Before == 0 {
		return expired, nil
	}
	kept := append(slices.Concat(expiry.Holds, expiry.Inherited), media.TimeRange{Start: expiry.Before, End: allTimes.End})
	slices.SortFunc(kept, func(a, b media.TimeRange) int { return cmp.Compare(a.Start, b.Start) })
	err := a.index.viewComplete(func(v *view) {
		start := allTimes.Start
		for _, times := range kept {
			for object := range v.scanRemaining(camera, media.TimeRange{Start: start, End: times.Start + 1}) {
				if len(expired) == tombstonesPerManifest {
					return
				} else if h.mayDelete(object, expiry) {
					expired = append(expired, object)
				}
			}
			start = max(start, times.End)
		}
	})
	return expired, err
}

func (h *head) mayDelete(object *Object, expiry store.Expiry) bool {
	return h.ownsObject(object.ID) && object.isExpired(expiry)
}

// deleteObjects deletes those of candidates that are still expired when their tombstones are committed.
func (a *Archive) deleteObjects(ctx context.Context, candidates []*Object, loadPolicy PolicyLoader) error {
	var m manifest
	if err := a.appendManifest(ctx, &m, func(h *head) ([]control.Op, error) {
		policy, conditions, err := loadPolicy(ctx)
		if err != nil {
			return nil, err
		}
		m.Tombstones = nil
		for _, object := range candidates {
			if h.mayDelete(object, policy(object.ID.Camera)) {
				m.Tombstones = append(m.Tombstones, object.ID)
				h.addUnpurged(object.Manifests)
			}
		}
		if len(m.Tombstones) == 0 {
			return nil, errNothingExpired
		}
		return conditions, nil
	}); err != nil {
		return err
	}
	return runConcurrently(ctx, len(m.Tombstones), func(ctx context.Context, i int) error {
		return a.config.Bucket.Delete(ctx, a.formatObjectKey(m.Tombstones[i]))
	})
}

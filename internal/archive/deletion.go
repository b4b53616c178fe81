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

// DeleteExpired deletes the objects of which every frame had expired Config.DeletionDelay ago, and still has: it
// commits their tombstones on the conditions of
// the policy, stores that manifest, and only then deletes. The next call, on any node, finishes what has failed.
func (a *Archive) DeleteExpired(ctx context.Context, loadPolicy PolicyLoader) (cleanupErr error) {
	var cameras []media.CameraID
	if err := a.index.viewComplete(func(v *view) { cameras = slices.Collect(maps.Keys(v.listCameras())) }); err != nil {
		return err
	}
	orphans := a.orphans.listByCamera()
	cameras = slices.AppendSeq(cameras, maps.Keys(orphans))
	slices.Sort(cameras)
	cameras = slices.Compact(cameras)
	loadPolicy, err := a.announceDeletions(ctx, cameras, loadPolicy)
	if err != nil {
		return err
	}
	for len(cameras) > 0 {
		row, syncErr := a.syncLog(ctx, false)
		if syncErr != nil && !errors.Is(syncErr, errManifestRefused) {
			return syncErr
		}
		policy, _, err := loadPolicy(ctx)
		var expired []*Object
		for err == nil && len(cameras) > 0 && len(expired) < tombstonesPerManifest {
			camera := cameras[0]
			if expired, err = a.appendExpired(expired, row.Value, camera, orphans[camera], policy(camera)); len(expired) < tombstonesPerManifest {
				cameras = cameras[1:]
			}
		}
		if syncErr != nil {
			return errors.Join(syncErr, err, a.deleteBeforeManifest(ctx, row, expired, loadPolicy))
		}
		if err == nil && len(expired)+len(row.Value.PendingTombstones) > 0 {
			err = a.appendTombstones(ctx, expired, loadPolicy)
		}
		if cleanupErr = cmp.Or(a.deleteTombstoned(ctx), a.purgeManifests(ctx)); err != nil && !errors.Is(err, errNothingExpired) {
			return err
		}
	}
	return cleanupErr
}

// HasUnfinishedDeletions reports whether DeleteExpired has work even if nothing can expire.
func (a *Archive) HasUnfinishedDeletions() bool {
	h := a.getCachedHead().Value
	return len(h.Undeleted)+len(h.PendingTombstones)+len(a.listUnpurged(h)) > 0
}

// appendExpired appends expired objects of camera until there are tombstonesPerManifest. It skips those that end within
// a range that is kept, so held footage costs nothing.
func (a *Archive) appendExpired(expired []*Object, h head, camera media.CameraID, orphans []*Object, expiry store.Expiry) ([]*Object, error) {
	if expiry.Before == 0 {
		return expired, nil
	}
	kept := append(slices.Concat(expiry.Holds, expiry.Inherited), media.TimeRange{Start: expiry.Before, End: allTimes.End})
	slices.SortFunc(kept, func(a, b media.TimeRange) int { return cmp.Compare(a.Start, b.Start) })
	err := a.index.viewComplete(func(v *view) {
		for _, orphan := range orphans {
			if len(expired) < tombstonesPerManifest && h.mayDelete(orphan, expiry) && a.isUnlisted(v, orphan.ID) {
				expired = append(expired, orphan)
			}
		}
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

// addPendingTombstones adds to h those of candidates that are expired now, and returns the conditions for its commit.
func (h *head) addPendingTombstones(ctx context.Context, candidates []*Object, loadPolicy PolicyLoader) ([]control.Op, error) {
	policy, conditions, err := loadPolicy(ctx)
	if err != nil {
		return nil, err
	}
	earlier := h.PendingTombstones
	for _, object := range candidates {
		if !slices.Contains(earlier, object.ID) && h.mayDelete(object, policy(object.ID.Camera)) {
			h.PendingTombstones = append(h.PendingTombstones, object.ID)
		}
	}
	return conditions, nil
}

// appendTombstones appends the pending tombstones, and those of the candidates that are still expired at the commit.
func (a *Archive) appendTombstones(ctx context.Context, candidates []*Object, loadPolicy PolicyLoader) error {
	var m manifest
	return a.appendManifest(ctx, &m, func(h *head) ([]control.Op, error) {
		conditions, err := h.addPendingTombstones(ctx, candidates, loadPolicy)
		if err != nil {
			return nil, err
		}
		// Only its own subcluster knows which manifests list an object.
		pending := h.PendingTombstones
		m.Home, m.Tombstones, h.PendingTombstones = a.getSubcluster(), nil, nil
		if err := a.index.view(func(v *view) {
			for _, id := range pending {
				if v.isForeign(a.index.getState(), id.Camera) {
					h.PendingTombstones = append(h.PendingTombstones, id)
					continue
				}
				object, _ := v.getObject(id)
				home, _ := v.getHome(id.Camera)
				h.addUnpurged(home, object.Manifests)
				m.Tombstones = append(m.Tombstones, id)
			}
		}); err != nil || len(m.Tombstones) == 0 {
			return nil, cmp.Or(err, errNothingExpired)
		}
		// Compare deletes the objects of a manifest that no longer fits.
		h.Undeleted = append(h.Undeleted[max(len(h.Undeleted)-maxUnpurged, 0):], h.Number+1)
		return conditions, nil
	})
}

// deleteBeforeManifest frees space in a bucket that refuses the manifest of row, as one at its quota does. The tombstones
// wait in the head, where they also keep their objects from being read or replacing a local copy.
func (a *Archive) deleteBeforeManifest(ctx context.Context, row control.Row[head], candidates []*Object, loadPolicy PolicyLoader) error {
	if err := a.checkSoleWriter(ctx, row); err != nil {
		return err
	}
	h := row.Value
	// If deletions fail too, nothing is gained, and a hold could no longer save the objects.
	if err := a.deleteKey(ctx, a.formatAbsentKey(h.Generation)); err != nil {
		return err
	}
	conditions, err := h.addPendingTombstones(ctx, candidates, loadPolicy)
	h.PendingTombstones = h.PendingTombstones[:min(len(h.PendingTombstones), tombstonesPerManifest)]
	if err == nil && len(h.PendingTombstones) > len(row.Value.PendingTombstones) {
		_, err = a.config.Control.Commit(ctx, append(conditions, headSchema.PutOp("", h).IfRevision(row.Revision))...)
	}
	if err != nil {
		return err
	}
	return cmp.Or(a.deleteObjects(ctx, h, h.PendingTombstones), a.deleteListed(ctx, h))
}

// deleteTombstoned is deleteListed once the manifests are in the bucket.
func (a *Archive) deleteTombstoned(ctx context.Context) error {
	if len(a.getCachedHead().Value.Undeleted) == 0 {
		return nil
	}
	row, err := a.syncLog(ctx, false)
	if err != nil {
		return err
	}
	return a.deleteListed(ctx, row.Value)
}

// deleteListed deletes the objects of h.Undeleted, from its end. It stops at a manifest that fails, and moves that to the
// start, so that it delays no other.
func (a *Archive) deleteListed(ctx context.Context, h head) error {
	for _, number := range slices.Backward(h.Undeleted) {
		m, deleteErr := a.fetchManifest(ctx, h, h.Generation, number)
		if m != nil {
			deleteErr = a.deleteObjects(ctx, h, m.Tombstones)
		}
		err := a.modifyHead(ctx, func(current *head) error {
			if current.Generation != h.Generation {
				return ErrNoIndex
			}
			if current.Undeleted = slices.DeleteFunc(current.Undeleted, func(other uint64) bool { return other == number }); deleteErr != nil {
				current.Undeleted = slices.Insert(current.Undeleted, 0, number)
			}
			return nil
		})
		if err := cmp.Or(deleteErr, err); err != nil {
			return err
		}
	}
	return nil
}

// deleteObjects goes on after a failure for as long as the bucket answers.
func (a *Archive) deleteObjects(ctx context.Context, h head, ids []ObjectID) error {
	errs := make([]error, len(ids))
	err := runConcurrently(ctx, len(ids), func(ctx context.Context, i int) error {
		if h.ownsObject(ids[i]) {
			errs[i] = a.deleteKey(ctx, a.formatObjectKey(ids[i]))
		}
		return a.probeErr.load()
	})
	return cmp.Or(err, cmp.Or(errs...))
}

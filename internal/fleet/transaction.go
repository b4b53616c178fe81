package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// reservationTimeout is how long a reserved allocator may stay unchanged before another import takes it over.
const reservationTimeout = 5 * time.Second

// transaction commits changes that were planned against the registry at one revision.
type transaction struct {
	store     control.Store
	allocator control.Row[allocator]
}

// runTransaction calls change with an up-to-date cache, again after each conflict. This node's transactions repeat one at a
// time, in the order of their first conflicts, so a burst of n changes takes about 2n attempts instead of n²/2.
func (r *Registry) runTransaction(ctx context.Context, change func(*transaction) error) error {
	if err := r.attemptTransaction(ctx, change); !errors.Is(err, control.ErrConflict) {
		return err
	}
	if err := r.retrySemaphore.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: wait for concurrent changes of the cameras: %w", control.ErrUnavailable, err)
	}
	defer r.retrySemaphore.Release(1)
	return r.repeatTransaction(ctx, change)
}

// repeatTransaction is runTransaction without the queue, for a change that would delay the others for seconds.
func (r *Registry) repeatTransaction(ctx context.Context, change func(*transaction) error) error {
	for {
		if err := r.attemptTransaction(ctx, change); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

func (r *Registry) attemptTransaction(ctx context.Context, change func(*transaction) error) error {
	row, err := allocatorSchema.Read(ctx, r.config.Store, "")
	if err != nil {
		return err
	}
	if err := r.config.Store.Sync(ctx); err != nil {
		return err
	}
	r.mutex.RLock()
	row.Value.LastID = max(row.Value.LastID, r.highestID)
	r.mutex.RUnlock()
	row.Value.skipIDsAfterResume(len(control.ListEntries(r.config.Store, control.ResumeMarkerPrefix)), r.config.Now())
	return change(&transaction{r.config.Store, row})
}

func (t *transaction) allocateID() media.CameraID {
	t.allocator.Value.LastID++
	return t.allocator.Value.LastID
}

// reserveAllocator lets concurrent imports compete with a commit of one row, and the losers wait. The voters replicate
// a commit before they check its conditions, so conflicts of large commits would delay every other change, also a failover.
// It returns control.ErrConflict if the allocator changes meanwhile.
func (t *transaction) reserveAllocator(ctx context.Context) error {
	if t.allocator.Value.IsReserved {
		changed, revision := make(chan struct{}, 1), t.allocator.Revision
		defer t.store.Watch(GetRevisionKey(), func(update control.Update) {
			if slices.ContainsFunc(update.Entries, func(entry control.Entry) bool { return entry.Revision > revision }) {
				wait.Notify(changed)
			}
		})()
		select {
		case <-changed:
			return control.ErrConflict
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(reservationTimeout):
		}
	}
	// The reservation changes no camera, so it has no audit event.
	return t.commitBatch(control.WithOutbox(ctx, nil), true)
}

// commitOps may be called again after it succeeds.
func (t *transaction) commitOps(ctx context.Context, ops ...control.Op) error {
	return t.commitBatch(ctx, false, ops...)
}

// commitBatch is commitOps that leaves the allocator reserved if isReserved is set.
func (t *transaction) commitBatch(ctx context.Context, isReserved bool, ops ...control.Op) (err error) {
	t.allocator.Value.IsReserved = isReserved
	guard := allocatorSchema.PutOp("", t.allocator.Value).IfRevision(t.allocator.Revision)
	t.allocator.Revision, err = t.store.Commit(ctx, append(ops, guard)...)
	return err
}

// UpdateCamera renames a camera and moves it to another group. An empty value changes nothing.
func (r *Registry) UpdateCamera(ctx context.Context, id media.CameraID, name, group string, scope Scope) (Camera, error) {
	return r.EditCamera(ctx, id, name, group, nil, scope)
}

// EditCamera is UpdateCamera that also sets the external ID, unless externalID is nil.
func (r *Registry) EditCamera(ctx context.Context, id media.CameraID, name, group string, externalID *string, scope Scope) (Camera, error) {
	var updated Camera
	err := r.runTransaction(ctx, func(t *transaction) (err error) {
		camera := r.GetCamera(id)
		if camera == nil || !scope.CoversGroup(camera.Group) {
			return NewNotFoundError(id)
		}
		updated = *camera
		if name != "" {
			if updated.Name, err = parseName("name", name); err != nil {
				return err
			}
		}
		if updated.Name != camera.Name {
			updated.RenamedAt = max(r.config.Now(), camera.RenamedAt+1)
		}
		if other := r.FindCamera(updated.Name); other != nil && other.ID != id {
			return apierror.Errorf(apierror.Conflict, "name %q is already used by camera %d", updated.Name, other.ID)
		}
		if group != "" {
			newGroup, err := parseScopedGroup(group, scope)
			if err != nil {
				return err
			}
			updated.moveToGroup(newGroup, r.config.Now())
		}
		if externalID != nil {
			if err := r.setExternalID(&updated, *externalID, scope); err != nil {
				return err
			}
		}
		return t.commitOps(ctx, updated.newPutOp())
	})
	return updated, err
}

// DeleteCameras removes cameras from the registry and frees their names, but not their IDs. Each
// attempt calls listRevocations, and commits its operations with the deletion.
func (r *Registry) DeleteCameras(ctx context.Context, ids []media.CameraID, scope Scope, listRevocations func() ([]control.Op, error)) error {
	return r.runTransaction(ctx, func(t *transaction) error {
		ops, err := listRevocations()
		if err != nil {
			return err
		}
		for _, id := range ids {
			if camera := r.GetCamera(id); camera == nil || !scope.CoversGroup(camera.Group) {
				return NewNotFoundError(id)
			}
			ops = append(ops, cameraSchema.DeleteOp(formatRowName(id)))
		}
		return t.commitOps(ctx, ops...)
	})
}

// NewNotFoundError does not tell a missing camera from one outside the caller's groups.
func NewNotFoundError(id media.CameraID) error {
	return apierror.Errorf(apierror.NotFound, "camera %d does not exist or is outside your camera groups", id)
}

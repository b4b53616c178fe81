// Package removal deletes cameras from the registry, unless a device, footage or a legal hold still refers to them.
//
// It imports fleet, control, record, recording and apierror. One goroutine uses a Deletion.
package removal

import (
	"cmp"
	"context"
	"slices"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
)

// Ownership is the part of ownership.Service that a Deletion uses.
type Ownership interface {
	Lookup(camera media.CameraID) (*record.Record, bool)
	Revoke(ctx context.Context, cameras []media.CameraID) (pending []media.CameraID, err error)
}

// Deletion is one request to delete Cameras. All exported fields are required.
type Deletion struct {
	Cameras   []*fleet.Camera
	Store     control.Store
	Nodes     *control.NodeTable
	Fleet     *fleet.Registry
	Ownership Ownership
	Recording *recording.Service
	// Now returns the cluster time.
	Now func() media.Timestamp

	// checked holds the revision of each ownership record at which its camera had no footage. An epoch begins and is sealed
	// with a new revision, so a retry after a conflict repeats the slow lookups only for records that have changed.
	checked map[media.CameraID]control.Revision
}

// Commit repeats Check, and deletes the cameras. It leaves each one's revoked ownership record, which goes on refusing its key.
func (d *Deletion) Commit(ctx context.Context, scope fleet.Scope) error {
	ids := make([]media.CameraID, len(d.Cameras))
	for index, camera := range d.Cameras {
		ids[index] = camera.ID
	}
	guarded := control.WithPrecondition(ctx, retention.LastHoldKey, func(control.Entry) error { return d.checkUnheld(ctx) })
	return d.Fleet.DeleteCameras(guarded, ids, scope, func() ([]control.Op, error) { return d.prepareDeletion(ctx) })
}

// prepareDeletion returns the revocations to commit with the deletion of cameras, so that a refused deletion revokes no key.
// They conflict with a first connection.
func (d *Deletion) prepareDeletion(ctx context.Context) (revocations []control.Op, _ error) {
	var running []media.CameraID
	for _, camera := range d.Cameras {
		switch current, exists := d.Ownership.Lookup(camera.ID); {
		case !exists || current.IsAssigned() || current.HasUnendedConfigurations():
			if exists && !current.Revoked { // Its revocation would need a commit before the deletion'd.
				return nil, newUnrevokedError(camera)
			}
			running = append(running, camera.ID)
		case current.Revoked:
			revocations = append(revocations, control.Check(record.FormatKey(camera.ID), current.Revision))
		default:
			revoked := current.Clone()
			_, _ = record.Revoke(d.Now())(revoked) // This edit cannot fail.
			revocations = append(revocations, record.NewSwapOp(revoked))
		}
	}
	if err := d.Check(ctx); err != nil || len(running) == 0 {
		return revocations, err
	}
	// Only the coordinator can seal an epoch. The next attempt checks what that epoch has recorded.
	pending, err := d.Ownership.Revoke(ctx, running)
	if err == nil && len(pending) > 0 {
		err = apierror.Errorf(apierror.Conflict, "the revocation of cameras %v is pending; restore or remove the unreachable nodes first", pending)
	}
	return nil, cmp.Or(err, control.ErrConflict)
}

func newUnrevokedError(camera *fleet.Camera) error {
	return apierror.Errorf(apierror.Conflict, "camera %q has a device; revoke its key first", camera.Name)
}

func (d *Deletion) checkUnheld(ctx context.Context) error {
	if err := d.Store.Sync(ctx); err != nil {
		return err
	}
	caseByCamera := map[media.CameraID]string{}
	for _, hold := range d.Recording.ListHolds() {
		for _, id := range hold.Cameras {
			caseByCamera[id] = hold.CaseNumber
		}
	}
	for _, camera := range d.Cameras {
		if caseNumber, isHeld := caseByCamera[camera.ID]; isHeld {
			return apierror.Errorf(apierror.Conflict, "camera %q is in a legal hold of case %q", camera.Name, caseNumber)
		}
	}
	return nil
}

// Check refuses cameras that are in use or that footage or a hold refers to. It changes nothing.
func (d *Deletion) Check(ctx context.Context) error {
	if d.checked == nil {
		d.checked = map[media.CameraID]control.Revision{}
	}
	if err := d.checkUnheld(ctx); err != nil {
		return err
	}
	if restore, err := control.RestoreSchema.Read(ctx, d.Store, ""); err != nil {
		return err
	} else if restore.Exists() {
		return apierror.Errorf(apierror.Conflict, "a camera may have footage or a hold on a disk that has not returned since the restore; "+
			`once all have, run "fieldcam retention confirm"`)
	}
	// After a restore, the archive or a node may have footage from a connection that a record does not show.
	trustsRecords := d.Recording.Status().Archive == nil &&
		!slices.ContainsFunc(d.Nodes.List(), func(node control.NodeInfo) bool { return node.PredatesRestore })
	for _, camera := range d.Cameras {
		record, exists := d.Ownership.Lookup(camera.ID)
		if exists && record.EnrolledSpool != 0 && !record.Revoked {
			return newUnrevokedError(camera)
		}
		if trustsRecords && exists && record.EnrolledSpool == 0 && record.KeyGeneration == 1 && !d.Recording.IsInCatalog(camera.ID) {
			continue // It has never connected.
		}
		if exists && d.checked[camera.ID] == record.Revision {
			continue
		}
		if err := d.checkNoFootage(ctx, camera); err != nil {
			return err
		}
		// Retention does not apply to a camera that is not registered.
		if hasObjects, err := d.Recording.HasArchivedObjects(ctx, camera.ID); err != nil {
			return err
		} else if hasObjects {
			return apierror.Errorf(apierror.Conflict, "camera %q has archived objects; it can be deleted once retention has deleted them", camera.Name)
		}
		if exists {
			d.checked[camera.ID] = record.Revision
		}
	}
	return nil
}

func (d *Deletion) checkNoFootage(ctx context.Context, camera *fleet.Camera) error {
	state, err := d.Recording.FindStoredFootage(ctx, camera.ID)
	switch {
	case err != nil:
		return err
	case state == footage.StateSaved:
		return apierror.Errorf(apierror.Conflict,
			"camera %q has saved footage; it can be deleted once the retention of group %q has expired that footage",
			camera.Name, camera.Group)
	case state == footage.StateUnavailable:
		return apierror.Errorf(apierror.Conflict, "camera %q may have footage on a node that does not answer or has a failed disk", camera.Name)
	}
	return nil
}

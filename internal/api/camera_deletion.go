package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
)

// maxDeletedCameras keeps a deletion within one atomic commit.
const maxDeletedCameras = 5000

// checkedRevisions holds the revision of each ownership record at which its camera had no footage. An epoch begins and is sealed
// with a new revision, so a retry after a conflict repeats the slow lookups only for records that have changed.
type checkedRevisions map[media.CameraID]control.Revision

// deleteCameras leaves each camera's revoked ownership record, which goes on refusing its key.
func (s *Server) deleteCameras(c *call, request client.DeleteCamerasRequest) (noContent, error) {
	if err := checkCameraCount(request.Cameras, maxDeletedCameras); err != nil {
		return noContent{}, err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return noContent{}, err
	}
	checked := checkedRevisions{}
	if err := s.checkDeletable(c.ctx, cameras, checked); err != nil {
		return noContent{}, err
	}
	// The camera's row is claimed here too, so that a superseded deletion revokes no key.
	rowKeys := convertSlice(cameras, func(camera *fleet.Camera) string { return fmt.Sprintf("%s%d", fleet.CameraKeyPrefix, camera.ID) })
	if err := c.commitClaims(slices.Concat(rowKeys, convertSlice(cameras, formatRecordKey))); err != nil {
		return noContent{}, err
	}
	ctx := control.WithPrecondition(c.ctx, retention.LastHoldKey, func(control.Entry) error { return s.checkUnheld(c.ctx, cameras) })
	listRevocations := func() ([]control.Op, error) { return s.prepareDeletion(c.ctx, cameras, checked) }
	if err := s.Fleet.DeleteCameras(ctx, convertSlice(cameras, getCameraID), c.principal, listRevocations); err != nil {
		return noContent{}, err
	}
	for _, camera := range cameras {
		c.auditChange("camera.delete", camera, "")
	}
	return noContent{}, nil
}

// prepareDeletion returns the revocations to commit with the deletion of cameras, so that a refused deletion revokes no key.
// They conflict with a first connection.
func (s *Server) prepareDeletion(ctx context.Context, cameras []*fleet.Camera, checked checkedRevisions) (revocations []control.Op, _ error) {
	var running []media.CameraID
	for _, camera := range cameras {
		switch current, exists := s.Ownership.Lookup(camera.ID); {
		case !exists || current.IsAssigned() || current.HasUnendedConfigurations():
			if exists && !current.Revoked { // Its revocation would need a commit before the deletion's.
				return nil, newUnrevokedError(camera)
			}
			running = append(running, camera.ID)
		case current.Revoked:
			revocations = append(revocations, control.Check(formatRecordKey(camera), current.Revision))
		default:
			revoked := current.Clone()
			_, _ = record.Revoke(s.getClusterTime())(revoked) // This edit cannot fail.
			revocations = append(revocations, record.NewSwapOp(revoked))
		}
	}
	if err := s.checkDeletable(ctx, cameras, checked); err != nil || len(running) == 0 {
		return revocations, err
	}
	// Only the coordinator can seal an epoch. The next attempt checks what that epoch has recorded.
	pending, err := s.Ownership.Revoke(ctx, running)
	if err == nil && len(pending) > 0 {
		err = apierror.Errorf(apierror.Conflict, "the revocation of cameras %v is pending; restore or remove the unreachable nodes first", pending)
	}
	return nil, cmp.Or(err, control.ErrConflict)
}

func newUnrevokedError(camera *fleet.Camera) error {
	return apierror.Errorf(apierror.Conflict, "camera %q has a device; revoke its key first", camera.Name)
}

func (s *Server) checkUnheld(ctx context.Context, cameras []*fleet.Camera) error {
	if err := s.Store.Sync(ctx); err != nil {
		return err
	}
	caseByCamera := map[media.CameraID]string{}
	for _, hold := range s.Recording.ListHolds() {
		for _, id := range hold.Cameras {
			caseByCamera[id] = hold.CaseNumber
		}
	}
	for _, camera := range cameras {
		if caseNumber, isHeld := caseByCamera[camera.ID]; isHeld {
			return apierror.Errorf(apierror.Conflict, "camera %q is in a legal hold of case %q", camera.Name, caseNumber)
		}
	}
	return nil
}

// checkDeletable refuses cameras that are in use or that footage or a hold refers to. It adds the others to checked.
func (s *Server) checkDeletable(ctx context.Context, cameras []*fleet.Camera, checked checkedRevisions) error {
	if err := s.checkUnheld(ctx, cameras); err != nil {
		return err
	}
	if restore, err := control.RestoreSchema.Read(ctx, s.Store, ""); err != nil {
		return err
	} else if restore.Exists() {
		return apierror.Errorf(apierror.Conflict, "a camera may have footage or a hold on a disk that has not returned since the restore; "+
			`once all have, run "fieldcam retention confirm"`)
	}
	// After a restore, the archive or a node may have footage from a connection that a record does not show.
	trustsRecords := s.Recording.Status().Archive == nil &&
		!slices.ContainsFunc(s.Nodes.List(), func(node control.NodeInfo) bool { return node.PredatesRestore })
	for _, camera := range cameras {
		record, exists := s.Ownership.Lookup(camera.ID)
		if exists && record.EnrolledSpool != 0 && !record.Revoked {
			return newUnrevokedError(camera)
		}
		if trustsRecords && exists && record.EnrolledSpool == 0 && record.KeyGeneration == 1 && !s.Recording.IsInCatalog(camera.ID) {
			continue // It has never connected.
		}
		if exists && checked[camera.ID] == record.Revision {
			continue
		}
		if err := s.checkNoFootage(ctx, camera); err != nil {
			return err
		}
		// Retention does not apply to a camera that is not registered.
		if hasObjects, err := s.Recording.HasArchivedObjects(ctx, camera.ID); err != nil {
			return err
		} else if hasObjects {
			return apierror.Errorf(apierror.Conflict, "camera %q has archived objects; it can be deleted once retention has deleted them", camera.Name)
		}
		if exists {
			checked[camera.ID] = record.Revision
		}
	}
	return nil
}

func (s *Server) checkNoFootage(ctx context.Context, camera *fleet.Camera) error {
	state, err := s.Recording.FindStoredFootage(ctx, camera.ID)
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

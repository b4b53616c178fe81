package api

import (
	"context"
	"math"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

// maxDeletedCameras keeps a deletion within one atomic commit.
const maxDeletedCameras = 5000

// deleteCameras leaves each camera's revoked ownership record, which goes on refusing its key.
func (s *Server) deleteCameras(c *call, request client.DeleteCamerasRequest) (noContent, error) {
	if err := checkCameraCount(request.Cameras, maxDeletedCameras); err != nil {
		return noContent{}, err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return noContent{}, err
	}
	if err := s.checkDeletable(c.ctx, cameras); err != nil {
		return noContent{}, err
	}
	ids := convertSlice(cameras, getCameraID)
	pending, err := s.Ownership.Revoke(c.ctx, ids)
	if err != nil {
		return noContent{}, err
	}
	if len(pending) > 0 {
		return noContent{}, apierror.Errorf(apierror.Conflict,
			"the revocation of cameras %v is pending; restore or remove the unreachable nodes first", pending)
	}
	// A camera may have connected for the first time between the first check and the revocation.
	if err := s.checkDeletable(c.ctx, cameras); err != nil {
		return noContent{}, err
	}
	if err := s.Fleet.DeleteCameras(c.ctx, ids, c.principal); err != nil {
		return noContent{}, err
	}
	for _, camera := range cameras {
		c.auditChange("camera.delete", camera, "")
	}
	return noContent{}, nil
}

// checkDeletable refuses cameras that are in use or that footage or a hold refers to.
func (s *Server) checkDeletable(ctx context.Context, cameras []*fleet.Camera) error {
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
		record, exists := s.Ownership.Lookup(camera.ID)
		if exists && record.EnrolledSpool != 0 && !record.Revoked {
			return apierror.Errorf(apierror.Conflict, "camera %q has a device; revoke its key first", camera.Name)
		}
		// After a restore, the archive may have footage from a connection that the record does not show.
		if exists && record.EnrolledSpool == 0 && record.KeyGeneration == 1 && s.Recording.Status().Archive == nil {
			continue // It has never connected.
		}
		for _, series := range media.SeriesByPriority {
			if err := s.checkNoFootage(ctx, camera, series); err != nil {
				return err
			}
		}
		// Retention does not apply to a camera that is not registered.
		if hasObjects, err := s.Recording.HasArchivedObjects(ctx, camera.ID); err != nil {
			return err
		} else if hasObjects {
			return apierror.Errorf(apierror.Conflict, "camera %q has archived objects; it can be deleted once retention has deleted them", camera.Name)
		}
	}
	return nil
}

func (s *Server) checkNoFootage(ctx context.Context, camera *fleet.Camera, series media.Series) error {
	timeline, err := s.Recording.Timeline(ctx, camera.ID, media.TimeRange{End: math.MaxInt64}, series)
	hasState := func(state recording.State) bool {
		return slices.ContainsFunc(timeline, func(interval recording.Interval) bool { return interval.State == state })
	}
	switch {
	case err != nil:
		return err
	case hasState(recording.StateSaved):
		return apierror.Errorf(apierror.Conflict,
			"camera %q has saved footage; it can be deleted once the retention of group %q has expired that footage",
			camera.Name, camera.Group)
	case hasState(recording.StateUnavailable):
		return apierror.Errorf(apierror.Conflict, "camera %q may have footage on a node that does not answer", camera.Name)
	}
	return nil
}

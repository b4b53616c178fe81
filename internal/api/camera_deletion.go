package api

import (
	"fmt"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/fleet/removal"
)

// maxDeletedCameras keeps a deletion within one atomic commit.
const maxDeletedCameras = 5000

func (s *Server) deleteCameras(c *call, request client.DeleteCamerasRequest) (noContent, error) {
	if err := checkCameraCount(request.Cameras, maxDeletedCameras); err != nil {
		return noContent{}, err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return noContent{}, err
	}
	deletion := removal.Deletion{
		Cameras: cameras, Store: s.Store, Nodes: s.Nodes, Fleet: s.Fleet, Ownership: s.Ownership, Recording: s.Recording, Now: s.getClusterTime,
	}
	if err := deletion.Check(c.ctx); err != nil {
		return noContent{}, err
	}
	// The camera's row is claimed here too, so that a superseded deletion revokes no key.
	rowKeys := convertSlice(cameras, func(camera *fleet.Camera) string { return fmt.Sprintf("%s%d", fleet.CameraKeyPrefix, camera.ID) })
	if err := c.commitClaims(slices.Concat(rowKeys, convertSlice(cameras, formatRecordKey))); err != nil {
		return noContent{}, err
	}
	if err := deletion.Commit(c.ctx, c.principal); err != nil {
		return noContent{}, err
	}
	for _, camera := range cameras {
		c.auditChange("camera.delete", camera, "")
	}
	return noContent{}, nil
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
)

// maxConcurrentRotations is large enough for the ownership coordinator to commit them in batches.
const maxConcurrentRotations = 256

func (s *Server) rotateKey(c *call) (client.CameraKey, error) {
	camera, err := c.findPathCamera()
	if err == nil {
		err = c.claimStreamKeys(camera)
	}
	if err != nil {
		return client.CameraKey{}, err
	}
	key, err := s.issueKey(c.ctx, camera)
	if err == nil {
		c.auditChange(audit.ActionRotateKey, camera, "replaces the earlier key")
	}
	return key, err
}

func (s *Server) issueKey(ctx context.Context, camera *fleet.Camera) (client.CameraKey, error) {
	if camera.IsInRecoveryGroup() {
		return client.CameraKey{}, apierror.Errorf(apierror.Conflict,
			`camera %q is in the recovery group %q; run "fieldcam camera move" before it gets a key`, camera.Name, camera.Group)
	}
	key, publicKey, err := s.drawKey(camera)
	if err != nil {
		return client.CameraKey{}, err
	}
	key.Pending, err = s.Ownership.RotateKey(ctx, camera.ID, publicKey)
	if errors.Is(err, ownership.ErrUnknownCamera) {
		if err = s.createMissingRecords(ctx, false, camera); err == nil {
			key.Pending, err = s.Ownership.RotateKey(ctx, camera.ID, publicKey)
		}
	}
	if err != nil {
		return client.CameraKey{}, err
	}
	return key, nil
}

// reissueKeys replaces lost keys. It skips every key that a device has used, so it stops no camera.
func (s *Server) reissueKeys(c *call, request client.ReissueRequest) (client.ReissueResult, error) {
	if err := cmp.Or(checkCameraCount(request.Cameras, client.MaxReissuedKeys), s.Store.Sync(c.ctx)); err != nil {
		return client.ReissueResult{}, err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err == nil {
		err = c.claimStreamKeys(cameras...)
	}
	if err != nil {
		return client.ReissueResult{}, err
	}
	keys := make([]client.CameraKey, len(cameras))
	var rotations errgroup.Group
	rotations.SetLimit(maxConcurrentRotations)
	for index, camera := range cameras {
		rotations.Go(func() (err error) {
			isUnused := s.hasUnusedKey(camera.ID, func(id media.CameraID) (hasFootage bool) {
				hasFootage, err = s.Recording.HasRecorded(c.ctx, id)
				return hasFootage
			})
			if err = cmp.Or(c.ctx.Err(), err); err == nil && isUnused {
				keys[index], err = s.issueKey(c.ctx, camera)
			}
			return err
		})
	}
	err = rotations.Wait()
	result := client.ReissueResult{Keys: []client.CameraKey{}}
	for index, key := range keys {
		if key.StreamKey != "" {
			result.Keys = append(result.Keys, key)
			c.auditChange(audit.ActionRotateKey, cameras[index], "the earlier key was never used")
		}
	}
	if err != nil && len(result.Keys) > 0 {
		result.Interrupted, err = fmt.Sprintf("only %d keys were issued: %v", len(result.Keys), s.describeError(err)), nil
	}
	return result, err
}

// hasUnusedKey consults hasFootage, because a restored record lacks the connections after the backup.
func (s *Server) hasUnusedKey(id media.CameraID, hasFootage func(media.CameraID) bool) bool {
	record, exists := s.Ownership.Lookup(id)
	if !exists || record.Revoked || record.EnrolledSpool != 0 || s.isGatewayCamera(id) {
		return false
	}
	// If no restore has followed the rotation, all footage is from earlier keys.
	return record.KeyGeneration > 1 && !record.Revision.HasLaterLineageThan(record.KeyRevision) || !hasFootage(id)
}

func checkCameraCount(ids []media.CameraID, limit int) error {
	if len(ids) > limit {
		return apierror.Errorf(apierror.TooLarge, "the request names %d cameras, more than the limit of %d", len(ids), limit)
	}
	return nil
}

package ownership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// Revoke revokes the keys of cameras. If err is nil, no frame that a camera sends afterward is
// accepted, except for the cameras in pending: a configuration of theirs has two unreachable members. A
// repeated call reports whether that is still so. After an error, some keys may be revoked.
func (s *Service) Revoke(ctx context.Context, cameras []media.CameraID) (pending []media.CameraID, err error) {
	now, _ := s.config.Mesh.ClusterTime()
	return s.applyEdit(ctx, record.RevokeAfterResume(now, control.FindLastResume(s.config.Control)), cameras...)
}

// RotateKey replaces the camera's key, which may be revoked. pending has the meaning that it has for
// Revoke, for the old key. Footage from the time of a revocation is withheld until ApproveWithheld.
func (s *Service) RotateKey(ctx context.Context, camera media.CameraID, publicKey wire.PublicKey) (pending bool, err error) {
	now, _ := s.config.Mesh.ClusterTime()
	unsealed, err := s.applyEdit(ctx, record.RotateKey(now, publicKey), camera)
	return len(unsealed) > 0, err
}

// ApproveSpool enrolls one of the camera's provisional spools, or fails with ErrUnknownSpool.
func (s *Service) ApproveSpool(ctx context.Context, camera media.CameraID, spool media.SpoolID) error {
	_, err := s.applyEdit(ctx, record.ApproveSpool(spool), camera)
	return err
}

// ApproveWithheld lets the camera upload the footage that it captured while its key was revoked.
func (s *Service) ApproveWithheld(ctx context.Context, camera media.CameraID) error {
	_, err := s.applyEdit(ctx, record.ApproveWithheld, camera)
	return err
}

// AddFootageSubclusters lists subclusters in the camera's record. Call it before footage is copied to them.
func (s *Service) AddFootageSubclusters(ctx context.Context, camera media.CameraID, subclusters ...control.SubclusterID) error {
	_, err := s.applyEdit(ctx, record.AddFootageSubclusters(subclusters), camera)
	return err
}

// CompleteFootageSubclusters ends Record.HasUnknownFootage for each camera in found, whose values are the subclusters in which
// the inventories of all nodes show its footage. After an error, some records may be complete.
func (s *Service) CompleteFootageSubclusters(ctx context.Context, found map[media.CameraID][]control.SubclusterID) error {
	edit := func(r *Record) (bool, error) { return record.CompleteFootageSubclusters(found[r.Camera])(r) }
	_, err := s.applyEdit(ctx, edit, slices.Sorted(maps.Keys(found))...)
	return err
}

// applyEdit waits for edit on every camera and returns, in rising order, those with unsealed configurations.
// The edit's commits run under ctx, and none starts after ctx has ended.
func (s *Service) applyEdit(ctx context.Context, edit record.Edit, cameras ...media.CameraID) ([]media.CameraID, error) {
	type outcome struct {
		record *Record
		err    error
	}
	editUntilDone := func(r *Record) (bool, error) {
		if ctx.Err() != nil {
			return false, fmt.Errorf("%w: %w", control.ErrUnavailable, ctx.Err())
		}
		return edit(r)
	}
	outcomes := make(chan outcome, len(cameras))
	s.applyInput(func(now media.Instant) {
		for _, camera := range cameras {
			s.coordinator.SubmitEditFrom(now, ctx, camera, editUntilDone, func(edited *Record, err error) { outcomes <- outcome{edited, err} })
		}
	})
	wait.Notify(s.wakeup)

	var unsealed []media.CameraID
	var firstErr error
	for range cameras {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", control.ErrUnavailable, ctx.Err())
		case result := <-outcomes:
			firstErr = cmp.Or(firstErr, result.err)
			if result.err == nil && len(result.record.Unsealed) > 0 {
				unsealed = append(unsealed, result.record.Camera)
			}
		}
	}
	slices.Sort(unsealed)
	return unsealed, firstErr
}

package upload

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	completionInterval = 250 * time.Millisecond
	cleanupInterval    = time.Minute
)

// runMaintenance repeats what fails, or loses a conflict, at its next pass.
func (s *Service) runMaintenance(ctx context.Context) {
	cleanedAt := time.Now()
	for wait.Sleep(ctx, completionInterval) == nil {
		ops := s.listCompletions()
		if time.Since(cleanedAt) >= cleanupInterval && len(ops) == 0 {
			if cleanedAt = time.Now(); s.config.IsLeader() {
				ops = s.listRemovals()
			}
		}
		if len(ops) == 0 {
			continue
		}
		if _, err := s.config.Store.CommitEach(ctx, ops); err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("cannot update the footage requests yet", "error", err)
		}
	}
}

// listCompletions returns the writes that complete the uploaded requests of this node's cameras.
func (s *Service) listCompletions() (ops []control.Op) {
	for _, camera := range s.listOpenCameras() {
		ops = s.appendCompletion(ops, camera, func(request Request) bool { return s.config.IsUploaded(camera, request) })
	}
	return ops
}

// listRemovals returns the writes that remove expired requests, and the rows of deleted cameras.
func (s *Service) listRemovals() (ops []control.Op) {
	now := s.config.Now()
	for _, row := range s.requests.Rows() {
		if !s.isRegistered(parseRowName(row.Name)) {
			ops = append(ops, newRequestsOp(row, nil, now))
		} else if slices.ContainsFunc(row.Value, func(request Request) bool { return request.hasExpired(now) }) {
			ops = append(ops, newRequestsOp(row, slices.Clone(row.Value), now))
		}
	}
	for _, row := range s.overrides.Rows() {
		if !s.isRegistered(parseRowName(row.Name)) {
			ops = append(ops, cameraSchema.DeleteOp(row.Name).IfRevision(row.Revision))
		}
	}
	return ops
}

func (s *Service) isRegistered(camera media.CameraID) bool {
	_, exists := s.config.FindGroup(camera)
	return exists
}

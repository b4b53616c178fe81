package upload

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// ListOpenRequestIDs returns the open requests of each camera that has any and is selected.
func (s *Service) ListOpenRequestIDs(isSelected func(media.CameraID) bool) map[media.CameraID][]RequestID {
	ids := map[media.CameraID][]RequestID{}
	for _, camera := range s.listOpenCameras() {
		if isSelected(camera) {
			for _, request := range sortByPriority(s.listStoredRequests(camera)) {
				ids[camera] = append(ids[camera], request.ID)
			}
		}
	}
	return ids
}

// CompleteRequests completes requests of which no source has anything left. It skips a camera whose requests change meanwhile.
func (s *Service) CompleteRequests(ctx context.Context, ids map[media.CameraID][]RequestID) error {
	var ops []control.Op
	for camera, completed := range ids {
		ops = s.appendCompletion(ops, camera, func(request Request) bool { return slices.Contains(completed, request.ID) })
	}
	if len(ops) == 0 {
		return nil
	}
	_, err := s.config.Store.CommitEach(ctx, ops)
	return err
}

// appendCompletion appends the write, if any is needed, that completes the open requests of camera that are uploaded.
func (s *Service) appendCompletion(ops []control.Op, camera media.CameraID, isUploaded func(Request) bool) []control.Op {
	row, _ := s.requests.Get(formatRowName(camera))
	requests, now := slices.Clone(row.Value), s.config.Now()
	for index, request := range requests {
		if request.IsOpen() && isUploaded(request) {
			requests[index].CompletedAt = now
		}
	}
	if slices.Equal(requests, row.Value) {
		return ops
	}
	return append(ops, newRequestsOp(row, requests, now))
}

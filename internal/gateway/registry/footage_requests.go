package registry

import (
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// maxListedRequests keeps a report within the size that a node accepts. The others are listed once these are complete.
const maxListedRequests = 200

// FootageRequests is the part of upload.Service that a Service uses. A camera whose push has ended has no session in which to
// complete a request, so the gateways say in their reports that they have nothing of it.
type FootageRequests interface {
	ListOpenRequestIDs(isSelected func(media.CameraID) bool) map[media.CameraID][]uint32
	CompleteRequests(ctx context.Context, ids map[media.CameraID][]uint32) error
}

// listOpenRequests returns the open requests of the cameras that push, also of those whose secret has ended.
func (s *Service) listOpenRequests() (requests []client.GatewayRequest) {
	ids := s.config.Requests.ListOpenRequestIDs(func(id media.CameraID) bool {
		camera := s.config.Fleet.GetCamera(id)
		return camera != nil && camera.Source != nil && camera.Source.URL == ""
	})
	for _, camera := range slices.Sorted(maps.Keys(ids)) {
		for _, id := range ids[camera] {
			requests = append(requests, client.GatewayRequest{Camera: camera, ID: id})
		}
	}
	return requests[:min(len(requests), maxListedRequests)]
}

// completeRequests completes those of reported that every enrolled gateway has finished, because any of them may have taken a push.
func (s *Service) completeRequests(ctx context.Context, reported []client.GatewayRequest, presences map[record.GatewayID]presence) {
	ids, rows := map[media.CameraID][]uint32{}, s.table.Rows()
	for _, request := range reported[:min(len(reported), maxListedRequests)] {
		isFinished := true
		for _, row := range rows {
			isFinished = isFinished && (row.Value.CredentialDigest == nil || slices.Contains(presences[row.Value.ID].Report.FinishedRequests, request))
		}
		if camera := s.config.Fleet.GetCamera(request.Camera); isFinished && camera != nil && camera.Source != nil {
			ids[request.Camera] = append(ids[request.Camera], request.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout) // A report must succeed without a quorum, and the next one repeats this.
	defer cancel()
	if err := s.config.Requests.CompleteRequests(ctx, ids); err != nil {
		s.config.Logger.Debug("cannot complete the footage requests of gateway cameras yet", "error", err)
	}
}

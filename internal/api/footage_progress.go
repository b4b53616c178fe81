package api

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/upload"
)

const maxConcurrentStatusReads = 32

type cameraRequest struct {
	camera *fleet.Camera
	upload.Request
}

func (s *Server) describeRequestPage(ctx context.Context, entries []cameraRequest) []client.FootageRequest {
	descriptions := make([]client.FootageRequest, len(entries))
	var group errgroup.Group
	group.SetLimit(maxConcurrentStatusReads)
	for index, entry := range entries {
		group.Go(func() error {
			descriptions[index] = s.describeFootageRequest(ctx, entry.camera, entry.Request)
			return nil
		})
	}
	_ = group.Wait() // No call fails.
	return descriptions
}

func (s *Server) describeFootageRequest(ctx context.Context, camera *fleet.Camera, request upload.Request) client.FootageRequest {
	description := client.FootageRequest{
		ID: request.ID, Camera: camera.ID, CameraName: camera.Name, TimeRange: request.TimeRange, Origin: string(request.Origin),
		RequestedBy: request.RequestedBy, RequestedAt: request.RequestedAt, CompletedAt: request.CompletedAt, State: client.FootageComplete,
	}
	if request.IsOpen() {
		directory.AddRequestProgress(&description, s.Directory.Observe(ctx, camera.ID).Status)
	}
	return description
}

package api

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/wire"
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
		addProgress(&description, s.Directory.Observe(ctx, camera.ID).Status)
	}
	return description
}

// addProgress describes an open request by its camera's status. Only the control state says that a request is complete.
func addProgress(request *client.FootageRequest, status ingest.CameraStatus) {
	report := status.Agent.Upload
	switch {
	case status.Provisional: // The status says nothing about the enrolled device.
		request.State = client.FootageWaitingForCamera
		return
	case !status.Connected:
		request.State = client.FootageWaitingForCamera
	case report == nil && status.AgentReportedAt != 0:
		request.State = client.FootageUnprioritized
	default:
		request.State = client.FootageUploading
	}
	if report == nil {
		return
	}
	index := slices.IndexFunc(report.Requests, func(progress wire.RequestProgress) bool { return progress.ID == request.ID })
	if index < 0 || report.Requests[index].State == wire.RequestSearching {
		return
	}
	progress := report.Requests[index]
	request.RemainingBytes, request.TotalBytes = new(int64(progress.RemainingKiB)<<10), int64(progress.TotalKiB)<<10
	if progress.State == wire.RequestBlocked {
		request.State = client.FootageBlocked
	}
	if request.State != client.FootageUploading || report.RequestKbps == 0 {
		return
	}
	var queuedBits int64
	for _, earlier := range report.Requests[:index+1] {
		if earlier.State == wire.RequestUploading {
			queuedBits += int64(earlier.RemainingKiB) << 13
		}
	}
	bitsPerSecond := 1000 * int64(report.RequestKbps)
	request.RemainingSeconds = new((queuedBits + bitsPerSecond - 1) / bitsPerSecond)
}

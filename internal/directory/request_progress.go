package directory

import (
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/wire"
)

// AddRequestProgress describes an open request by its camera's status. Only the control state says that a request is complete.
func AddRequestProgress(request *client.FootageRequest, status Status) {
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

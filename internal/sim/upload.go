package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/wait"
)

const (
	// onDemandGroupName follows the name of the run's other group, if that has one.
	onDemandGroupName = "on-demand"
	maxAttemptCount   = 8
	retryDelay        = 250 * time.Millisecond
)

func (r *run) hasOnDemandCameras() bool {
	return slices.ContainsFunc(r.plan.Cameras, (*plan.Camera).IsOnDemand)
}

func (r *run) setUploadPolicy(ctx context.Context, policy client.UploadPolicy) error {
	err := retryRequest(ctx, func(ctx context.Context) error {
		return r.api.SetGroupUpload(ctx, r.onDemandGroup, client.UploadSettings{Policy: policy})
	})
	if err != nil {
		return fmt.Errorf("set the upload policy of group %q to %s: %w", r.onDemandGroup, policy, err)
	}
	return nil
}

// retryRequest repeats an idempotent request that fails. All shares of a run make the same requests at once, which may conflict.
func retryRequest(ctx context.Context, send func(context.Context) error) (err error) {
	for range maxAttemptCount {
		attempt, cancel := context.WithTimeout(ctx, requestTimeout)
		err = send(attempt)
		if cancel(); err == nil || wait.Sleep(ctx, rand.N(2*retryDelay)) != nil {
			break
		}
	}
	return err
}

// endOnDemandPolicy makes the on_demand cameras upload their spools from the start of the drain. It retries during faults.
func (r *run) endOnDemandPolicy(ctx context.Context) {
	if !r.hasOnDemandCameras() || !r.clock.waitUntil(ctx, r.plan.Measured.End) {
		return
	}
	var err error
	r.clock.pollUntil(ctx, r.plan.DrainEnd, retryDelay, func() bool {
		err = r.setUploadPolicy(ctx, client.UploadContinuous)
		return err == nil
	})
	if err != nil {
		r.printProgress("drain: %v", err)
	}
}

// prepareFootageRequests adds the history's records for a footage_request event, and returns the function that performs it.
func (r *run) prepareFootageRequests(action plan.Action) func(context.Context) error {
	start := r.history.Origin.Add(action.Start.Sub(0) - action.Age.Duration())
	var requests []*history.FootageRequest
	for _, index := range action.Cameras {
		request := &history.FootageRequest{Requested: action.Start, Completed: media.Never, Replay: history.Replay{
			Requested: action.Start, FirstFrame: media.Never, Range: media.TimeRange{Start: start, End: start.Add(action.Length.Duration())},
		}}
		camera := r.history.Cameras[index]
		camera.FootageRequests, requests = append(camera.FootageRequests, request), append(requests, request)
	}
	return func(ctx context.Context) error {
		var group errgroup.Group
		for i, index := range action.Cameras {
			group.Go(func() error {
				api, err := client.New(r.getClientConfig(action.NodeOrders[i]))
				if err != nil {
					return err
				}
				defer api.Close()
				ctx, cancel := r.limitToRevocation(ctx, index)
				defer cancel()
				r.clock.pollUntil(ctx, r.plan.DrainEnd, retryDelay, func() bool { return r.fetchFootage(ctx, api, r.history.Cameras[index].ID, requests[i]) })
				return nil
			})
		}
		return group.Wait()
	}
}

// limitToRevocation returns a context that also ends when the camera's key is revoked, after which it uploads nothing.
func (r *run) limitToRevocation(ctx context.Context, cameraIndex int) (context.Context, context.CancelFunc) {
	if revokeTime := r.plan.Cameras[cameraIndex].RevokeTime; revokeTime != media.Never {
		return context.WithTimeout(ctx, revokeTime.Sub(r.clock.now()))
	}
	return context.WithCancel(ctx)
}

// fetchFootage requests the footage, waits until the cluster says that it is saved, and replays it. It reports whether
// that replay was complete. A range that ends in the future takes several calls.
func (r *run) fetchFootage(ctx context.Context, api *client.Client, camera media.CameraID, record *history.FootageRequest) bool {
	period := record.Replay.Range
	request, err := api.RequestFootage(ctx, camera, period)
	if err == nil {
		request, err = api.WaitForFootage(ctx, request, nil)
	}
	if err != nil {
		record.Replay.Error = err.Error()
		return false
	}
	replay := history.Replay{Requested: r.clock.now(), FirstFrame: media.Never, Range: period}
	r.readReplay(ctx, api, camera, &replay)
	record.Replay = replay
	isPending := func(gap history.ReplayedGap) bool {
		return gap.Reason == history.StateNotUploaded || gap.Reason == history.StateUnavailable
	}
	if replay.Error != "" || request.End < period.End || slices.ContainsFunc(replay.Gaps, isPending) {
		return false
	}
	record.Completed = r.clock.now()
	return true
}

// recordRequestBounds sets the Bound of each footage request. The footage runs from the keyframe at or before its start.
func (r *run) recordRequestBounds() {
	for index, camera := range r.history.Cameras {
		for _, request := range camera.FootageRequests {
			period := request.Replay.Range
			start, end := media.Instant(period.Start.Sub(r.history.Origin)), media.Instant(period.End.Sub(r.history.Origin))
			var size float64
			for _, frame := range camera.Devices[0].Series[media.SeriesMain] {
				if frame.Track == media.TrackVideo && frame.IsKeyframe && frame.Captured <= start {
					size = 0
				}
				if frame.Captured < end {
					size += float64(frame.Size)
				}
			}
			for _, frame := range camera.Devices[0].Series[media.TrackAudio.Series()] {
				if start <= frame.Captured && frame.Captured < end {
					size += float64(frame.Size)
				}
			}
			vehicle := r.plan.Cameras[index].Vehicle
			transferTime := bound.ComputeTransferTime(vehicle.Paths, size, request.Requested, r.plan.DrainEnd, func(now media.Instant) float64 {
				return r.plan.GetLiveRate(vehicle, now)
			})
			request.Bound = max(transferTime, end.Sub(request.Requested))
		}
	}
}

package sim

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
)

const (
	// replayIdleTimeout ends a replay that delivers nothing for this long.
	replayIdleTimeout = 30 * time.Second
	// finalReplayMargin widens the final replay, so that it finds frames with a wrong capture time.
	finalReplayMargin = time.Hour
	replayRepeatDelay = time.Second
	// minReplayWorkerCount hides the round trips of short replays.
	minReplayWorkerCount = 8
)

// runReplayEvent starts one new client for each camera of action. replays receives their records.
func (r *run) runReplayEvent(ctx context.Context, action plan.Action, replays []*history.Replay) error {
	var group errgroup.Group
	for i, index := range action.Cameras {
		group.Go(func() error {
			api, err := client.New(r.getClientConfig(action.NodeOrders[i]))
			if err != nil {
				return err
			}
			defer api.Close()
			r.readUploadedReplay(ctx, api, index, replays[i])
			return nil
		})
	}
	return group.Wait()
}

// readUploadedReplay reads again, as the console does, while the camera has uploaded nothing of the range. The first
// read makes the cluster request the footage. replay gets the last read that the cluster answered.
func (r *run) readUploadedReplay(ctx context.Context, api *client.Client, cameraIndex int, replay *history.Replay) {
	request, camera := *replay, r.history.Cameras[cameraIndex].ID
	r.readReplay(ctx, api, camera, replay)
	ctx, cancel := r.limitToRevocation(ctx, cameraIndex)
	defer cancel()
	isNotUploaded := func(gap history.ReplayedGap) bool { return gap.Reason == history.StateNotUploaded }
	for len(replay.Frames) == 0 && slices.ContainsFunc(replay.Gaps, isNotUploaded) && r.waitWithinDrain(ctx, r.clock.now().Add(replayRepeatDelay)) {
		next := request
		if r.readReplay(ctx, api, camera, &next); next.Error == "" {
			*replay = next
		}
	}
}

// addReplayRecords adds the history's records for a replay event.
func (r *run) addReplayRecords(action plan.Action) (replays []*history.Replay) {
	end := r.history.Origin.Add(action.Start.Sub(0))
	for _, index := range action.Cameras {
		replay := &history.Replay{
			Requested: action.Start, FirstFrame: media.Never,
			Range: media.TimeRange{Start: end.Add(-action.Length.Duration()), End: end},
		}
		camera := r.history.Cameras[index]
		camera.Replays, replays = append(camera.Replays, replay), append(replays, replay)
	}
	return replays
}

// replayAllCameras reads back every camera's whole recording, through all running nodes in parallel.
func (r *run) replayAllCameras(ctx context.Context) error {
	r.printProgress("verification: replaying %d cameras", len(r.history.Cameras))
	nodes := r.target.listRunningNodes(ctx)
	if len(nodes) == 0 {
		nodes = []int{0} // Every replay fails, and records why.
	}
	workerCount := max(runtime.GOMAXPROCS(0), len(nodes)/r.share.Count, minReplayWorkerCount)
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() error {
			first := (r.share.Index*workerCount + worker) % len(nodes)
			api, err := client.New(r.getClientConfig(slices.Concat(nodes[first:], nodes[:first])))
			if err != nil {
				return err
			}
			defer api.Close()
			for index := worker; index < len(r.history.Cameras) && ctx.Err() == nil; index += workerCount {
				camera, margin := r.history.Cameras[index], finalReplayMargin+r.plan.Cameras[index].ClockOffset.Abs()+r.plan.Cameras[index].Backlog
				camera.FinalReplay = history.Replay{
					Requested: r.clock.now(), FirstFrame: media.Never,
					Range:  client.NewTimeRange(r.history.Origin.Time().Add(-margin), time.Now().Add(margin)),
					Frames: make([]history.ReplayedFrame, 0, len(camera.Devices[0].Series[media.SeriesMain])),
				}
				r.readReplay(ctx, api, camera.ID, &camera.FinalReplay)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// readReplay reads replay.Range and records the outcome in replay.
func (r *run) readReplay(ctx context.Context, api *client.Client, camera media.CameraID, replay *history.Replay) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(replayIdleTimeout, cancel)
	defer idleTimer.Stop()
	for item, err := range api.Replay(ctx, camera, replay.Range, client.TrackAudio) {
		idleTimer.Reset(replayIdleTimeout)
		switch frame := &item.Frame; {
		case err != nil:
			replay.Error = err.Error()
		case item.Gap != nil:
			replay.Gaps = append(replay.Gaps, history.ReplayedGap(*item.Gap))
		default:
			if replay.FirstFrame == media.Never {
				replay.FirstFrame = r.clock.now()
			}
			replay.Frames = append(replay.Frames, history.ReplayedFrame{
				Sequence:      frame.Sequence,
				Hash:          history.HashPayload(frame.Payload),
				CaptureTime:   frame.CaptureTime,
				IsKeyframe:    frame.IsKeyframe(),
				IsEstimated:   frame.Flags&media.FlagEstimatedTime != 0,
				UncertaintyMs: uint32(frame.TimeUncertainty.Milliseconds()),
			})
		}
	}
}

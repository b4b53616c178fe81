package sim

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
)

const timelineInterval = time.Second

// probeTimelines reads a random camera's timeline from a random node each second, from the end of warm-up until ctx ends.
// The shares of a run take turns.
func (r *run) probeTimelines(ctx context.Context) error {
	clients := make([]*client.Client, len(r.nodes))
	for index := range clients {
		api, err := client.New(r.getClientConfig([]int{index}))
		if err != nil {
			return err
		}
		defer api.Close()
		clients[index] = api
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	random := r.plan.Scenario.Seed.Derive("timeline", r.share.Index).NewRandom("targets")
	first := r.plan.Measured.Start.Add(timelineInterval/2 + time.Duration(r.share.Index)*timelineInterval)
	for next := first; r.clock.waitUntil(ctx, next); next = next.Add(time.Duration(r.share.Count) * timelineInterval) {
		camera, node := r.history.Cameras[random.IntN(len(r.history.Cameras))], random.IntN(len(r.nodes))
		requests.Go(func() { r.readTimeline(ctx, clients[node], node, camera) })
	}
	return nil
}

// readTimeline records the answer of one node, if it gives one.
func (r *run) readTimeline(ctx context.Context, api *client.Client, node int, camera *history.Camera) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record := &history.Timeline{Node: node, Requested: r.clock.now()}
	timeline, err := api.GetTimeline(ctx, camera.ID, media.TimeRange{Start: r.history.Origin, End: r.history.Origin.Add(record.Requested.Sub(0))})
	if err != nil {
		return
	}
	record.Answered = r.clock.now()
	for _, part := range timeline.Ranges {
		record.Ranges = append(record.Ranges, history.TimelineRange(part))
	}
	r.timelineMutex.Lock()
	defer r.timelineMutex.Unlock()
	camera.Timelines = append(camera.Timelines, record)
}

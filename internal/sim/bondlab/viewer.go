package bondlab

import (
	"bytes"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
)

// clusterDelay stands for relay, replication and fan-out.
const clusterDelay = 8 * time.Millisecond

// viewer checks one camera's deliveries and logs the live ones, from which each feed is measured after the run.
type viewer struct {
	camera *camera
	// feeds are the times of the camera's subscriptions.
	feeds    []plan.Interval
	lastLive media.SeriesSequences
	// lastCapture is the capture time of the newest live picture of either rate.
	lastCapture media.Instant
	// liveSequences is in order of arrival.
	liveSequences []media.Sequence
	delay         media.DelayMeter
}

// listFeeds returns a camera's subscriptions. Those that open in the warm-up count as open from its start.
func listFeeds(schedule *plan.Plan, cameraIndex int) (feeds []plan.Interval) {
	for _, viewer := range schedule.Viewers {
		for _, feed := range viewer.Feeds {
			if feed.Camera != cameraIndex {
				continue
			}
			if feed.Start < schedule.Measured.Start {
				feed.Start = 0
			}
			feeds = append(feeds, feed.Interval)
		}
	}
	return feeds
}

func (v *viewer) countFeeds(now media.Instant) (count int) {
	for _, feed := range v.feeds {
		if feed.Contains(now) {
			count++
		}
	}
	return count
}

func (v *viewer) findDemand(now media.Instant) media.Demand {
	if v.countFeeds(now) > 0 {
		return media.DemandWatched | media.DemandEitherRate
	}
	return 0
}

func (v *viewer) observeDelivery(delivery *media.Delivery) error {
	sequence := delivery.Sequence
	frame, previous := v.camera.frames.findFrame(sequence), v.lastLive[sequence.Series()]
	switch {
	case !bytes.Equal(delivery.Payload, frame.Payload()) || delivery.Track != frame.Track:
		return fmt.Errorf("frame %d has a corrupt payload or track", sequence)
	case !delivery.Live:
		return nil
	case sequence <= previous || sequence != previous+1 && !frame.IsKeyframe:
		return fmt.Errorf("live frame %d is not decodable after frame %d", sequence, previous)
	case delivery.EarliestCapture > frame.CaptureTime:
		return fmt.Errorf("frame %d has earliest capture %d, after its capture at %d",
			sequence, delivery.EarliestCapture, frame.CaptureTime)
	}
	frame.liveAt, frame.earliestCapture = v.camera.now.Add(clusterDelay), delivery.EarliestCapture
	v.lastLive.Advance(sequence)
	v.liveSequences = append(v.liveSequences, sequence)
	if frame.Track.IsVideo() {
		v.delay.ObserveAge(frame.liveAt.Sub(delivery.EarliestCapture))
		v.lastCapture = max(v.lastCapture, frame.CaptureTime)
	}
	return nil
}

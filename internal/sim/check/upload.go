package check

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// idleDelay is how long after its last viewer or request an on_demand camera counts as idle.
const idleDelay = time.Minute

// uploadTotals accumulates the figures of footage requests and of idle cameras.
type uploadTotals struct {
	RequestTime            report.Distribution
	BoundRatios            []float64
	IdleBytes, IdleSeconds int64
}

func (t *uploadTotals) merge(other *uploadTotals) {
	t.RequestTime.Merge(&other.RequestTime)
	t.BoundRatios = append(t.BoundRatios, other.BoundRatios...)
	t.IdleBytes += other.IdleBytes
	t.IdleSeconds += other.IdleSeconds
}

func (t *uploadTotals) summarize(result *report.Report) {
	result.Request = report.Request{CompleteMs: t.RequestTime.Summarize(), BoundRatio: report.FindMedian(t.BoundRatios)}
	result.Uplink.IdleKbps = report.Divide(float64(t.IdleBytes)*8/1000, float64(t.IdleSeconds))
}

// checkFootageRequests measures the camera's requests. One whose replay lacks a frame that the final replay has in
// its range never completed, whatever the cluster told its client.
func (c *cameraChecker) checkFootageRequests() {
	for _, request := range c.camera.FootageRequests {
		c.checkReplay(&request.Replay)
		var replayed media.SequenceSet
		for _, frame := range request.Replay.Frames {
			replayed.AddSequence(frame.Sequence)
		}
		completed, period := request.Completed, request.Replay.Range
		if slices.ContainsFunc(c.camera.FinalReplay.Frames, func(frame history.ReplayedFrame) bool {
			return period.Start <= frame.CaptureTime && frame.CaptureTime < period.End && !replayed.Contains(frame.Sequence)
		}) {
			completed = media.Never
		}
		if completed == media.Never && c.revokeRequested != media.Never {
			continue
		}
		duration := c.completeAtEnd(completed).Sub(request.Requested)
		c.Upload.RequestTime.Add(duration)
		if request.Bound > 0 {
			c.Upload.BoundRatios = append(c.Upload.BoundRatios, duration.Seconds()/request.Bound.Seconds())
		}
	}
}

// measureIdleRate adds the whole seconds of the measured time in which an on_demand camera is idle. Nobody acknowledges
// an alert, so it keeps its camera busy. A replay requests its footage.
func (c *cameraChecker) measureIdleRate() {
	meteredBytes := c.camera.Devices[0].MeteredBytes
	if len(meteredBytes) == 0 {
		return
	}
	type interval struct{ start, end media.Instant }
	busyTimes := []interval{{c.revokeRequested, media.Never}}
	for _, subscription := range c.camera.Subscriptions {
		busyTimes = append(busyTimes, interval{subscription.Start, subscription.End.Add(idleDelay)})
	}
	for _, request := range c.camera.FootageRequests {
		busyTimes = append(busyTimes, interval{request.Requested, c.completeAtEnd(request.Completed).Add(idleDelay)})
	}
	for _, replay := range c.camera.Replays {
		busyTimes = append(busyTimes, interval{replay.Requested, replay.Requested.Add(idleDelay)})
	}
	for _, alert := range c.history.Alerts {
		if alert.Camera == c.camera.ID {
			busyTimes = append(busyTimes, interval{alert.Pressed, media.Never})
		}
	}
	for second, byteCount := range meteredBytes {
		start := media.Instant(time.Duration(second) * time.Second)
		isBusy := func(busy interval) bool { return busy.start < start.Add(time.Second) && start < busy.end }
		if start >= c.history.WarmupEnd && !slices.ContainsFunc(busyTimes, isBusy) {
			c.Upload.IdleBytes += int64(byteCount)
			c.Upload.IdleSeconds++
		}
	}
}

package check

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// checkSubscriptions checks and measures every subscription of the camera.
func (c *cameraChecker) checkSubscriptions(countBound func(getWeight func(media.Instant) int) int) {
	live := cameraLive{totals: [2]*liveTotals{&c.Live, &c.group.Live}}
	if len(c.camera.Subscriptions) > 0 {
		live.indexCaptureTimes(c.camera.Devices[0])
	}
	for _, subscription := range c.camera.Subscriptions {
		c.checkOrder(subscription)
		view := newView(c.camera, subscription.Start, c.identifyDeliveries(subscription))
		screen := view.applyPlayout()
		c.checkSamples(subscription, view, screen, &live)
		c.measureRecovery(subscription, view)
		start, end := max(subscription.Start, c.history.WarmupEnd), min(subscription.End, c.revokeRequested)
		if subscription.IsLimited {
			c.SlowSwitches.addView(view, start, end)
			continue
		}
		frozenTime := screen.measureFrozenTime(start, end)
		for _, totals := range live.totals {
			totals.FrozenSeconds += frozenTime.Seconds()
			totals.Switches.addView(view, start, end)
		}
		c.measureOperation(&c.JoinFirstFrame, subscription.Start, c.completeAtClose(subscription, view.findFirstPicture()))
		c.measureOperation(&c.JoinLive, subscription.Start, c.completeAtClose(subscription, view.findLive(subscription.Start)))
		live.addFrames(view, start, min(subscription.End.Add(-bound.OnTimeLimit), end))
	}
	live.finishCamera(countBound)
	for _, instant := range c.camera.Devices[0].KeyframeRequests {
		if c.isCounted(instant) {
			c.Counts.Join.KeyframeRequests++
		}
	}
}

// completeAtClose ends an operation that never completed when its viewer closed the feed. A feed that
// lasts to the end of capture stays open during the drain.
func (c *cameraChecker) completeAtClose(subscription *history.Subscription, completion media.Instant) media.Instant {
	if completion == media.Never && subscription.End < min(c.history.CaptureEnd, c.revokeRequested) {
		return subscription.End
	}
	return completion
}

// checkOrder checks that the sequences of each series rise and that gap messages account for each jump exactly.
func (c *cameraChecker) checkOrder(subscription *history.Subscription) {
	var states [media.SeriesCount]struct {
		highest       media.Sequence
		reported      media.SequenceSet
		reportedCount uint64
	}
	gaps := subscription.Gaps
	for i, delivery := range subscription.Deliveries {
		for ; len(gaps) > 0 && gaps[0].DeliveryCount == i; gaps = gaps[1:] {
			state := &states[gaps[0].Range.Start.Series()]
			state.reported.Add(gaps[0].Range)
			state.reportedCount += gaps[0].Range.Len()
		}
		state := &states[delivery.Sequence.Series()]
		missing := media.SequenceRange{Start: state.highest + 1, End: delivery.Sequence}
		switch {
		case state.highest == 0:
		case delivery.Sequence <= state.highest:
			c.addViolation(report.Order, delivery.Time, "viewer %d received sequence %d after %d",
				subscription.Viewer, delivery.Sequence, state.highest)
		case missing.Len() > 0 && (state.reportedCount != missing.Len() || state.reported[0] != missing):
			c.addViolation(report.UnreportedGap, delivery.Time, "viewer %d missed %v, and its gap messages cover %v",
				subscription.Viewer, missing, state.reported)
		}
		state.highest = max(state.highest, delivery.Sequence)
		state.reported, state.reportedCount = nil, 0
	}
}

// identifyDeliveries returns the deliveries that match a captured frame, and reports the others.
func (c *cameraChecker) identifyDeliveries(subscription *history.Subscription) []arrival {
	arrivals := make([]arrival, 0, len(subscription.Deliveries))
	for _, delivery := range subscription.Deliveries {
		frame, location := c.frames.Find(delivery.Sequence, delivery.Hash, delivery.IsKeyframe)
		if frame == nil {
			c.addViolation(report.CorruptFrame, delivery.Time, "viewer %d received bytes that were not captured as sequence %d", subscription.Viewer, delivery.Sequence)
			continue
		}
		c.checkFencing(frame, "delivered", delivery.Epoch)
		arrivals = append(arrivals, arrival{delivery.Time, frame, location, delivery.IsHidden, delivery.PlayoutDelay})
	}
	return arrivals
}

func (c *cameraChecker) checkSamples(subscription *history.Subscription, view, screen *view, live *cameraLive) {
	for _, sample := range subscription.Samples {
		age, hasPicture := view.getPictureAge(sample.Time)
		displayedAge, _ := screen.getPictureAge(sample.Time)
		if sample.IsLive && displayedAge > bound.OnTimeLimit {
			c.addViolation(report.UnmarkedDelay, sample.Time, "viewer %d marked a picture of age %v as live", subscription.Viewer, displayedAge)
		}
		switch {
		case !c.isCounted(sample.Time):
		case subscription.IsLimited:
			c.SlowPictureAge.Add(age)
		default:
			live.addSample(age, displayedAge, hasPicture, sample.IsLive)
		}
	}
}

// measureRecovery adds the subscription's figures for the camera's reconnects and the node faults.
func (c *cameraChecker) measureRecovery(subscription *history.Subscription, view *view) {
	for _, reconnect := range c.camera.Reconnects {
		if subscription.Start <= reconnect && reconnect < subscription.End {
			c.measureOperation(&c.ReconnectLive, reconnect, c.completeAtClose(subscription, view.findLive(reconnect)))
		}
	}
	c.measureFailovers(subscription, view)
}

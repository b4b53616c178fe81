package fanout

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// videoChoice is a cursor's choice between the main and the low-rate video. The agent does not announce
// its own switches: they show in which series has the newer picture.
type videoChoice struct {
	// current is the series that is sent, and preferred the one that is sent while both are on time.
	current, preferred media.Series
	// demand is the cursor's demand when its stream was last told of it.
	demand media.Demand
	// isDownlinkLimited is set, at limitedAt, when the connection has no room for this feed's main video.
	isDownlinkLimited bool
	limitedAt         media.Instant
	// slowStartEnd is that of the Subscription. Before mainHeldUntil no main video is sent, because the low rate is about to start.
	slowStartEnd, mainHeldUntil media.Instant
	// limitedKeyframe is the newest main keyframe that arrived while the viewer needed the low rate.
	limitedKeyframe media.Sequence
	// newestPicture is the earliest capture of the newest picture sent.
	newestPicture media.Instant
	// skippedUntil precedes the frame at which each series was last entered.
	skippedUntil media.SeriesSequences
}

const (
	// lowRateWait is the usual time from a demand for the low rate until the camera has sent its GOP so far.
	lowRateWait = 500 * time.Millisecond
	// A feed in slow start gets its low rate slowStartLag behind, until the first main keyframe or maxLagDuration after the slow start.
	// Viewers skip about that much video at a change of track, which would otherwise be a freeze.
	slowStartLag   = 250 * time.Millisecond
	maxLagDuration = 4 * time.Second
)

func isVideoSeries(series media.Series) bool {
	return series == media.SeriesMain || series == media.SeriesLow
}

// startSlowly keeps a new viewer's first round trips for the low rate.
func (c *cursor) startSlowly(now, slowStartEnd media.Instant) {
	if c.video.slowStartEnd = slowStartEnd; now < slowStartEnd && c.canUseLowRate() && c.isNewTo(media.SeriesMain) {
		c.video.mainHeldUntil = now.Add(lowRateWait)
		time.AfterFunc(lowRateWait, c.markPending)
	}
}

// isHeldBySlowStart reports whether next, which the cursor would otherwise send, must wait.
func (c *cursor) isHeldBySlowStart(now media.Instant, next *entry) bool {
	if c.video.mainHeldUntil == 0 || c.lastSent[media.SeriesMain] != 0 {
		return false
	}
	if next.Sequence.Series() == media.SeriesMain {
		return now < c.video.mainHeldUntil
	}
	return next.Track == media.TrackLowVideo && c.lastSent[media.SeriesLow] != 0 && now < c.video.slowStartEnd.Add(maxLagDuration) &&
		c.stream.caches[media.SeriesLow].newestPicture.Sub(next.earliestCapture) < slowStartLag
}

// needsLowRate reports whether the viewer prefers the low rate whatever the capacity of its connection.
func (c *cursor) needsLowRate() bool {
	return c.options.IsDecoderLimited || c.options.IsKeyframesOnly || !c.canDecode(media.SeriesMain)
}

// updatePreference follows the viewer's limits. After they end, the low rate stays preferred until the next
// main keyframe, because the GOP so far would be a burst that stalls a connection with little spare capacity.
func (c *cursor) updatePreference(now media.Instant) {
	preferred, lastKeyframe := c.video.preferred, c.stream.caches[media.SeriesMain].lastKeyframe
	switch {
	case !c.canUseLowRate():
		preferred, c.video.current = media.SeriesMain, media.SeriesMain
	case c.video.isDownlinkLimited || c.share.level != egress.LevelFull || now < c.video.slowStartEnd || c.needsLowRate():
		preferred, c.video.limitedKeyframe = media.SeriesLow, lastKeyframe
	case lastKeyframe > c.video.limitedKeyframe:
		preferred = media.SeriesMain
	}
	if preferred != c.video.preferred || c.video.demand != c.demand() {
		c.video.preferred = preferred
		c.video.demand = c.demand()
		c.stream.updateDemand(now)
	}
}

// chooseVideo changes the video series if the other is due and can be entered.
func (c *cursor) chooseVideo(now media.Instant) {
	c.updatePreference(now)
	s := c.stream
	if !c.canUseLowRate() || s.isLoading() {
		return
	}
	main, low := &s.caches[media.SeriesMain], &s.caches[media.SeriesLow]
	chosen := media.ChooseVideoSeries(c.video.current, c.video.preferred, low.newestPicture.Sub(main.newestPicture), now.Sub(main.newestPicture))
	switch {
	case !c.canDecode(media.SeriesMain):
		chosen = media.SeriesLow
	case low.upstreamPosition() == 0:
		chosen = media.SeriesMain
	case main.upstreamPosition() == 0:
		chosen = media.SeriesLow
	}
	if chosen == c.video.current {
		return
	}
	if first := c.findEntryPoint(chosen); first != 0 {
		c.video.current, c.video.skippedUntil[chosen] = chosen, first-1
		c.enteredAt = now
		s.hub.metrics.rateSwitches.Inc()
	}
}

// findEntryPoint returns the frame with which to resume series, or zero if none is decodable. It is the last
// one that leaves no interval without pictures, or the newest keyframe for a viewer who is short of capacity, or was at the previous one.
func (c *cursor) findEntryPoint(series media.Series) (first media.Sequence) {
	unsent := c.stream.caches[series].entriesAfter(c.lastSent[series])
	for index := range unsent {
		e := &unsent[index]
		isDecodable := e.IsKeyframe() || e.Sequence == c.lastSent[series]+1
		isFirstOutdated := first == 0 || series == media.SeriesMain && first <= c.video.limitedKeyframe
		if isDecodable && (isFirstOutdated || e.earliestCapture <= c.video.newestPicture || c.video.preferred == media.SeriesLow) {
			first = e.Sequence
		}
	}
	return first
}

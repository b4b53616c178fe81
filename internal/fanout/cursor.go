package fanout

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// maxLag is how long a frame may wait for a viewer before the viewer skips to a newer keyframe.
const maxLag = time.Second

// priority orders the frames that wait for one connection.
type priority int

const (
	priorityNonVideo priority = iota
	priorityKeyframe
	priorityDelta
	priorityCount
)

// cursor is one subscription's progress in one stream. It changes only with the stream's mutex, and only its Viewer changes
// the fields other than share and enteredAt.
type cursor struct {
	id      SubscriptionID
	stream  *stream
	options Options
	isGuest bool
	// epoch, sourceDelay and lastSent are those of the frames that the viewer has.
	epoch       media.Epoch
	sourceDelay media.SourceDelay
	lastSent    media.SeriesSequences
	// enteredAt is when the cursor was opened or changed its video series. No frame has waited longer.
	enteredAt media.Instant
	openedAt  media.Instant
	video     videoChoice
	share     bandwidthShare
	// pending is set when the stream may have a frame for this cursor. It saves locking idle streams.
	pending atomic.Bool
	onReady func()
}

func (c *cursor) markPending() {
	if !c.pending.Swap(true) {
		c.onReady()
	}
}

func (c *cursor) acceptsSeries(series media.Series) bool {
	return series == media.SeriesMain || c.options.FurtherSeries.Contains(series)
}

func (c *cursor) demand() media.Demand {
	switch {
	case !c.canUseLowRate():
		return media.DemandWatched | media.DemandMainOnly
	case c.video.preferred == media.SeriesLow:
		return media.DemandWatched | media.DemandEitherRate | media.DemandLow
	default:
		return media.DemandWatched | media.DemandEitherRate
	}
}

// takeItem returns the priority of the cursor's next frame, or priorityCount if there is none. Unless that
// priority is after lowest, it also returns the frame and moves past it.
func (c *cursor) takeItem(now media.Instant, lowest priority) (Item, priority) {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	next := c.selectEntry(now)
	if next == nil {
		c.pending.Store(false)
		return Item{}, priorityCount
	}
	if next.priority() > lowest {
		return Item{}, next.priority()
	}
	if !c.passPacer(now, next) {
		c.pending.Store(false)
		return Item{}, priorityCount
	}
	c.stream.hub.pacer.takenBytes.Add(int64(len(next.Payload)))
	// A frame that two successive owners released may be cached here under the earlier epoch.
	c.epoch = max(c.epoch, next.epoch)
	next.RetainPayload()
	item := Item{Subscription: c.id, Frame: next.Frame, Epoch: c.epoch, EarliestCapture: next.earliestCapture, SourceDelay: next.sourceDelay}
	item.HasNewSourceDelay, c.sourceDelay = next.sourceDelay != c.sourceDelay, next.sourceDelay
	if last := c.lastSent[next.Sequence.Series()]; last != 0 && next.Sequence != last+1 {
		item.Gap = media.SequenceRange{Start: last + 1, End: next.Sequence}
		c.stream.hub.metrics.gaps.Inc()
	}
	c.lastSent.Advance(next.Sequence)
	if next.Track.IsVideo() {
		c.video.newestPicture = max(c.video.newestPicture, next.earliestCapture)
	}
	return item, next.priority()
}

// selectEntry returns the next frame of the first series that has one. Only one video series is sent at a time.
func (c *cursor) selectEntry(now media.Instant) *entry {
	if c.stream.epoch < c.epoch || c.share.level == egress.LevelRefused {
		return nil
	}
	c.chooseVideo(now)
	for _, series := range media.SeriesByPriority {
		if !c.acceptsSeries(series) || isVideoSeries(series) && series != c.video.current {
			continue
		}
		if next := c.selectEntryOf(now, series); next != nil && c.options.Codecs.Contains(next.VideoCodec()) && !c.isHeldBySlowStart(now, next) {
			return next
		}
	}
	return nil
}

// isNewTo reports whether the viewer has had no frame of series, nor of one that substitutes for it.
func (c *cursor) isNewTo(series media.Series) bool {
	if isVideoSeries(series) {
		return c.lastSent[media.SeriesMain] == 0 && c.lastSent[media.SeriesLow] == 0
	}
	return c.lastSent[series] == 0
}

// selectEntryOf is the delivery policy. A viewer gets the successor of its last frame, and after a gap
// the first keyframe, as long as it keeps up. A new or lagging viewer gets the newest keyframe. A
// lagging viewer with no keyframe ahead continues its GOP, which it may still catch up with.
func (c *cursor) selectEntryOf(now media.Instant, series media.Series) *entry {
	cached, last, isNew := &c.stream.caches[series], c.lastSent[series], c.isNewTo(series)
	if cached.lastSequence <= last || isNew && c.stream.isLoading() {
		return nil
	}
	unsent := cached.entriesAfter(max(last, c.video.skippedUntil[series]))
	if len(unsent) == 0 {
		return nil
	}
	hasKeyframeAhead := cached.lastKeyframe >= unsent[0].Sequence
	if (c.options.IsKeyframesOnly || c.share.level == egress.LevelKeyframes) && isVideoSeries(series) {
		if !hasKeyframeAhead {
			return nil
		}
		return &cached.entriesAfter(cached.lastKeyframe - 1)[0]
	}
	isTimely := func(e *entry) bool { return !isNew && now.Sub(max(e.arrivedAt, c.enteredAt)) < maxLag }
	if unsent[0].Sequence == last+1 && (isTimely(&unsent[0]) || !hasKeyframeAhead) {
		return &unsent[0]
	}
	for index := 0; hasKeyframeAhead && index < len(unsent); index++ {
		if e := &unsent[index]; e.Sequence == cached.lastKeyframe || e.IsKeyframe() && isTimely(e) {
			return e
		}
	}
	return nil
}

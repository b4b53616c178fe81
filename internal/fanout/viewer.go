package fanout

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// SubscriptionID names one of a viewer's feeds. The caller chooses it.
type SubscriptionID = uint32

// Options are the properties of a subscription that may change while it lasts.
type Options struct {
	// FurtherSeries are the series that the viewer accepts besides SeriesMain.
	FurtherSeries media.SeriesSet
	// IsDecoderLimited is set if the viewer cannot decode the main video in time.
	IsDecoderLimited bool
	// IsKeyframesOnly limits the video to keyframes, of the low rate if the viewer accepts that.
	IsKeyframesOnly bool
	// Codecs are those that the viewer decodes. It gets no picture in another.
	Codecs media.VideoCodecSet
}

// Subscription is a request for a camera's frames.
type Subscription struct {
	Options
	Camera media.CameraID
	// Epoch is the highest that the viewer received. No frame is delivered while this node knows only lower ones.
	Epoch media.Epoch
	// After holds the last frames that the viewer received. A series without one starts at its newest keyframe.
	After media.SeriesSequences
	// IsOnLowRate resumes the low-rate video, until the connection is known to have room for the main video.
	IsOnLowRate bool
	// IsGuest gives the viewer the node's bandwidth only after all others.
	IsGuest bool
	// SlowStartEnd is the time before which the connection cannot carry the main video. The feed starts on the low rate, if it has one.
	SlowStartEnd media.Instant
}

// Item is a frame for one subscription. Its sequence is above that of the previous item of its series, and
// its epoch is not below that of any previous item.
type Item struct {
	Subscription SubscriptionID
	// Frame has a reference of its own to the payload.
	Frame media.Frame
	Epoch media.Epoch
	// Gap is the range between the previous item of the series and this one. If it is not empty, Frame is a keyframe.
	Gap media.SequenceRange
	// EarliestCapture less SourceDelay is a lower bound on the capture time, on this process's clock.
	EarliestCapture media.Instant
	SourceDelay     media.SourceDelay
	// HasNewSourceDelay is set if SourceDelay differs from that of the subscription's previous item, or at first from zero.
	HasNewSourceDelay bool
}

// Viewer is the set of subscriptions that share one connection. One goroutine at a time uses it.
type Viewer struct {
	hub     *Hub
	onReady func()
	cursors []*cursor
	// nextIndex is where the round-robin search of cursors starts.
	nextIndex int
	// No feed returns to the main video before nextUpgradeAt, which is upgradeBackoff after the last drop.
	nextUpgradeAt  media.Instant
	upgradeBackoff time.Duration
}

// NewViewer returns a viewer with no subscription. The caller must close it. onReady is called when TakeItem, having
// returned false, may have an item again. It must not block or call the hub.
func (h *Hub) NewViewer(onReady func()) *Viewer { return &Viewer{hub: h, onReady: onReady} }

// AddSubscription starts delivering frames. It replaces a subscription with that id.
func (v *Viewer) AddSubscription(now media.Instant, id SubscriptionID, request Subscription) {
	v.Unsubscribe(id)
	s := v.hub.lockStream(request.Camera)
	defer s.mutex.Unlock()
	c := &cursor{
		id: id, stream: s, options: request.Options, isGuest: request.IsGuest, epoch: request.Epoch, lastSent: request.After,
		enteredAt: now, openedAt: now, onReady: v.onReady,
	}
	c.share = c.getInitialShare(now, request.After != media.SeriesSequences{})
	if request.IsOnLowRate && c.acceptsSeries(media.SeriesLow) {
		c.video = videoChoice{current: media.SeriesLow, isDownlinkLimited: true, limitedAt: now}
	}
	c.startSlowly(now, request.SlowStartEnd)
	v.cursors, s.cursors = append(v.cursors, c), append(s.cursors, c)
	v.hub.addFeeds(1, len(s.cursors)-1)
	for _, series := range media.SeriesByPriority {
		cached, last := &s.caches[series], request.After[series]
		// A node with no viewer may have dropped history that its source still has.
		lacksHistory := len(s.cursors) == 1 && cached.startsAfterSuccessorOf(last)
		if c.acceptsSeries(series) && (lacksHistory || cached.hasSkippedFramesFor(last)) {
			s.fetchAgain(series)
		} else if series == media.SeriesMain {
			s.restoreHeadFor(last)
		}
	}
	c.updatePreference(now)
	s.updateDemand(now)
	s.updateSource(now)
	c.markPending()
}

// SetOptions changes the options of the subscription with that id, if there is one.
func (v *Viewer) SetOptions(now media.Instant, id SubscriptionID, options Options) {
	index := v.findCursor(id)
	if index < 0 {
		return
	}
	c := v.cursors[index]
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	c.options = options
	c.updatePreference(now)
	c.stream.updateDemand(now)
	c.markPending()
}

// Unsubscribe ends the subscription with that id, if there is one.
func (v *Viewer) Unsubscribe(id SubscriptionID) {
	index := v.findCursor(id)
	if index < 0 {
		return
	}
	removed := v.cursors[index]
	v.cursors = slices.Delete(v.cursors, index, index+1)
	s := removed.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool { return c == removed })
	v.hub.addFeeds(-1, len(s.cursors))
	s.updateDemand(v.hub.config.Now())
}

// Close ends all subscriptions.
func (v *Viewer) Close() {
	for len(v.cursors) > 0 {
		v.Unsubscribe(v.cursors[0].id)
	}
}

// TakeItem returns the next frame to send. Audio and keyframes come first and feeds take turns, so a slow
// connection carries those of every feed, and as many other frames as fit between them.
func (v *Viewer) TakeItem(now media.Instant) (Item, bool) {
	lowest, pendingCount := priorityNonVideo, 0
	for _, c := range v.cursors {
		if c.pending.Load() {
			prefetch.Value(c.stream)
			if pendingCount++; pendingCount > 1 {
				break
			}
		}
	}
	if pendingCount <= 1 {
		lowest = priorityDelta
	}
	for lowest < priorityCount {
		highestLeft := priorityCount
		for offset := range v.cursors {
			index := (v.nextIndex + offset) % len(v.cursors)
			if c := v.cursors[index]; c.pending.Load() {
				item, itemPriority := c.takeItem(now, lowest)
				if itemPriority <= lowest {
					v.nextIndex = index + 1
					return item, true
				}
				highestLeft = min(highestLeft, itemPriority)
			}
		}
		lowest = highestLeft
	}
	return Item{}, false
}

// IsOffline reports whether the camera of subscription id is known to be out of contact.
func (v *Viewer) IsOffline(id SubscriptionID) bool {
	index := v.findCursor(id)
	if index < 0 {
		return false
	}
	s := v.cursors[index].stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isOffline()
}

// NeedsOtherNode reports whether this node is unhealthy, or has no route to the owner of a subscribed
// camera that another node reaches.
func (v *Viewer) NeedsOtherNode() bool {
	return v.hub.CheckHealth() != nil || slices.ContainsFunc(v.cursors, func(c *cursor) bool {
		c.stream.mutex.Lock()
		defer c.stream.mutex.Unlock()
		return c.stream.isServedOnlyByPeers()
	})
}

func (v *Viewer) findCursor(id SubscriptionID) int {
	return slices.IndexFunc(v.cursors, func(c *cursor) bool { return c.id == id })
}

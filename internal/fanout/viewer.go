package fanout

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// SubscriptionID names one of a viewer's feeds. The caller chooses it.
type SubscriptionID = uint32

// Position is the last frame that a viewer received of a camera. A zero Sequence starts at the
// newest keyframe. No frame is delivered while this node knows only epochs below Epoch.
type Position struct {
	Epoch    media.Epoch
	Sequence media.Sequence
}

// Item is a frame for one subscription. Its sequence is above, and its epoch not below, those of the
// subscription's previous item.
type Item struct {
	Subscription SubscriptionID
	Frame        media.Frame
	Epoch        media.Epoch
	// Gap is the range between the previous item and this one. If it is not empty, Frame is a keyframe.
	Gap media.SequenceRange
	// EarliestCapture is a lower bound on the capture time, on this process's clock.
	EarliestCapture media.Instant
}

// Viewer is the set of subscriptions that share one connection. One goroutine uses it.
type Viewer struct {
	hub     *Hub
	ready   chan struct{}
	cursors []*cursor
	// nextIndex is where the round-robin search of cursors starts.
	nextIndex int
}

// NewViewer returns a viewer with no subscription. The caller must close it.
func (h *Hub) NewViewer() *Viewer { return &Viewer{hub: h, ready: make(chan struct{}, 1)} }

// Ready receives a value when TakeItem, having returned false, may have an item again.
func (v *Viewer) Ready() <-chan struct{} { return v.ready }

// Subscribe starts delivering camera's frames after position. It replaces a subscription with that id.
func (v *Viewer) Subscribe(now media.Instant, id SubscriptionID, camera media.CameraID, position Position) {
	v.Unsubscribe(id)
	s := v.hub.lockStream(camera)
	defer s.mutex.Unlock()
	c := &cursor{id: id, stream: s, openedAt: now, position: position, ready: v.ready}
	v.cursors, s.cursors = append(v.cursors, c), append(s.cursors, c)
	v.hub.metrics.cursors.Inc()
	s.updateWatched(now)
	// A node with no viewer may have dropped history that the owner still has.
	lacksHistory := len(s.cursors) == 1 && s.cache.startsAfterSuccessorOf(position.Sequence)
	if !s.isOwned() && (lacksHistory || s.cache.hasSkippedFramesFor(position.Sequence)) {
		s.upstream = nil
		s.clearCache()
	}
	if s.upstream == nil {
		s.subscribeUpstream()
	}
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
	v.hub.metrics.cursors.Dec()
	s := removed.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool { return c == removed })
	s.updateWatched(v.hub.config.Now())
}

// Close ends all subscriptions.
func (v *Viewer) Close() {
	for len(v.cursors) > 0 {
		v.Unsubscribe(v.cursors[0].id)
	}
}

// TakeItem returns the next frame to send. Keyframes come first and feeds take turns, so a slow
// connection carries every feed's keyframes, and as many other frames as fit between them.
func (v *Viewer) TakeItem(now media.Instant) (Item, bool) {
	for _, keyframeOnly := range [...]bool{true, false} {
		for offset := range v.cursors {
			index := (v.nextIndex + offset) % len(v.cursors)
			if item, found := v.cursors[index].takeItem(now, keyframeOnly); found {
				v.nextIndex = index + 1
				return item, true
			}
		}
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

// NeedsOtherNode reports whether this node is isolated, or cannot reach the owner of a subscribed
// camera that another node reaches.
func (v *Viewer) NeedsOtherNode() bool {
	return v.hub.IsIsolated() || slices.ContainsFunc(v.cursors, func(c *cursor) bool {
		c.stream.mutex.Lock()
		defer c.stream.mutex.Unlock()
		return v.hub.isReachedOnlyByPeers(c.stream.owner)
	})
}

func (v *Viewer) findCursor(id SubscriptionID) int {
	return slices.IndexFunc(v.cursors, func(c *cursor) bool { return c.id == id })
}

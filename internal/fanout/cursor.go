package fanout

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// maxLag is how long a frame may wait for a viewer before the viewer skips to a newer keyframe.
const maxLag = time.Second

// cursor is one viewer's position in one stream. Only the viewer's goroutine changes its position.
type cursor struct {
	id       SubscriptionID
	stream   *stream
	openedAt media.Instant
	position Position
	// pending is set when the stream may have a frame for this cursor. It saves locking idle streams.
	pending atomic.Bool
	ready   chan<- struct{}
}

func (c *cursor) markPending() {
	if !c.pending.Swap(true) {
		wait.Notify(c.ready)
	}
}

// takeItem returns the cursor's next frame and moves past it. With keyframeOnly, it leaves any
// other frame for a later call.
func (c *cursor) takeItem(now media.Instant, keyframeOnly bool) (Item, bool) {
	if !c.pending.Load() {
		return Item{}, false
	}
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	last := c.position.Sequence
	next := c.selectEntry(now, c.stream.cache.getEntriesAfter(last))
	if next == nil {
		c.pending.Store(false)
		return Item{}, false
	}
	if keyframeOnly && !next.IsKeyframe() {
		return Item{}, false
	}
	// A frame that two successive owners released may be cached here under the earlier epoch.
	c.position = Position{Epoch: max(c.position.Epoch, next.epoch), Sequence: next.Sequence}
	c.pending.Store(next.Sequence < c.stream.cache.lastSequence)
	item := Item{Subscription: c.id, Frame: next.Frame, Epoch: c.position.Epoch, EarliestCapture: next.earliestCapture}
	if last != 0 && next.Sequence != last+1 {
		item.Gap = media.SequenceRange{Start: last + 1, End: next.Sequence}
		c.stream.hub.metrics.gaps.Inc()
	}
	return item, true
}

// selectEntry is the delivery policy. A viewer gets the successor of its last frame, and after a gap
// the first keyframe, as long as it keeps up. A new or lagging viewer gets the newest keyframe. A
// lagging viewer with no keyframe ahead continues its GOP, which it may still catch up with.
func (c *cursor) selectEntry(now media.Instant, unsent []entry) *entry {
	s, isNew := c.stream, c.position.Sequence == 0
	if len(unsent) == 0 || s.epoch < c.position.Epoch || isNew && s.upstream != nil && s.upstream.loading {
		return nil
	}
	isTimely := func(e *entry) bool { return !isNew && now.Sub(max(e.arrivedAt, c.openedAt)) < maxLag }
	hasKeyframeAhead := s.cache.lastKeyframe >= unsent[0].Sequence
	if !isNew && unsent[0].Sequence == c.position.Sequence+1 && (isTimely(&unsent[0]) || !hasKeyframeAhead) {
		return &unsent[0]
	}
	for index := 0; hasKeyframeAhead && index < len(unsent); index++ {
		if e := &unsent[index]; e.Sequence == s.cache.lastKeyframe || e.IsKeyframe() && isTimely(e) {
			return e
		}
	}
	return nil
}

package fanout

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
)

// meterTimeout is the silence after which old frames are due to the camera's own outage, and not to a queue.
const meterTimeout = time.Second

// feedMeter measures the delay of a camera's video from capture to this node.
type feedMeter struct {
	media.DelayMeter
	epoch         media.Epoch
	lastArrivedAt media.Instant
}

func (m *feedMeter) observeEntry(e *entry) {
	if !e.Track.IsVideo() {
		return
	}
	if e.epoch != m.epoch || e.arrivedAt.Sub(m.lastArrivedAt) > meterTimeout {
		m.DelayMeter = media.DelayMeter{}
	}
	m.epoch, m.lastArrivedAt = e.epoch, e.arrivedAt
	m.ObserveAge(e.arrivedAt.Sub(e.earliestCapture))
}

// TakeObservations appends the delay, since the previous call, and the viewer count of each camera that has either, or an alert.
func (h *Hub) TakeObservations(feeds []controller.Feed) []controller.Feed {
	now := h.config.Now()
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		feed := controller.Feed{Camera: s.camera, ViewerCount: len(s.cursors), IsWatched: s.loadDemand() != 0, IsAlerted: s.isAlerted}
		feed.Delay, feed.HasDelay = s.meter.TakeDelay(now)
		s.mutex.Unlock()
		if feed.HasDelay || feed.ViewerCount > 0 || feed.IsAlerted {
			feeds = append(feeds, feed)
		}
	}
	return feeds
}

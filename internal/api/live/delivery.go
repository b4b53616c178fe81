package live

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// MeasureDelivery describes the connections that have feeds.
func (h *Handler) MeasureDelivery(now media.Instant) (delivery egress.Delivery) {
	var delays []time.Duration
	for _, s := range h.listSessions() {
		s.mutex.Lock()
		if w := &s.writer.window; len(s.feeds) > 0 && w.lastAckAt != 0 {
			delays = append(delays, max(w.lastQueueDelay, w.queueDelay(now)))
			delivery.BytesPerSecond += w.getReadRate(now)
		}
		s.mutex.Unlock()
	}
	if delivery.ConnectionCount = len(delays); len(delays) > 0 {
		slices.Sort(delays)
		delivery.Delay = delays[len(delays)/10]
	}
	return delivery
}

// GetTakenBytes returns the part of fanout.Hub.GetTakenBytes that these connections have taken.
func (h *Handler) GetTakenBytes() int64 { return h.takenBytes.Load() }

func (h *Handler) listSessions() []*session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.sessions))
}

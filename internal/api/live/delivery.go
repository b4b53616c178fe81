package live

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// settlingDuration is the age below which a connection's shortest round trip may include a queue that was there when it opened.
const settlingDuration = 3 * time.Second

// MeasureDelivery describes the connections that have feeds. The delay is that of the settled ones, if there are any.
func (h *Handler) MeasureDelivery(now media.Instant) (delivery egress.Delivery) {
	var delays, settledDelays []time.Duration
	for _, s := range h.listSessions() {
		s.mutex.Lock()
		if w := &s.writer.window; len(s.feeds) > 0 && w.lastAckAt != 0 {
			delays = append(delays, max(w.lastQueueDelay, w.queueDelay(now)))
			if now.Sub(s.meter.startedAt) >= settlingDuration {
				settledDelays = append(settledDelays, delays[len(delays)-1])
			}
			delivery.BytesPerSecond += w.getReadRate(now)
		}
		s.mutex.Unlock()
	}
	if len(settledDelays) > 0 {
		delays = settledDelays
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

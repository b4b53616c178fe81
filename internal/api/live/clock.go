package live

import (
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

// maxDriftDivisor bounds the rate difference of the two clocks at 1,000 ppm.
const maxDriftDivisor = 1000

// viewerClock keeps a lower bound on the viewer's clock minus this process's. A request is sent
// before it arrives, so each one gives a bound, whose error is its one-way delay. A queue toward the
// viewer has no effect on it.
type viewerClock struct {
	leastOffset time.Duration
	sampledAt   media.Instant
	hasSample   bool
}

func (c *viewerClock) addSample(receivedAt media.Instant, sentAt protocol.Clock) {
	offset := time.Duration(sentAt)*time.Microsecond - time.Duration(receivedAt)
	if c.hasSample {
		offset = max(offset, c.leastOffset-receivedAt.Sub(c.sampledAt)/maxDriftDivisor)
	}
	*c = viewerClock{leastOffset: offset, sampledAt: receivedAt, hasSample: true}
}

// earliestReading returns a lower bound on what the viewer's clock read at instant.
func (c *viewerClock) earliestReading(instant media.Instant) protocol.Clock {
	return protocol.Clock(time.Duration(instant.Add(c.leastOffset)).Microseconds())
}

package live

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// A write costs about the same for one frame as for several. The least time between a connection's
// writes is zero up to unpacedFeedCount feeds on the node, and then grows. See journal/county.md.
const (
	unpacedFeedCount     = 100
	writeIntervalPerFeed = 400 * time.Microsecond
	maxWriteInterval     = 50 * time.Millisecond
	// joinDuration is how long after a subscribe request no write waits.
	joinDuration = 250 * time.Millisecond
)

// pacer decides when a connection may next write frames.
type pacer struct{ unpacedUntil, nextWriteAt media.Instant }

func (p *pacer) observeSubscribe(now media.Instant) {
	p.unpacedUntil, p.nextWriteAt = now.Add(joinDuration), now
}

func (p *pacer) observeWrite(now media.Instant, nodeFeedCount int64) {
	if now >= p.unpacedUntil {
		p.nextWriteAt = now.Add(min(time.Duration(nodeFeedCount-unpacedFeedCount)*writeIntervalPerFeed, maxWriteInterval))
	}
}

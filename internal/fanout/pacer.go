package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// paceBurst is the time for which a pacer lets frames through at once. It is the interval at which viewers are written to.
	paceBurst = 8 * time.Millisecond
	// maxPaceDelay limits the debt that frames which do not wait can leave.
	maxPaceDelay = time.Second
)

// pacer spreads the frames of a node's viewers over time, so that a crowd's copies of one keyframe wait in the cache, and not in
// the port's queue ahead of heartbeats and replication. Cursors are served in the order of their requests.
type pacer struct {
	// bytesPerSecond is zero without a limit.
	bytesPerSecond atomic.Int64
	// takenBytes counts the payloads that viewers have taken.
	takenBytes atomic.Int64

	mutex  sync.Mutex // A leaf lock.
	freeAt media.Instant
}

// reserveBytes returns when size bytes may be sent.
func (p *pacer) reserveBytes(now media.Instant, size int) media.Instant {
	rate := p.bytesPerSecond.Load()
	if rate == 0 {
		return now
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := min(max(p.freeAt, now), now.Add(maxPaceDelay))
	p.freeAt = start.Add(time.Duration(int64(size) * int64(time.Second) / rate))
	return start.Add(-paceBurst)
}

// passPacer reports whether the cursor may send next now. If not, it becomes pending again when it may.
func (c *cursor) passPacer(now media.Instant, next *entry) bool {
	pacer, share := &c.stream.hub.pacer, &c.share
	if !share.isPaced || !isVideoSeries(next.Sequence.Series()) {
		pacer.reserveBytes(now, len(next.Payload))
		return true
	}
	if share.releaseAt == 0 {
		if share.releaseAt = pacer.reserveBytes(now, len(next.Payload)); now < share.releaseAt {
			time.AfterFunc(share.releaseAt.Sub(now), c.releasePacedFrame)
		}
	}
	if now < share.releaseAt {
		return false
	}
	share.releaseAt = 0
	return true
}

func (c *cursor) releasePacedFrame() {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	if c.share.releaseAt != 0 {
		// The viewer may have read the clock before this call.
		c.share.releaseAt = 1
		c.markPending()
	}
}

// GetTakenBytes returns the size of all payloads that viewers have taken.
func (h *Hub) GetTakenBytes() int64 { return h.pacer.takenBytes.Load() }

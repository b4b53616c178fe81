package ingest

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// toleratedQueueDelay is the wait in the cluster for which agents make allowance themselves.
	toleratedQueueDelay = 30 * time.Millisecond
	maxAckClockLag      = 800 * time.Millisecond
)

// ackClock is the time at which acks are scheduled and dated. It lags real time by about the longest
// queue delay. An agent takes a packet that is missing from an ack for lost, so acks on real time would
// make it resend whatever waits in an overloaded cluster.
type ackClock struct {
	updatedAt media.Instant
	lag       time.Duration
}

// advance takes the longest queue delay of one poll. The lag changes slowly enough that the clock never
// stops, and that one burst of old datagrams has almost no effect.
func (c *ackClock) advance(now media.Instant, queueDelay time.Duration) {
	elapsed := min(now.Sub(c.updatedAt), shedWindow)
	target := min(max(queueDelay-toleratedQueueDelay, 0), maxAckClockLag)
	c.updatedAt, c.lag = now, min(max(target, c.lag-elapsed/8), c.lag+elapsed*3/4)
}

func (c *ackClock) getTime() media.Instant { return c.updatedAt.Add(-c.lag) }

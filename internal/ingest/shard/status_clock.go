package shard

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// maxClockDriftDivisor allows an agent's clock to be slower than this node's by 500 ppm.
const maxClockDriftDivisor = 2000

// statusClock dates the statuses of one session by the agent's clock. A status that has waited, in a modem or in the socket of a
// paused node, says nothing about the frames that were captured meanwhile.
type statusClock struct {
	// sentAt is the local time of the previous status, whose AgentStatus.SentAt was agentTime. Both are zero before the first.
	sentAt, agentTime media.Instant
}

// estimateAge returns for how much longer than the session's fastest status this one has been under way at now.
func (c *statusClock) estimateAge(now, arrivedAt, agentTime media.Instant) time.Duration {
	sentAt := min(arrivedAt, now)
	if elapsed := agentTime.Sub(c.agentTime); c.agentTime != 0 {
		sentAt = min(sentAt, c.sentAt.Add(elapsed+elapsed.Abs()/maxClockDriftDivisor))
	}
	c.sentAt, c.agentTime = sentAt, agentTime
	return now.Sub(sentAt)
}

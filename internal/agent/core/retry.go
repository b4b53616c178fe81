package core

import "example.com/fieldcam/internal/media"

// RetryHandshake ends the delay that follows a refusal. Call it once the cause of the refusal is gone.
func (c *Core) RetryHandshake(now media.Instant) {
	h := &c.handshake
	if h.refusalDelay = 0; h.refusal != nil && h.startAt != media.Never {
		h.startAt = now
	}
}

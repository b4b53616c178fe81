package core

import "example.com/fieldcam/internal/media"

// GetContactTime returns when the current session last received a datagram, or zero if there is none.
func (c *Core) GetContactTime() media.Instant {
	if c.session == nil {
		return 0
	}
	return c.onlineUntil.Add(-offlineTimeout)
}

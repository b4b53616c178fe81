package link

import "example.com/fieldcam/internal/media"

// tokenBucket is a policer that a path's capacity fills. It starts full.
type tokenBucket struct {
	capacity     *Capacity
	size, tokens float64
	filledUntil  media.Instant
}

// takeTokens reports whether a packet of size bytes conforms at now. A dropped packet takes no tokens.
func (b *tokenBucket) takeTokens(now media.Instant, size int) bool {
	for b.filledUntil < now {
		rate, until := b.capacity.RateAt(b.filledUntil)
		until = min(until, now)
		b.tokens = min(b.tokens+rate*until.Sub(b.filledUntil).Seconds(), b.size)
		b.filledUntil = until
	}
	if b.tokens < float64(size) {
		return false
	}
	b.tokens -= float64(size)
	return true
}

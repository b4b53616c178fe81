package bound

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// freezeThreshold is the longest interval between two displayed pictures that is not a freeze.
const freezeThreshold = 200 * time.Millisecond

// MeasureFreeze returns the part of [start, end) that is frozen because no picture is displayed between previous and next.
func MeasureFreeze(previous, next, start, end media.Instant) time.Duration {
	if next.Sub(previous) <= freezeThreshold {
		return 0
	}
	return max(min(next, end).Sub(max(previous, start)), 0)
}

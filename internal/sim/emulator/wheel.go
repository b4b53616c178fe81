package emulator

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// tickInterval is the resolution of the emulator's schedule.
	tickInterval = media.Instant(time.Millisecond)
	slotCount    = 256
)

// roundUpToTick returns the first tick at or after instant.
func roundUpToTick(instant media.Instant) media.Instant { return roundUp(instant, tickInterval) }

func roundDownToTick(instant media.Instant) media.Instant { return instant - instant%tickInterval }

func roundUp(instant, interval media.Instant) media.Instant {
	return (instant + interval - 1) / interval * interval
}

// timingWheel holds values until their tick. Values of one tick keep the order of their insertion.
type timingWheel[T any] struct {
	slots [slotCount][]wheelEntry[T]
}

type wheelEntry[T any] struct {
	tick  media.Instant
	value T
}

// add schedules value for a tick that has not expired yet.
func (w *timingWheel[T]) add(tick media.Instant, value T) {
	slot := &w.slots[tick/tickInterval%slotCount]
	*slot = append(*slot, wheelEntry[T]{tick, value})
}

// expire removes the values of tick and appends them to values.
func (w *timingWheel[T]) expire(tick media.Instant, values []T) []T {
	slot := &w.slots[tick/tickInterval%slotCount]
	later := (*slot)[:0]
	for _, entry := range *slot {
		if entry.tick <= tick {
			values = append(values, entry.value)
		} else {
			later = append(later, entry)
		}
	}
	*slot = later
	return values
}

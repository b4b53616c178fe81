package sim

import (
	"context"
	"time"

	"example.com/fieldcam/internal/media"
)

// clock is the simulator's own clock. Instant 0 is the start of warm-up.
type clock struct{ origin media.Instant }

func (c clock) now() media.Instant { return media.Now() - c.origin }

// waitUntil sleeps until instant, and reports whether ctx is still active.
func (c clock) waitUntil(ctx context.Context, instant media.Instant) bool {
	select {
	case <-time.After(instant.Sub(c.now())):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// runPeriodically calls task at each multiple of interval until ctx ends. It skips the multiples
// that pass while task runs.
func (c clock) runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for c.waitUntil(ctx, media.Instant(c.now().Sub(0).Truncate(interval)+interval)) {
		task()
	}
}

// pollUntil calls isDone at the given interval until it returns true, deadline passes or ctx ends.
func (c clock) pollUntil(ctx context.Context, deadline media.Instant, interval time.Duration, isDone func() bool) {
	for !isDone() && c.now() < deadline {
		if !c.waitUntil(ctx, min(deadline, c.now().Add(interval))) {
			return
		}
	}
}

package pebblemonitor

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// gatedScheduler allows no compaction before pebble.Open has succeeded. A failed Open neither waits for
// the compactions that it started nor stops the default scheduler's timer, and both then panic on the
// closed database. A constant concurrency limit needs no timer.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isOpen atomic.Bool
}

func newGatedScheduler() *gatedScheduler {
	return &gatedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s *gatedScheduler) allowCompactions() {
	s.isOpen.Store(true)
	// Returning a grant passes it to the compaction that was refused during Open, if there is one.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

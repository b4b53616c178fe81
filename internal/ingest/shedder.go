package ingest

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	shedWindow = 100 * time.Millisecond
	// The level rises while the mean queue delay of two windows in a row is above overloadDelay, so
	// that a single pause sheds nothing. It falls while the delay is below recoveryDelay.
	overloadDelay = 100 * time.Millisecond
	recoveryDelay = 70 * time.Millisecond
	// Below idleDelay the level falls by idleShedLevelFall per window instead of 1.
	idleDelay         = 8 * time.Millisecond
	idleShedLevelFall = 4
	// Levels up to backfillLevels pause the backfill of a growing share of cameras. Each further level
	// sheds 1% of unwatched cameras.
	backfillLevels         = 20
	maxShedLevel           = backfillLevels + 100
	backfillRotationPeriod = 20 * time.Second
	// shedLevelRise is added per window for each overloadDelay of delay, up to maxShedLevelRise.
	shedLevelRise    = 6
	maxShedLevelRise = 25
)

// shedder turns the time that datagrams wait into the share of load to refuse. A shed camera gets no
// acknowledgements, so its agent stops sending, which also relieves the edges, and spools.
type shedder struct {
	level         atomic.Int32
	windowEnd     media.Instant
	datagramCount int
	totalDelay    time.Duration
	previousDelay time.Duration
}

// observe adds the datagrams of one poll and the sum of their queue delays.
func (s *shedder) observe(now media.Instant, datagramCount int, totalDelay time.Duration) {
	s.datagramCount, s.totalDelay = s.datagramCount+datagramCount, s.totalDelay+totalDelay
	if now < s.windowEnd {
		return
	}
	meanDelay := s.totalDelay / time.Duration(max(s.datagramCount, 1))
	if lastingDelay := min(meanDelay, s.previousDelay); lastingDelay > overloadDelay {
		s.level.Store(min(s.level.Load()+int32(min(shedLevelRise*lastingDelay/overloadDelay, maxShedLevelRise)), maxShedLevel))
	} else if meanDelay < idleDelay {
		s.level.Store(max(s.level.Load()-idleShedLevelFall, 0))
	} else if meanDelay < recoveryDelay {
		s.level.Store(max(s.level.Load()-1, 0))
	}
	s.windowEnd, s.datagramCount, s.totalDelay, s.previousDelay = now.Add(shedWindow), 0, 0, meanDelay
}

func (s *shedder) isActive() bool { return s.level.Load() > 0 }

// shedsBackfill rotates through the cameras, so that none waits for the overload to end.
func (s *shedder) shedsBackfill(now media.Instant, camera media.CameraID) bool {
	rotation := int32(time.Duration(now) % backfillRotationPeriod * 100 / backfillRotationPeriod)
	return (getPercentile(camera)+rotation)%100 < s.level.Load()*100/backfillLevels
}

func (s *shedder) shedsCamera(camera media.CameraID) bool {
	return getPercentile(camera) < s.level.Load()-backfillLevels
}

// getPercentile spreads cameras evenly over 0 to 99. The same level always picks the same cameras, so
// the others stream without a break.
func getPercentile(camera media.CameraID) int32 {
	const fibonacciMultiplier = 2654435769
	return int32(uint64(uint32(camera)*fibonacciMultiplier) * 100 >> 32)
}

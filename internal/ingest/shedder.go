package ingest

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	shedWindow = 100 * time.Millisecond
	// Levels up to backfillLevels pause the backfill of a growing share of cameras. Each further level
	// pauses the live video of 1% of unwatched cameras.
	backfillLevels = 20
	maxShedLevel   = backfillLevels + 100
	// The level steers the mean queue delay to backfillTargetDelay, and, with all backfill paused, to
	// liveTargetDelay.
	backfillTargetDelay = 40 * time.Millisecond
	liveTargetDelay     = 70 * time.Millisecond
	// Each delayPerLevel of difference from the target changes the level by one per window.
	delayPerLevel    = 12 * time.Millisecond
	maxShedLevelRise = 12
	rotationPeriod   = 16 * time.Second
)

// shedder turns the time that datagrams wait into the share of load to refuse. A shed camera gets no
// credit, so its agent stops sending video, which also relieves the edges, and spools it.
type shedder struct {
	level atomic.Int32
	// meanDelay is that of the last window, as a time.Duration.
	meanDelay     atomic.Int64
	windowEnd     media.Instant
	datagramCount int
	totalDelay    time.Duration
}

// observe adds the datagrams of one poll and the sum of their queue delays.
func (s *shedder) observe(now media.Instant, datagramCount int, totalDelay time.Duration) {
	s.datagramCount, s.totalDelay = s.datagramCount+datagramCount, s.totalDelay+totalDelay
	if now < s.windowEnd {
		return
	}
	meanDelay := s.totalDelay / time.Duration(max(s.datagramCount, 1))
	// A single pause sheds nothing.
	s.level.Store(adjustShedLevel(s.level.Load(), min(meanDelay, time.Duration(s.meanDelay.Swap(int64(meanDelay))))))
	s.windowEnd, s.datagramCount, s.totalDelay = now.Add(shedWindow), 0, 0
}

func adjustShedLevel(level int32, delay time.Duration) int32 {
	target, lowest, highest := backfillTargetDelay, int32(0), int32(backfillLevels)
	if level > backfillLevels || delay > liveTargetDelay && level == backfillLevels {
		target, lowest, highest = liveTargetDelay, backfillLevels, maxShedLevel
	}
	return min(max(level+int32(min((delay-target)/delayPerLevel, maxShedLevelRise)), lowest), highest)
}

func (s *shedder) isActive() bool { return s.level.Load() > 0 }

func (s *shedder) shedsBackfill(now media.Instant, camera media.CameraID) bool {
	return getPercentile(now, camera) < s.level.Load()*100/backfillLevels
}

func (s *shedder) shedsLive(now media.Instant, camera media.CameraID) bool {
	return getPercentile(now, camera) < s.level.Load()-backfillLevels
}

// getPercentile spreads cameras evenly over 0 to 99. It rotates, so that no camera waits for the
// overload to end.
func getPercentile(now media.Instant, camera media.CameraID) int32 {
	const fibonacciMultiplier = 2654435769
	rotation := int32(time.Duration(now) % rotationPeriod * 100 / rotationPeriod)
	return (int32(uint64(uint32(camera)*fibonacciMultiplier)*100>>32) + rotation) % 100
}

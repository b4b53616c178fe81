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
	// Above newSessionLevel, unwatched cameras send no live video for one to two newSessionAge.
	newSessionLevel = 17
	newSessionAge   = time.Second
	// The level steers the mean queue delay to backfillTargetDelay, and, with all backfill paused, to
	// liveTargetDelay.
	backfillTargetDelay = 25 * time.Millisecond
	liveTargetDelay     = 45 * time.Millisecond
	// Each delayPerLevel of difference from the target changes the level by one per window, within these
	// limits. Backfill returns slowest, because it can triple a camera's rate.
	delayPerLevel        = 8 * time.Millisecond
	maxShedLevelRise     = 8
	maxLiveLevelFall     = 2.5
	maxBackfillLevelFall = 0.3
	// reactionWindows is how long agents take to follow a change of level.
	reactionWindows = 3
	// minBackfillPercent of the cameras may always backfill, so that every camera makes progress.
	minBackfillPercent = 2
	// levelUnit is the fixed-point value of one level.
	levelUnit      = 1000
	rotationPeriod = 16 * time.Second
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
	previousDelay := time.Duration(s.meanDelay.Swap(int64(meanDelay)))
	// A single pause sheds nothing, and neither does a queue that is about to be empty.
	delay := min(previousDelay, meanDelay+reactionWindows*(meanDelay-previousDelay))
	s.level.Store(int32(adjustShedLevel(s.getLevel(), delay) * levelUnit))
	s.windowEnd, s.datagramCount, s.totalDelay = now.Add(shedWindow), 0, 0
}

func adjustShedLevel(level float64, delay time.Duration) float64 {
	computeStep := func(target time.Duration, maxFall float64) float64 {
		return min(max(float64(delay-target)/float64(delayPerLevel), -maxFall), maxShedLevelRise)
	}
	if level > backfillLevels || level == backfillLevels && delay > liveTargetDelay {
		return min(max(level+computeStep(liveTargetDelay, maxLiveLevelFall), backfillLevels), maxShedLevel)
	}
	return min(max(level+computeStep(backfillTargetDelay, maxBackfillLevelFall), 0), backfillLevels)
}

func (s *shedder) getLevel() float64 { return float64(s.level.Load()) / levelUnit }

func (s *shedder) isSheddingLive() bool { return s.getLevel() > backfillLevels }

// pauseBackfill makes room for load that is about to come.
func (s *shedder) pauseBackfill() { s.level.Store(max(s.level.Load(), backfillLevels*levelUnit)) }

func (s *shedder) shedsBackfill(now media.Instant, camera media.CameraID) bool {
	admitted := max(1-s.getLevel()/backfillLevels, 0)
	return getPercentile(now, camera) < min(100*(1-admitted*admitted), 100-minBackfillPercent)
}

// shedsLive takes new sessions first, because they come in storms and each starts with a backlog.
func (s *shedder) shedsLive(now media.Instant, camera media.CameraID, sessionAge time.Duration) bool {
	level, percentile := s.getLevel(), getPercentile(now, camera)
	isNew := sessionAge < newSessionAge+newSessionAge*time.Duration(percentile)/100
	return percentile < level-backfillLevels || isNew && level > newSessionLevel
}

// getPercentile spreads cameras evenly over 0 to 99. It rotates, so that no camera waits for the
// overload to end.
func getPercentile(now media.Instant, camera media.CameraID) float64 {
	const fibonacciMultiplier = 2654435769
	rotation := int32(time.Duration(now) % rotationPeriod * 100 / rotationPeriod)
	return float64((int32(uint64(uint32(camera)*fibonacciMultiplier)*100>>32) + rotation) % 100)
}

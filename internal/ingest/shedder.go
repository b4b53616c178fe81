package ingest

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	shedWindow = 200 * time.Millisecond
	// overloadDelay is the queue delay that, if no poll of a window stays below it, means overload.
	overloadDelay = 60 * time.Millisecond
	// Levels up to backfillLevels pause backfill. Each further level sheds 1% of unwatched cameras.
	backfillLevels = 16
	maxShedLevel   = backfillLevels + 100
	shedLevelRise  = 8
	shedLevelFall  = 2
)

// shedder turns the time that datagrams wait into the share of load to refuse. A shed camera gets no
// acknowledgements, so its agent stops sending, which also relieves the edges, and spools.
type shedder struct {
	level      atomic.Int32
	windowEnd  media.Instant
	leastDelay time.Duration
}

func (s *shedder) observe(now media.Instant, queueDelay time.Duration) {
	if now < s.windowEnd {
		s.leastDelay = min(s.leastDelay, queueDelay)
		return
	}
	if s.leastDelay > overloadDelay {
		s.level.Store(min(s.level.Load()+shedLevelRise, maxShedLevel))
	} else {
		s.level.Store(max(s.level.Load()-shedLevelFall, 0))
	}
	s.windowEnd, s.leastDelay = now.Add(shedWindow), queueDelay
}

func (s *shedder) shedsBackfill() bool { return s.level.Load() > 0 }

// shedsCamera picks the same cameras at the same level, so that the others stream without a break.
func (s *shedder) shedsCamera(camera media.CameraID) bool {
	const fibonacciMultiplier = 2654435769
	percentile := uint64(uint32(camera)*fibonacciMultiplier) * 100 >> 32
	return int32(percentile) < s.level.Load()-backfillLevels
}

package shortage

import (
	"time"

	"example.com/fieldcam/internal/shortage/controller"
)

const (
	// minPause exceeds the time for which Linux throttles a process that has used its CPU quota, which is a shortage.
	minPause = 100 * time.Millisecond
	// A node that is that late in more than maxPausedCount updates in a row lacks CPU. So does one whose shards were slow before.
	maxPausedCount = 5
)

// pauseFilter keeps a pause of the process from counting as a shortage, because no limit would have prevented it.
// See journal/stalling-hosts.md.
type pauseFilter struct{ pausedCount int }

// filterSigns takes the measurements of an update that is late by delay. After a pause, it clears their delays and losses, and
// returns zero in place of shardWait.
func (f *pauseFilter) filterSigns(delay, shardWait time.Duration, cameras []controller.Camera, feeds []controller.Feed) time.Duration {
	switch {
	case max(delay, shardWait) >= minPause:
		f.pausedCount++
	case shardWait >= controller.MinShardWait:
		f.pausedCount = maxPausedCount + 1
	default:
		f.pausedCount = 0
	}
	if f.pausedCount == 0 || f.pausedCount > maxPausedCount {
		return shardWait
	}
	for _, camera := range cameras {
		for index := range camera.Paths {
			camera.Paths[index].HasDelay, camera.Paths[index].GapCount = false, 0
		}
	}
	for index := range feeds {
		feeds[index].HasDelay = false
	}
	return 0
}

package shortage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/shortage/controller"
)

func TestOnlyALastingDelayOfTheShardsIsASignOfAShortage(t *testing.T) {
	var filter pauseFilter
	keepsSigns := func(delay, shardWait time.Duration) bool {
		cameras := []controller.Camera{{Paths: []controller.Path{{Measurement: receiver.Measurement{GapCount: 9, HasDelay: true}}}}}
		feeds := []controller.Feed{{HasDelay: true}}
		isKept := filter.filterSigns(delay, shardWait, cameras, feeds) == shardWait
		assert.Equal(t, [3]bool{isKept, isKept, isKept}, [3]bool{cameras[0].Paths[0].HasDelay, cameras[0].Paths[0].GapCount > 0, feeds[0].HasDelay})
		return isKept
	}
	assert.False(t, keepsSigns(time.Second, time.Millisecond))
	assert.True(t, keepsSigns(0, controller.MinShardWait))
	assert.True(t, keepsSigns(0, time.Second))
	assert.True(t, keepsSigns(0, time.Millisecond))
	for range maxPausedCount {
		assert.False(t, keepsSigns(0, time.Second))
	}
	assert.True(t, keepsSigns(0, time.Second))
}

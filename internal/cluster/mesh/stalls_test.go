package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyRepeatedStallsAddUpAndAreForgotten(t *testing.T) {
	var stallTime time.Duration
	addTicks := func(count int, interval time.Duration, isDegraded bool) time.Duration {
		for range count {
			stallTime = addTickToStallTime(stallTime, interval, isDegraded)
		}
		return stallTime
	}
	assert.Zero(t, addTicks(1000, 2*heartbeatInterval, false))
	assert.Equal(t, maxStall, addTicks(1, time.Minute, false))
	assert.InDelta(t, 3, addTicks(10, 300*time.Millisecond, false).Seconds(), 0.1)
	assert.Less(t, addTicks(int(5*time.Minute/heartbeatInterval), heartbeatInterval, false), 300*time.Millisecond)
	assert.Greater(t, addTicks(int(30*time.Second/heartbeatInterval), heartbeatInterval, true), 2*time.Second)
}

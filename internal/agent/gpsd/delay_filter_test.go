package gpsd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyCurrentFixesPass(t *testing.T) {
	start := time.Date(2007, 5, 25, 0, 0, 0, 0, time.UTC)
	var stalled, stepped delayFilter
	for second := range time.Duration(40) {
		elapsed := second * time.Second
		arrival, step := elapsed, time.Duration(0)
		if second >= 5 {
			arrival, step = max(elapsed, 24500*time.Millisecond), -time.Hour
		}
		assert.Equal(t, second < 5 || second >= 24, stalled.addFix(arrival, start.Add(elapsed)), "stalled connection, second %d", second)
		assert.Equal(t, second < 5 || second >= 5+steadyFixCount, stepped.addFix(elapsed, start.Add(elapsed+step)), "time step, second %d", second)
	}
}

func TestFixesThatWaitedBehindTheFirstAreDropped(t *testing.T) {
	const stallEnd = 14500 * time.Millisecond
	start := time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)
	var delays delayFilter
	delays.addFix(stallEnd, start)
	for elapsed := time.Second; elapsed < 20*time.Second; elapsed += time.Second {
		assert.Equal(t, elapsed > stallEnd, delays.addFix(max(elapsed, stallEnd), start.Add(elapsed)), "elapsed=%v", elapsed)
	}
}

package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestWatchedCameraToleratesSilenceOnlyIfItsSuccessorPausesToo(t *testing.T) {
	for name, test := range map[string]struct {
		ownerPauseMs, replicaPauseMs uint32
		expectedTolerance            time.Duration
	}{
		"steady owner":       {0, 3000, 0},
		"steady replica":     {3000, 50, 0},
		"both pause a bit":   {3000, 300, 100 * time.Millisecond},
		"both pause heavily": {3000, 3000, maxToleratedSilence},
	} {
		c := newTestCluster(t, 3)
		c.getNode(1).load.PauseMs, c.getNode(2).load.PauseMs = test.ownerPauseMs, test.replicaPauseMs
		c.setStopped(true, 1)
		assert.InDelta(t, test.expectedTolerance+roundTripDuration, c.runUntilOwnedBy(2), float64(stepDuration), name)
	}
}

func TestEpochsLastForYearsIfEveryOwnerFallsSilent(t *testing.T) {
	const silence, interval, year = 400 * time.Millisecond, 5 * time.Second, 365 * 24 * time.Hour
	c := newTestCluster(t, 3)
	countUsedEpochs := func(duration time.Duration) media.Epoch {
		first := c.getServing().Epoch
		for range duration / interval {
			owner := c.getServing().Owner.Node
			c.setStopped(true, owner)
			c.runFor(silence)
			c.setStopped(false, owner)
			c.runFor(interval - silence)
		}
		return c.getServing().Epoch - first
	}
	countUsedEpochs(5 * time.Minute)
	const sampleDuration = 30 * time.Minute
	usedCount := countUsedEpochs(sampleDuration)
	assert.Less(t, float64(usedCount)*float64(5*year/sampleDuration), float64(media.MaxEpoch), "%d epochs in %v", usedCount, sampleDuration)

	successor := c.getServing().Replica.Node
	c.setStopped(true, c.getServing().Owner.Node)
	assert.LessOrEqual(t, c.runUntilOwnedBy(successor), maxToleratedSilence+roundTripDuration, "a real failure")
}

package deterministic

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRandomGatewayFaults(t *testing.T) {
	total := runSeeds(t, max(*seedCount/2, 1), RunGatewaySeed)
	if *seedCount >= defaultSeedCount {
		assert.NotZero(t, total.GatewayMoves)
		assert.NotZero(t, total.UploadedFrames)
	}
}

// In this seed a member is promoted from an epoch that never started.
func TestRecoveredFramesKeepTheEpochOfTheirAcceptance(t *testing.T) {
	_, err := RunGatewaySeed(2495, nil)
	assert.NoError(t, err)
}

// In these seeds the live frames in flight exceed the memory for backfill whenever a backlog's frames arrive.
func TestLiveVideoDoesNotStarveAGatewaysBacklog(t *testing.T) {
	for _, seed := range []uint64{1230, 2608} {
		_, err := RunGatewaySeed(seed, nil)
		assert.NoError(t, err)
	}
}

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

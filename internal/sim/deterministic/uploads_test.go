package deterministic

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRandomUploadFaults(t *testing.T) {
	total := runSeeds(t, max(*seedCount/4, 1), RunUploadSeed)
	if *seedCount >= defaultSeedCount {
		assert.NotZero(t, total.CompletedRequests)
	}
}

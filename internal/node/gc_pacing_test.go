package node

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRoomForGarbageFollowsTheAllocationRate(t *testing.T) {
	for name, test := range map[string]struct {
		rateMiB, liveMiB uint64
		expectedPercent  int
	}{
		"before the first collection": {0, 0, maxGCPercent},
		"small heap":                  {0, 10, maxGCPercent},
		"idle cameras":                {5, 200, minGCPercent},
		"moderate load":               {125, 250, 100},
		"video":                       {600, 500, maxGCPercent},
	} {
		assert.InDelta(t, test.expectedPercent, chooseGCPercent(float64(test.rateMiB*mebibyte), test.liveMiB*mebibyte), 1, name)
	}
}

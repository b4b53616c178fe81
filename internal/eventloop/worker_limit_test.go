package eventloop

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestWorkersOfABusyLoopFollowTheAvailableCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var limit workerLimit
	var now media.Instant
	var cpuTime time.Duration
	for _, step := range []struct {
		coreCount           float64
		expectedWorkerCount int64
	}{{32, 8}, {0.7, 2}, {2.5, 4}, {32, 8}} {
		for range 4 * cpuSampleInterval / TickInterval {
			now = now.Add(TickInterval)
			cpuTime += time.Duration(min(step.coreCount, float64(1+limit.extraCount)) * float64(TickInterval))
			limit.updateLimit(now, func() time.Duration { return cpuTime })
		}
		assert.Equal(t, step.expectedWorkerCount, 1+limit.extraCount, "%v cores", step.coreCount)
	}
}

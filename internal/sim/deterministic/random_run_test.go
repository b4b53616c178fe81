package deterministic

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"testing"

	"example.com/fieldcam/internal/media"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults, and the seed of the scripted tests")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestRandomFaults; with 1, the run is traced")

	restartCameraCount = flag.Int("restart-cameras", 800, "number of cameras in TestWholeClusterRestartReassignsEveryCamera")
)

func TestRandomFaults(t *testing.T) {
	var trace io.Writer
	if *seedCount == 1 {
		trace = os.Stdout
	}
	var total Summary
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range *seedCount {
		group.Go(func() error {
			summary, err := RunSeed(*firstSeed+index, trace)
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.Steps += summary.Steps
			total.Faults += summary.Faults
			total.EpochChanges += summary.EpochChanges
			total.UnsealedEpochs += summary.UnsealedEpochs
			total.Revocations += summary.Revocations
			total.AcknowledgedFrames += summary.AcknowledgedFrames
			for series := range media.SeriesCount {
				total.DeliveredFrames[series] += summary.DeliveredFrames[series]
				total.Gaps[series] += summary.Gaps[series]
			}
			total.Digest += summary.Digest
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds: %+v", *seedCount, total)
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		first, err := RunSeed(seed, nil)
		require.NoError(t, err)
		second, err := RunSeed(seed, nil)
		require.NoError(t, err)
		assert.Equal(t, first, second)
	}
}

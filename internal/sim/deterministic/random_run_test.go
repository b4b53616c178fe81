package deterministic

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults, and the seed of the scripted tests")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestRandomFaults; with 1, the run is traced")

	restartCameraCount = flag.Int("restart-cameras", 800, "number of cameras in TestWholeClusterRestartReassignsEveryCamera")
)

func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, RunSeed) }

func TestRandomSiteFaults(t *testing.T) {
	total := runSeeds(t, max(*seedCount/4, 1), RunSiteSeed)
	if *seedCount >= defaultSeedCount {
		assert.NotZero(t, total.OpenedLinks)
	}
}

func TestRandomMemberFaults(t *testing.T) {
	total := runSeeds(t, *seedCount, RunMemberSeed)
	if *seedCount >= defaultSeedCount {
		assert.NotZero(t, total.UnsealedEpochs)
	}
}

func runSeeds(t *testing.T, count uint64, runSeed func(uint64, io.Writer) (Summary, error)) (total Summary) {
	var trace io.Writer
	if *seedCount == 1 {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			summary, err := runSeed(*firstSeed+index, trace)
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.Steps += summary.Steps
			total.Faults += summary.Faults
			total.EpochChanges += summary.EpochChanges
			total.PromisedEpochs += summary.PromisedEpochs
			total.UnsealedEpochs += summary.UnsealedEpochs
			total.Evacuations += summary.Evacuations
			total.OpenedLinks += summary.OpenedLinks
			total.CompletedRequests += summary.CompletedRequests
			total.Revocations += summary.Revocations
			total.GatewayMoves += summary.GatewayMoves
			total.UploadedFrames += summary.UploadedFrames
			total.Restores += summary.Restores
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
	t.Logf("%d seeds: %+v", count, total)
	return total
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed, runSeed := range []func(uint64, io.Writer) (Summary, error){RunSeed, RunSeed, RunSeed, RunSiteSeed, RunSiteSeed, RunUploadSeed, RunMemberSeed, RunMemberSeed, RunGatewaySeed} {
		first, err := runSeed(uint64(seed), nil)
		require.NoError(t, err)
		second, err := runSeed(uint64(seed), nil)
		require.NoError(t, err)
		assert.Equal(t, first, second)
	}
}

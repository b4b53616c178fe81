package spool

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// appendPartlyUploadedGOPs appends groups of 10 frames and uploads the first 6 of each. It returns the numbers of the others.
func (f *fixture) appendPartlyUploadedGOPs(count int) (pending []int) {
	for range count {
		first := f.frameCount
		f.appendFrames(10)
		for index := first; index < first+6; index++ {
			f.tryUploadFrame(nil, f.FindSequence(media.SeriesMain, uint32(index)))
		}
		pending = append(pending, listNumbers(first+6, first+10)...)
	}
	return pending
}

func TestAcknowledgedFramesDisplaceNoNewOnes(t *testing.T) {
	f := newFixture(t)
	f.limit = 16_000_000
	f.startRun()
	pending := f.appendPartlyUploadedGOPs(470)
	status := f.Status()
	require.False(t, status.Full)
	require.InEpsilon(t, len(pending)*f.payloadSize, status.PendingBytes, 0.02)

	pending = append(pending, f.appendPartlyUploadedGOPs(250)...)
	require.Zero(t, f.Status().LostFrames, "nor do they in memory")
	var fileBytes int64
	for _, name := range f.listSegments() {
		info, err := f.disk.Stat(f.disk.PathJoin(testDirectory, name))
		require.NoError(t, err)
		fileBytes += info.Size()
	}
	require.LessOrEqual(t, fileBytes, f.limit)
	require.Equal(t, pending, f.uploadAll())
}

func TestFramesAcknowledgedOutOfOrderStayReleasedAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.limit = 16_000_000
	f.startRun()
	pending := f.appendPartlyUploadedGOPs(150)
	require.NoError(t, f.Close())
	f.startRun()
	f.appendFrames(1300)
	require.False(t, f.Status().Full)
	require.Equal(t, append(pending, listNumbers(1500, 2800)...), f.uploadAll())
}

func TestBacklogSizeOfCompactedSegmentsSurvivesARestart(t *testing.T) {
	f := newFixture(t)
	f.limit = 1_000_000
	f.startRun()
	pending := f.appendPartlyUploadedGOPs(15)
	require.NoError(t, f.Close())
	f.startRun()
	require.InEpsilon(t, len(pending)*f.payloadSize, f.Status().PendingBytes, 0.02)
}

func TestSpaceThatCloseFreesHidesNoLoss(t *testing.T) {
	f := newFixture(t)
	f.limit = 20_000
	f.startRun()
	_, err := f.Append(media.Frame{Track: media.TrackAudio, CaptureTime: 1, Payload: f.buildPayload(0)})
	require.NoError(t, err)
	f.appendFrames(5)
	f.tryUploadFrame(nil, f.FindSequence(media.SeriesAudio, 0))
	require.ErrorContains(t, f.Close(), "3 frames could not be written")
	f.startRun()
	require.Equal(t, 3, f.Status().LostFrames)
	require.Equal(t, []int{0, 1}, f.uploadAll())
}

func TestPowerLossOrDiskErrorDuringCompactionLosesNoFrame(t *testing.T) {
	for seed := range uint64(10) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.limit = 2_000_000
		f.startRun()
		f.appendFrames(66)
		f.advanceTime(SyncInterval)
		var crashed *vfs.MemFS
		remainingOperations := 1 + random.IntN(40)
		f.injectError = func(operation errorfs.Op) error {
			if remainingOperations--; remainingOperations == 0 {
				crashed = f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			}
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(10) == 0 {
				return syscall.EIO
			}
			return nil
		}
		var uploaded []int
		for _, index := range random.Perm(66)[:40] {
			uploaded = f.tryUploadFrame(uploaded, f.FindSequence(media.SeriesMain, uint32(index)))
			f.advanceTime(writeRetryInterval)
		}
		for _, f.disk = range []*vfs.MemFS{crashed, f.disk} {
			f.injectError = nil
			f.startRun()
			all := append(f.uploadAll(), uploaded...)
			slices.Sort(all)
			require.Equal(t, listNumbers(0, 66), slices.Compact(all), "seed %d", seed)
			require.Zero(t, f.Status().LostFrames, "seed %d", seed)
		}
	}
}

func TestEventIsSyncedAtOnceInAFullSpool(t *testing.T) {
	for name, injectError := range map[string]func(errorfs.Op) error{"limit": nil, "disk": failOperation(errorfs.OpCreate, syscall.ENOSPC)} {
		f := newFixture(t)
		f.limit = 1
		f.startRun()
		f.injectError, f.payloadSize, f.frameCount = injectError, 200, 1
		_, err := f.Append(media.Frame{Track: media.TrackEvent, CaptureTime: 1, Payload: f.buildPayload(0)})
		require.NoError(t, err)
		f.Poll(f.clock)
		f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
		f.startRun()
		require.Equal(t, []int{0}, f.uploadAll(), name)
	}
}

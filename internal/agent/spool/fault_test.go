package spool

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func failOperation(kind errorfs.OpKind, err error) func(errorfs.Op) error {
	return func(operation errorfs.Op) error {
		if operation.Kind == kind {
			return err
		}
		return nil
	}
}

func TestTornWriteCostsOnlyTheTornFrame(t *testing.T) {
	for missingBytes := 1; missingBytes < 60; missingBytes++ {
		f := newOpenFixture(t)
		f.payloadSize = 16
		f.appendFrames(5)
		f.editFile(f.listSegments()[0], func(data []byte) []byte { return data[:len(data)-missingBytes] })
		f.startRun()
		require.Equal(t, listNumbers(0, 4), f.uploadAll())
	}
}

func TestFlippedBitCostsAtMostOneFrame(t *testing.T) {
	for offset := range 400 {
		f := newOpenFixture(t)
		f.payloadSize = 16
		f.appendFrames(5)
		f.advanceTime(SyncInterval)
		f.flipBit(f.listSegments()[0], offset)
		uploaded := len(f.uploadAll())
		require.GreaterOrEqual(t, uploaded, 4, "offset %d", offset)
		require.Equal(t, 5-uploaded, f.Status().LostFrames)
	}
}

func TestDamagedStateFilesLoseNoFrame(t *testing.T) {
	for _, damaged := range [][]string{stateFileNames[:1], stateFileNames[1:], stateFileNames} {
		f := newOpenFixture(t)
		f.appendFrames(70)
		id, firstSequence := f.ID(), f.FindSequence(media.SeriesMain, 0)
		for _, name := range damaged {
			f.flipBit(name, 30)
		}
		f.startRun()
		assert.Equal(t, id, f.ID())
		assert.Equal(t, len(damaged) == 1, f.Sendable().Contains(firstSequence), "one intact copy keeps the bindings")
		assert.Equal(t, listNumbers(0, 70), f.uploadAll())
	}
}

func TestFramesAreWrittenAgainAfterAFailure(t *testing.T) {
	for name, injectError := range map[string]func(errorfs.Op) error{
		"fsync":           failOperation(errorfs.OpFileSyncData, syscall.EIO),
		"directory fsync": failOperation(errorfs.OpFileSync, syscall.EIO),
		"full disk":       failOperation(errorfs.OpFileWrite, syscall.ENOSPC),
		"create":          failOperation(errorfs.OpCreate, syscall.EROFS),
	} {
		t.Run(name, func(t *testing.T) {
			f := newOpenFixture(t)
			f.appendFrames(20)
			f.injectError = injectError
			f.appendFrames(100)
			assert.Error(t, f.Status().DiskError)
			assert.Equal(t, name == "full disk", f.Status().Full)

			f.injectError = nil
			f.advanceTime(writeRetryInterval)
			f.advanceTime(SyncInterval)
			require.NoError(t, f.Status().DiskError)
			f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
			f.startRun()
			assert.Equal(t, listNumbers(0, 120), f.uploadAll())
		})
	}
}

// Linux may drop the dirty pages of a failed fsync, and report success for the next one.
func TestFailedFsyncIsNotTrustedToKeepItsPages(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(3)
	f.advanceTime(SyncInterval)
	syncedSize := f.Status().DiskBytes
	f.injectError = failOperation(errorfs.OpFileSyncData, syscall.EIO)
	f.appendFrames(10)
	f.editFile(f.listSegments()[0], func(data []byte) []byte { return data[:syncedSize] })
	f.injectError = nil
	require.NoError(t, f.Close())
	f.startRun()
	assert.Equal(t, listNumbers(0, 13), f.uploadAll())
}

func TestUnreadableSegmentIsKeptAndDoesNotBlockOthers(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(100)
	unreadable := f.listSegments()[0]
	f.injectError = func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, unreadable) {
			return syscall.EIO
		}
		return nil
	}
	later := f.uploadAll()
	require.ErrorIs(t, f.Status().DiskError, syscall.EIO)
	f.injectError = nil
	f.advanceTime(readRetryInterval)
	assert.NotEmpty(t, later)
	assert.Equal(t, listNumbers(0, 100), append(f.uploadAll(), later...))
}

func TestSegmentThatOpenCannotReadIsLeftForTheNextRun(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(50)
	unreadable := f.listSegments()[1]
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, unreadable) {
			return syscall.EIO
		}
		return nil
	}
	f.startRun()
	uploaded := f.uploadAll()
	require.NoError(t, f.Close())
	f.injectError = nil
	f.startRun()
	assert.Equal(t, listNumbers(0, 50), append(uploaded, f.uploadAll()...))
}

// Jobs complete late and fail at random while frames are appended, read and acknowledged.
func TestNoFrameIsLostUnderRandomDiskFaults(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			var running *Job
			f.settings.StartJob = func(job *Job) { running = job }
			completeJob := func() {
				if job := running; job != nil {
					running = nil
					job.Execute()
					f.CompleteJob(f.clock, job)
					f.Poll(f.clock)
				}
			}
			f.startRun()
			f.injectError = func(errorfs.Op) error { return []error{syscall.EIO, 19: nil}[random.IntN(20)] }
			var uploaded []int
			for range 300 {
				switch random.IntN(4) {
				case 0:
					f.appendFrames(random.IntN(8))
				case 1:
					uploaded = append(uploaded, f.tryUploadRandomFrames(random)...)
				default:
					completeJob()
					f.advanceTime(time.Duration(random.IntN(300)) * time.Millisecond)
				}
			}
			for f.injectError = nil; running != nil; {
				completeJob()
			}
			require.NoError(t, f.Close())
			assert.Zero(t, f.Status().LostFrames)

			f.disk, f.settings.StartJob = f.disk.CrashClone(vfs.CrashCloneCfg{}), nil
			f.startRun()
			uploaded = append(uploaded, f.uploadAll()...)
			slices.Sort(uploaded)
			assert.Equal(t, listNumbers(0, f.frameCount), slices.Compact(uploaded))
		})
	}
}

func (f *fixture) tryUploadRandomFrames(random *rand.Rand) []int {
	var numbers []int
	first := f.FindSequence(media.SeriesMain, uint32(random.IntN(f.frameCount+1)))
	for sequence := first; sequence < first+40; sequence++ {
		numbers = f.tryUploadFrame(numbers, sequence)
	}
	return numbers
}

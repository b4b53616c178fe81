package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// failSyncs returns a file system on which every sync under dataDirectory returns getError().
func failSyncs(getError func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, dataDirectory) && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
			return getError()
		}
		return nil
	}))
}

func TestFailedSyncIsNeverAcknowledgedOrRecovered(t *testing.T) {
	var syncErr error
	f := openFixture(t, Config{FS: failSyncs(func() error { return syncErr })})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 5, stream)
	syncErr = syscall.EIO
	f.recordStreams(5, 10, stream)
	syncErr = nil
	f.recordStreams(10, 15, stream)
	expected := media.SequenceSet{stream.Sequences(0, 5), stream.Sequences(10, 15)}
	require.Equal(t, expected, f.durable[1])
	require.Equal(t, media.SequenceSet{stream.Sequences(5, 10)}, f.failed[1])
	f = f.reopen()
	require.Equal(t, expected, f.Sequences(1))
	f.recordStreams(5, 10, stream)
	f.requireFrames(stream, 0, 15)
}

func TestFailedDiskLeavesTheInventoryUntilItWorksAgain(t *testing.T) {
	var syncErr error
	f := openFixture(t, Config{FS: failSyncs(func() error { return syncErr })})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 5, stream)
	syncErr = syscall.EIO
	f.recordStreams(5, 5+5*maxConsecutiveErrors, stream)
	require.Equal(t, Health{Stalled: true}, f.Health())
	require.ErrorIs(t, f.Append(stream.Frame(5), 1), ErrBusy)
	require.Empty(t, f.Inventory(time.Hour))
	require.Len(t, f.SummarizeCamera(1).UnreadableSpans, 1)
	syncErr = nil
	for range commitsPerReopen {
		f.Commit()
	}
	require.Zero(t, f.Health())
	f.recordStreams(5, 10, stream)
	f.requireFrames(stream, 0, 10)
}

func TestCommitToADeletedDirectoryFails(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.Default, Directories: []string{t.TempDir()}})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 5, stream)
	require.NoError(t, vfs.Default.RemoveAll(f.disks[0].directory.path))
	f.recordStreams(5, 10, stream)
	require.Equal(t, media.SequenceSet{stream.Sequences(5, 10)}, f.failed[1])
	f.indexAll()
	require.Empty(t, f.Inventory(time.Hour))
}

func TestFullDiskRefusesFramesAndKeepsWhatItHas(t *testing.T) {
	memory := vfs.NewMem()
	var syncErr error
	for name, test := range map[string]struct {
		fileSystem vfs.FS
		fill, free func()
	}{
		"reserve reached": {
			memory,
			func() { memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: maxReservedBytes}) },
			func() {
				memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 2 * maxReservedBytes})
			},
		},
		"write fails": {failSyncs(func() error { return syncErr }), func() { syncErr = syscall.ENOSPC }, func() { syncErr = nil }},
	} {
		f := openFixture(t, Config{FS: test.fileSystem})
		stream := storetest.NewStream(1)
		f.recordStreams(0, 5, stream)
		test.fill()
		f.recordStreams(5, 10, stream)
		require.Equal(t, Health{Full: true}, f.Health(), name)
		require.ErrorIs(t, f.Append(stream.Frame(10), 1), ErrFull, name)
		f.requireFrames(stream, 0, 5)
		test.free()
		f.Commit()
		f.recordStreams(5, 15, stream)
		f.requireFrames(stream, 0, 15)
	}
}

func TestStalledDiskFailsItsFramesAndAnotherDiskTakesThem(t *testing.T) {
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	f := openFixture(t, Config{
		Directories: []string{dataDirectory, "/second"}, CommitInterval: pollInterval, StallTimeout: time.Second,
		FS: failSyncs(func() error {
			if isStalled.Load() {
				<-resumed
			}
			return nil
		}),
	})
	stream := storetest.NewStream(1)
	for f.selectDisk(stream.Camera) != f.disks[0] {
		stream.Camera++
	}
	isStalled.Store(true)
	f.appendFrames(stream.Frames(0, 5))
	f.startRun()
	require.NoError(t, f.WaitForCommits(t.Context()))
	require.True(t, f.Disks()[0].Stalled)
	require.Zero(t, f.Health())
	f.appendFrames(stream.Frames(0, 5))
	require.NoError(t, f.WaitForCommits(t.Context()))
	durable, failed := f.countResults(stream.Camera)
	require.Equal(t, []uint64{5, 5}, []uint64{durable, failed})
	resume()
	require.Eventually(t, func() bool { return !f.Disks()[0].Stalled }, waitTimeout, pollInterval)
	f.requireFrames(stream, 0, 5)
}

func TestFlippedBitCostsOneExtent(t *testing.T) {
	for _, detector := range []string{"read", "scrubber"} {
		t.Run(detector, func(t *testing.T) {
			f := openFixture(t, Config{ScrubPause: pollInterval})
			stream := storetest.NewStream(1)
			f.recordStreams(0, 30, stream)
			storetest.CorruptPayload(t, f.config.FS, dataDirectory, stream.Frame(12).Payload)
			expected := media.SequenceSet{stream.Sequences(0, 10), stream.Sequences(15, 30)}
			scanned, err := scanSequences(f.config)
			require.NoError(t, err)
			require.Equal(t, expected, scanned[1])
			if detector == "read" {
				frames, err := f.readFrames(1, stream.Sequences(0, 30))
				require.ErrorIs(t, err, ErrCorrupt)
				require.Equal(t, stream.Frames(0, 10), frames)
			} else {
				f.indexAll()
			}
			f.startRun()
			require.Eventually(t, func() bool { return slices.Equal(expected, f.Sequences(1)) }, waitTimeout, pollInterval)
			f.recordStreams(10, 15, stream)
			f.requireFrames(stream, 0, 30)
		})
	}
}

func TestReadContinuesInTheReplacementOfACorruptExtent(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 30, stream)
	storetest.CorruptPayload(t, f.config.FS, dataDirectory, stream.Frame(12).Payload)
	_, err := f.readFrames(1, stream.Sequences(0, 30))
	require.ErrorIs(t, err, ErrCorrupt)
	frameCount := 0
	require.NoError(t, f.ReadFrames(t.Context(), 1, stream.Sequences(0, 30), PriorityExport, func(frame media.Frame) error {
		if frameCount == 0 {
			require.NoError(t, f.disks[0].removeCorruptExtents())
			f.recordStreams(10, 15, stream)
		}
		require.Equal(t, stream.Frame(frameCount), frame)
		frameCount++
		return nil
	}))
	require.Equal(t, 30, frameCount)
}

func TestDamagedCommitTableCostsNoFrame(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	storetest.FlipBit(t, f.config.FS, storetest.ListFiles(t, f.config.FS, dataDirectory, ".segment")[0],
		func([]byte) int { return blockSize + 30 })
	f.reopen().requireFrames(stream, 0, 20)
}

func TestDamagedMetadataIsRebuilt(t *testing.T) {
	const indexPath = dataDirectory + "/recordings/index/"
	flipIndexFiles := func(pattern string) func(vfs.FS) {
		return func(fileSystem vfs.FS) {
			names, err := fileSystem.List(indexPath)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, pattern) || strings.HasSuffix(name, pattern) {
					storetest.FlipBit(t, fileSystem, indexPath+name, func([]byte) int { return 20 })
				}
			}
		}
	}
	removeFirst := func(suffix string) func(vfs.FS) {
		return func(fileSystem vfs.FS) {
			require.NoError(t, fileSystem.RemoveAll(storetest.ListFiles(t, fileSystem, dataDirectory, suffix)[0]))
		}
	}
	for name, test := range map[string]struct {
		damage     func(vfs.FS)
		firstFrame int
	}{
		"index deleted":   {damage: removeFirst("index")},
		"index block":     {damage: flipIndexFiles(".sst")},
		"index manifest":  {damage: flipIndexFiles("MANIFEST")},
		"table deleted":   {damage: removeFirst(".table")},
		"segment deleted": {damage: removeFirst(".segment"), firstFrame: 20},
		"table entry": {damage: func(fileSystem vfs.FS) {
			storetest.FlipBit(t, fileSystem, storetest.ListFiles(t, fileSystem, dataDirectory, ".table")[0],
				func([]byte) int { return tableHeaderSize + 10 })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, Config{})
			stream := storetest.NewStream(1)
			for start := 0; start < 40; start += 20 {
				f.recordStreams(start, start+20, stream)
				f.indexAll()
			}
			f.recordStreams(40, 50, stream)
			require.NoError(t, f.Close())
			test.damage(f.config.FS)
			f = f.reopen()
			f.startRun()
			var frames []media.Frame
			require.Eventually(t, func() bool {
				var err error
				frames, err = f.readFrames(1, stream.Sequences(test.firstFrame, 50))
				return err == nil
			}, waitTimeout, pollInterval)
			require.Equal(t, stream.Frames(test.firstFrame, 50), frames)
			require.Equal(t, media.SequenceSet{stream.Sequences(test.firstFrame, 50)}, f.Sequences(1))
		})
	}
}

func TestReadErrorDiscardsDataOnlyIfItIsAMediaError(t *testing.T) {
	for injected, discardedCount := range map[syscall.Errno]int{syscall.ENOMEM: 0, syscall.EIO: 5, syscall.ENODATA: 5, syscall.EILSEQ: 5} {
		f := openFixture(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") && op.Offset == 0 {
				return injected
			}
			return nil
		}))})
		stream := storetest.NewStream(1)
		f.recordStreams(0, 20, stream)
		_, err := f.readFrames(1, stream.Sequences(0, 20))
		require.ErrorIs(t, err, injected)
		require.NoError(t, f.disks[0].removeCorruptExtents())
		require.Equal(t, media.SequenceSet{stream.Sequences(discardedCount, 20)}, f.Sequences(1), injected.Error())
	}
}

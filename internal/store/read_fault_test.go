package store

import (
	"os"
	"slices"
	"strings"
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

// failOperations returns a file system on which, while isFailing, operations of one kind on files with suffixes return err.
func failOperations(isFailing *atomic.Bool, kind errorfs.OpKind, err error, suffixes ...string) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == kind && slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(op.Path, suffix) }) {
			return err
		}
		return nil
	}))
}

// runMaintenanceOnce ignores errors, which are injected.
func (f *fixture) runMaintenanceOnce() {
	for range 2 {
		_, _ = f.disks[0].updateIndex(), f.disks[0].removeCorruptExtents()
	}
}

func (f *fixture) waitForFrames(stream storetest.Stream, start, end int) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		_, err := f.readFrames(stream.Camera, stream.Sequences(start, end))
		return err == nil && slices.Equal(media.SequenceSet{stream.Sequences(start, end)}, f.Sequences(stream.Camera))
	}, waitTimeout, pollInterval)
	f.requireFrames(stream, start, end)
}

func TestTableIsRebuiltAfterHolePunching(t *testing.T) {
	for name, damage := range map[string]func(path string){
		"flipped bit": func(path string) { storetest.FlipBit(t, vfs.Default, path, func([]byte) int { return 50 }) },
		"deleted":     func(path string) { require.NoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, Config{FS: vfs.Default, Directories: []string{t.TempDir()}})
			expiring, held := storetest.NewStream(1), storetest.NewStream(2)
			expiring.PayloadSize, held.PayloadSize = 30_000, 12_000
			f.recordStreams(0, 60, expiring, held)
			require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: held.Time(60)}}))
			expectedFixes, err := f.ListFixes(2, held.Times(0, 60), 100)
			require.NoError(t, err)
			damage(storetest.ListFiles(t, vfs.Default, f.config.Directories[0], ".table")[0])
			_, err = f.readFrames(2, held.Sequences(0, 60))
			require.Error(t, err)
			f.runMaintenanceOnce()
			f = f.reopen()
			f.requireFrames(held, 0, 60)
			require.Empty(t, f.Sequences(1))
			fixes, err := f.ListFixes(2, held.Times(0, 60), 100)
			require.NoError(t, err)
			require.Equal(t, expectedFixes, fixes)
		})
	}
}

func TestUnreadableFramesLeaveTheInventoryUntilTheyAreReadable(t *testing.T) {
	for name, test := range map[string]struct {
		kind     errorfs.OpKind
		err      error
		suffixes []string
	}{
		"segment read":  {errorfs.OpFileReadAt, syscall.EIO, []string{".segment"}},
		"segment inode": {errorfs.OpFileReadAt, syscall.EBADMSG, []string{".segment"}},
		"segment open":  {errorfs.OpOpen, syscall.EBADMSG, []string{".segment"}},
		"all reads":     {errorfs.OpFileReadAt, syscall.EIO, []string{".segment", ".table"}},
		"all opens":     {errorfs.OpOpen, syscall.EBADMSG, []string{".segment", ".table"}},
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			f := openFixture(t, Config{ScrubPause: pollInterval, FS: failOperations(&isFailing, test.kind, test.err, test.suffixes...)})
			stream := storetest.NewStream(1)
			f.recordStreams(0, 20, stream)
			f.indexAll()
			isFailing.Store(true)
			_, err := f.readFrames(1, stream.Sequences(0, 20))
			require.ErrorIs(t, err, test.err)
			f.runMaintenanceOnce()
			require.Empty(t, f.Sequences(1).Intersect(stream.Sequences(0, 5)))
			require.NotEmpty(t, f.ListContents(0).Unreadable[1].Overlapping(stream.Sequences(0, 5)))
			// Repair sends a part of the first extent, which is all that another node has.
			for _, frame := range stream.Frames(0, 2) {
				require.NoError(t, f.AppendCopy(t.Context(), frame, media.TimeRange{}))
			}
			f.Commit()
			f.runMaintenanceOnce()
			isFailing.Store(false)
			f.startRun()
			f.waitForFrames(stream, 0, 20)
			require.Equal(t, Contents{Readable: f.Inventory(0), Unreadable: Inventory{}}, f.ListContents(0))
		})
	}
}

func TestUnopenableSegmentStaysUnreadableAndIsReplacedOrExpires(t *testing.T) {
	var isFailing atomic.Bool
	config := Config{ScrubPause: time.Hour, FS: failOperations(&isFailing, errorfs.OpOpen, syscall.EBADMSG, ".segment")}
	replaced, expiring := storetest.NewStream(1), storetest.NewStream(2)
	t.Run("before the restart", func(t *testing.T) {
		f := openFixture(t, config)
		f.recordStreams(0, 20, replaced, expiring)
		f.indexAll()
		isFailing.Store(true)
		_, err := f.readFrames(1, replaced.Sequences(0, 20))
		require.ErrorIs(t, err, syscall.EBADMSG)
		f.startRun()
	})
	f := openFixture(t, config)
	path := storetest.ListFiles(t, config.FS, dataDirectory, ".segment")[0]
	require.Empty(t, f.Sequences(1))
	require.ErrorIs(t, f.Append(replaced.Frame(3), 1), ErrBusy)
	require.NoError(t, f.expire(map[media.CameraID]Expiry{2: {Before: expiring.Time(20)}}))
	for _, frame := range replaced.Frames(0, 20) {
		require.NoError(t, f.AppendCopy(t.Context(), frame, media.TimeRange{}))
	}
	f.Commit()
	require.NotContains(t, storetest.ListFiles(t, config.FS, dataDirectory, ".segment"), path)
	isFailing.Store(false)
	f.waitForFrames(replaced, 0, 20)
}

func TestBadSectorInAnUnindexedSegmentHidesNoOtherCommit(t *testing.T) {
	f := openFixture(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") && op.Offset == 2*blockSize {
			return syscall.EIO
		}
		return nil
	}))})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	f = f.reopen()
	f.indexAll()
	f.requireFrames(stream, 0, 10)
	f.requireFrames(stream, 15, 20)
	require.True(t, f.ListContents(0).IsIncomplete)
}

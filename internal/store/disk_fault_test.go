package store

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestNothingWaitsForAStalledDisk(t *testing.T) {
	stream := storetest.NewStream(1)
	expiry := func(media.CameraID) Expiry { return Expiry{Before: stream.Time(20)} }
	for name, run := range map[string]func(f *fixture, stalled, working storetest.Stream){
		"read": func(f *fixture, stalled, _ storetest.Stream) {
			_, err := f.readFrames(stalled.Camera, stalled.Sequences(0, 20))
			require.Error(f.t, err)
			f.disks[0].detectStall()
			require.True(f.t, f.Disks()[0].Stalled)
		},
		"expiry": func(f *fixture, _, working storetest.Stream) {
			require.Error(f.t, f.DeleteExpired(f.t.Context(), func(context.Context) (Policy, error) { return expiry, nil }))
			require.Empty(f.t, f.Sequences(working.Camera))
		},
		"catalog": func(f *fixture, _, _ storetest.Stream) { require.Error(f.t, f.SaveCatalog(nil)) },
		"open": func(f *fixture, _, _ storetest.Stream) {
			opened := openFixture(f.t, Config{FS: f.config.FS, Directories: []string{dataDirectory + "/other", "/third"}})
			require.True(f.t, opened.Disks()[0].Stalled)
			opened.appendFrames(stream.Frames(0, 5))
			opened.disks[1].commitQueue()
			opened.requireFrames(stream, 0, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isStalled atomic.Bool
				resumed := make(chan struct{})
				resume := sync.OnceFunc(func() { close(resumed) })
				defer resume()
				fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if isStalled.Load() && strings.HasPrefix(op.Path, dataDirectory) {
						<-resumed
					}
					return nil
				}))
				f := openFixture(t, Config{FS: fileSystem, Directories: []string{dataDirectory, "/second"}})
				streams := []storetest.Stream{stream, stream}
				for i := range streams {
					for f.selectDisk(streams[i].Camera) != f.disks[i] {
						streams[i].Camera++
					}
				}
				f.recordStreams(0, 20, streams...)
				f.indexAll()
				isStalled.Store(true)
				run(f, streams[0], streams[1])
				resume()
				synctest.Wait()
				f.disks[0].detectStall()
				// An abandoned pass deletes nothing, since a hold may have been placed during the stall.
				f.requireFrames(streams[0], 0, 20)
			})
		})
	}
}

// limitedFS refuses writes, after performing them, while hasSpace returns false.
type limitedFS struct {
	vfs.FS
	hasSpace *atomic.Pointer[func() bool]
}

type limitedFile struct {
	vfs.File
	fileSystem limitedFS
}

func (f limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return limitedFile{file, f}, err
}

func (f limitedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if hasSpace := f.fileSystem.hasSpace.Load(); hasSpace != nil && !(*hasSpace)() {
		return 0, syscall.ENOSPC
	}
	return count, err
}

func openLimitedFixture(t *testing.T) (*fixture, *atomic.Pointer[func() bool]) {
	var hasSpace atomic.Pointer[func() bool]
	return openFixture(t, Config{FS: limitedFS{vfs.Default, &hasSpace}, Directories: []string{t.TempDir()}}), &hasSpace
}

func TestDiskWithNoFreeBlockKeepsItsIndexAndFreesExpiredFootage(t *testing.T) {
	f, hasSpace := openLimitedFixture(t)
	expiring, kept := storetest.NewStream(1), storetest.NewStream(2)
	expiring.PayloadSize = 30_000
	for _, stream := range []storetest.Stream{expiring, kept} {
		f.recordStreams(0, 20, stream)
		f.indexAll()
	}
	initialBytes := f.measureAllocatedBytes()
	hasSpace.Store(new(func() bool { return false }))
	for range 2 {
		require.Error(t, f.expire(map[media.CameraID]Expiry{1: {Before: expiring.Time(20)}}))
		f.runMaintenanceOnce()
		f.requireFrames(kept, 0, 20)
		require.Less(t, f.measureAllocatedBytes(), initialBytes/2)
	}
	hasSpace.Store(nil)
	require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: expiring.Time(20)}}))
	require.Empty(t, f.Sequences(1))
}

func TestIndexOutlastsACompactionOnAFullDisk(t *testing.T) {
	f, hasSpace := openLimitedFixture(t)
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	f.indexAll()
	hasSpace.Store(new(func() bool { return false }))
	f.disks[0].index.monitor.ReportFailure(syscall.ENOSPC)
	require.NoError(t, f.disks[0].updateIndex())
	f.requireFrames(stream, 0, 20)
}

func TestUnindexedSegmentExpiresOnADiskWithNoFreeBlock(t *testing.T) {
	f, hasSpace := openLimitedFixture(t)
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	measureBytes := func() (total int64) {
		for _, path := range storetest.ListFiles(t, vfs.Default, f.config.Directories[0], "") {
			if info, err := vfs.Default.Stat(path); err == nil {
				total += 512 * info.Sys().(*syscall.Stat_t).Blocks
			}
		}
		return total
	}
	capacity := measureBytes()
	hasSpace.Store(new(func() bool { return measureBytes() <= capacity }))
	require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: stream.Time(20)}}))
	require.Zero(t, f.measureAllocatedBytes())
}

func TestFailedCommitReturnsItsSpace(t *testing.T) {
	f, hasSpace := openLimitedFixture(t)
	stream := storetest.NewStream(1)
	f.recordStreams(0, 5, stream)
	initialBytes := f.measureAllocatedBytes()
	hasSpace.Store(new(func() bool { return false }))
	f.recordStreams(5, 10, stream)
	require.Equal(t, initialBytes, f.measureAllocatedBytes())
}

func TestQueryOfAClosedIndexFails(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	f.indexAll()
	f.disks[0].index.close()
	_, err := f.ListFixes(1, stream.Times(0, 20), 100)
	require.ErrorIs(t, err, errIndexInvalid)
}

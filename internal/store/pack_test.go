package store

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// writePacks returns a pack, with ID 1, of the newest main frames of each camera.
func (f *fixture) writePacks(duration time.Duration) (packs []*bytes.Buffer) {
	pending := map[media.CameraID]media.SequenceSet{}
	for camera := range f.Inventory(0) {
		pending[camera] = media.SequenceSet{media.SeriesMain.Sequences()}
	}
	plansByDisk, err := f.PlanPacks(pending, duration)
	require.NoError(f.t, err)
	var writers []*PackWriter
	for i, plan := range plansByDisk[0] {
		packs = append(packs, &bytes.Buffer{})
		writers = append(writers, &PackWriter{PackPlan: plan, ID: 1, Output: packs[i]})
	}
	require.NoError(f.t, WritePacks(context.Background(), writers))
	return packs
}

func TestPacksOfAdjacentCamerasShareReadsAndTakeTheNewestFrames(t *testing.T) {
	const cameraCount, commitCount = 16, 20
	disk := &storetest.SpinningDisk{FS: vfs.NewMem()}
	f := openFixture(t, Config{FS: disk})
	var streams []storetest.Stream
	for camera := range media.CameraID(cameraCount) {
		streams = append(streams, storetest.NewStream(camera+1))
	}
	for _, start := range []int{100, 0} {
		f.recordStreams(start, start+5*commitCount, streams...)
		f.CloseSegments()
	}
	// A reopened index is read-only, so no compaction adds seeks. The first pass fills its cache.
	f = f.reopen()
	f.writePacks(time.Second)
	disk.IsEnabled.Store(true)
	packs := f.writePacks(time.Second)
	require.Less(t, disk.SeekCount.Load(), int64(commitCount))
	for i, content := range packs {
		pack, err := OpenPack(bytes.NewReader(content.Bytes()), int64(content.Len()), streams[i].Camera, 1)
		require.NoError(t, err)
		summary, err := pack.Verify()
		require.NoError(t, err)
		require.Equal(t, media.SequenceSet{streams[i].Sequences(100, 200)}, summary.Spans.ListSequences())
		_, err = OpenPack(bytes.NewReader(content.Bytes()), int64(content.Len()), streams[i].Camera, 2)
		require.ErrorIs(t, err, ErrCorrupt, "a pack under another's name")
	}
}

// nearlyFullDisk has 6% of its space free, less usedPercent.
type nearlyFullDisk struct {
	vfs.FS
	usedPercent atomic.Uint64
}

func (d *nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 40, AvailBytes: (6 - d.usedPercent.Load()) << 40}, nil
}

func TestOldestConfirmedCopiesAreEvictedWhileSpaceIsNeeded(t *testing.T) {
	disk, confirmed, unconfirmed := &nearlyFullDisk{FS: vfs.NewMem()}, storetest.NewStream(1), storetest.NewStream(2)
	f := openFixture(t, Config{FS: disk})
	for start := 0; start < 60; start += 20 {
		f.recordStreams(start, start+20, confirmed, unconfirmed)
		f.CloseSegments()
	}
	setUsedPercent := func(percent uint64) {
		disk.usedPercent.Store(percent)
		f.Commit()
	}
	for _, usedPercent := range []uint64{0, 2} {
		setUsedPercent(usedPercent)
		require.NoError(t, f.Evict(t.Context(), 0, func(_ context.Context, stored Inventory) (Inventory, error) {
			setUsedPercent(0)
			return Inventory{1: stored[1]}, nil
		}))
	}
	require.Equal(t, media.SequenceSet{confirmed.Sequences(20, 60)}, f.Sequences(1))
	require.Zero(t, f.SummarizeCamera(1).ExpiredBefore)
	f.requireFrames(unconfirmed, 0, 60)
}

func TestEvictionResumesAtOnceOnADiskThatHasBeenFullForHours(t *testing.T) {
	disk := &nearlyFullDisk{FS: vfs.NewMem()}
	disk.usedPercent.Store(2)
	synctest.Test(t, func(t *testing.T) { // Its clock is years behind.
		openFixture(t, Config{FS: disk}).recordStreams(0, 20, storetest.NewStream(1))
	})
	f := openFixture(t, Config{FS: disk})
	require.NotEmpty(t, f.Sequences(1))
	for _, archived := range []Inventory{nil, f.Inventory(0)} {
		require.NoError(t, f.Evict(t.Context(), 0, func(context.Context, Inventory) (Inventory, error) { return archived, nil }))
	}
	require.Empty(t, f.Sequences(1))
}

func FuzzPack(f *testing.F) {
	stream, local := storetest.NewStream(1), openFixture(f, Config{})
	stream.PayloadSize = 4
	local.recordStreams(8, 12, stream)
	local.CloseSegments()
	f.Add(local.writePacks(time.Minute)[0].Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		pack, err := OpenPack(bytes.NewReader(content), int64(len(content)), 1, 1)
		if err != nil {
			return
		}
		summary, err := pack.Verify()
		require.NoError(t, err)
		for _, span := range summary.Spans {
			require.NoError(t, pack.ReadFrames(span.Sequences, func(frame media.Frame) error {
				require.Equal(t, stream.Frame(int(frame.Sequence.Counter())), frame)
				return nil
			}))
		}
	})
}

package store

import (
	"bytes"
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// measureAllocatedBytes returns the disk space of the segment and table files.
func (f *fixture) measureAllocatedBytes() (total int64) {
	for _, suffix := range []string{".segment", ".table"} {
		for _, path := range storetest.ListFiles(f.t, vfs.Default, f.config.Directories[0], suffix) {
			info, err := os.Stat(path)
			require.NoError(f.t, err)
			total += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	return total
}

func TestHoldKeepsItsGOPsInAtMostTwiceTheirBytes(t *testing.T) {
	for name, payloadSize := range map[string]int{"hole punching": 12_000, "compaction": 200} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, Config{FS: vfs.Default, Directories: []string{t.TempDir()}})
			held, other := storetest.NewStream(1), storetest.NewStream(2)
			held.PayloadSize, other.PayloadSize = payloadSize, 3*payloadSize
			for start := 0; start < 240; start += 120 {
				f.indexAll()
				f.recordStreams(start, start+120, held, other)
			}
			segments := storetest.ListFiles(t, vfs.Default, f.config.Directories[0], ".segment")
			expiries := map[media.CameraID]Expiry{1: {Before: held.Time(240), Holds: []media.TimeRange{held.Times(140, 200)}},
				2: {Before: held.Time(240)}}
			for range 2 {
				require.NoError(t, f.expire(expiries))
				f = f.reopen()
				require.Equal(t, media.SequenceSet{held.Sequences(140, 200)}, f.Sequences(1))
				f.requireFrames(held, 140, 200)
				require.Equal(t, CameraSummary{ExpiredBefore: other.Time(239) + 1}, f.SummarizeCamera(2))
				require.LessOrEqual(t, f.measureAllocatedBytes(), 2*collectSpans(held.Frames(140, 200)).Bytes())
			}
			_, err := os.Stat(segments[1])
			require.Equal(t, name == "hole punching", err == nil, "only compaction replaces the segment file")
			sightings, err := f.FindCameras(t.Context(), Area{West: -180, South: -90, East: 180, North: 90}, held.Times(0, 240))
			require.NoError(t, err)
			require.Len(t, sightings, 1)
			require.Equal(t, held.Time(149), sightings[1].First.Time)

			require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: held.Time(240)}}))
			require.Zero(t, f.measureAllocatedBytes())
		})
	}
}

func TestOnlyExpiredFootageIsDeleted(t *testing.T) {
	f := openFixture(t, Config{})
	expiring, kept := storetest.NewStream(1), storetest.NewStream(2)
	kept.Start = -kept.Start // capture times before the zero Expiry
	for start := 0; start < 60; start += 20 {
		f.recordStreams(start, start+20, expiring, kept)
		f.indexAll()
	}
	require.NoError(t, f.expire(nil))
	f.requireFrames(expiring, 0, 60)
	require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: expiring.Time(30)}}))
	require.Equal(t, media.SequenceSet{expiring.Sequences(20, 60)}, f.Sequences(1))
	f.requireFrames(expiring, 20, 60)
	f.requireFrames(kept, 0, 60)
}

func TestHoldPlacedDuringAPassTakesEffect(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 20, stream)
	var holds []media.TimeRange
	require.NoError(t, f.DeleteExpired(t.Context(), func(context.Context) (Policy, error) {
		expiry := Expiry{Before: stream.Time(100), Holds: holds}
		holds = []media.TimeRange{stream.Times(0, 20)}
		return func(media.CameraID) Expiry { return expiry }, nil
	}))
	f.requireFrames(stream, 0, 20)
}

func TestHeldFootageIsNotExaminedAgain(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	f.recordStreams(0, 300, stream)
	f.indexAll()
	expiry := Expiry{Before: stream.Time(300), Holds: []media.TimeRange{stream.Times(101, 202), stream.Times(52, 103)}}
	for _, expectedCount := range []int{1, 0} {
		segments, err := f.disks[0].findExpiredSegments(f.Inventory(0), map[media.CameraID]Expiry{1: expiry})
		require.NoError(t, err)
		require.Len(t, segments, expectedCount)
		require.NoError(t, f.expire(map[media.CameraID]Expiry{1: expiry}))
	}
	require.Equal(t, media.SequenceSet{stream.Sequences(50, 205)}, f.Sequences(1))
}

func TestLongRunExpiresBeforeItsEnd(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	framesPerMinute := int(time.Minute / stream.Time(1).Sub(stream.Time(0)))
	f.appendFrames(stream.Frames(0, 3*framesPerMinute))
	f.Commit()
	require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: stream.Time(2 * framesPerMinute)}}))
	require.Equal(t, media.SequenceSet{stream.Sequences(2*framesPerMinute, 3*framesPerMinute)}, f.Sequences(1))
}

func TestExpiredFramesLeaveNoBytesBesideHeldOnes(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.Default, Directories: []string{t.TempDir()}})
	expiring, held := storetest.NewStream(1), storetest.NewStream(2)
	held.PayloadSize = 60_000
	f.recordStreams(0, 60, expiring, held)
	require.NoError(t, f.expire(map[media.CameraID]Expiry{1: {Before: held.Time(60)}}))
	for _, path := range storetest.ListFiles(t, vfs.Default, f.config.Directories[0], ".segment") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for index, frame := range expiring.Frames(0, 60) {
			require.False(t, frame.Track.IsVideo() && bytes.Contains(content, frame.Payload), "frame %d", index)
		}
	}
	f.reopen().requireFrames(held, 0, 60)
}

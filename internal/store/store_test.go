package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestFramesAreReadableBeforeAndAfterIndexingAndRestart(t *testing.T) {
	for name, config := range map[string]Config{
		"memory":      {},
		"three disks": {FS: vfs.Default, Directories: []string{t.TempDir(), t.TempDir(), t.TempDir()}},
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, config)
			streams := []storetest.Stream{storetest.NewStream(1), storetest.NewStream(2), storetest.NewStream(3)}
			f.recordStreams(0, 40, streams...)
			f.indexAll()
			f.recordStreams(70, 100, streams...)
			f.recordStreams(40, 70, streams...)
			for range 2 {
				scanned, err := scanSequences(f.config)
				require.NoError(t, err)
				for _, stream := range streams {
					f.requireFrames(stream, 0, 100)
					f.requireFrames(stream, 33, 77)
					require.Equal(t, media.SequenceSet{stream.Sequences(0, 100)}, scanned[stream.Camera])
					require.Len(t, f.SummarizeCamera(stream.Camera).Spans, 1)
				}
				f = f.reopen()
			}
			frames, err := f.readFrames(1, streams[0].Sequences(98, 102))
			require.ErrorIs(t, err, ErrNotStored)
			require.Len(t, frames, 2)
		})
	}
}

func TestLargestAndEmptyPayloadsAreStored(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.Default, Directories: []string{t.TempDir()}})
	large, empty := storetest.NewStream(1), storetest.NewStream(2)
	large.PayloadSize, empty.PayloadSize = media.MaxPayloadSize, 0
	f.recordStreams(0, 2, large, empty)
	f = f.reopen()
	f.requireFrames(large, 0, 2)
	f.requireFrames(empty, 0, 2)
	large.PayloadSize++
	require.ErrorContains(t, f.Append(large.Frame(2), 1), "out of range")
}

func TestDuplicatesAreReportedUnderEachEpochAndStoredOnce(t *testing.T) {
	var commits []Commit
	config := Config{FS: vfs.NewMem(), Directories: []string{dataDirectory}, OnCommit: func(batch []Commit, err error) {
		require.NoError(t, err)
		commits = append(commits, batch...)
	}}
	s, err := Open(config)
	require.NoError(t, err)
	defer s.Close()
	stream := storetest.NewStream(1)
	require.NoError(t, s.Append(stream.Frame(0), 1))
	require.NoError(t, s.Append(stream.Frame(0), 2))
	require.Empty(t, s.Sequences(1), "a queued frame is not durable")
	s.Commit()
	require.NoError(t, s.Append(stream.Frame(0), 3))
	require.NoError(t, s.Append(stream.Frame(2), 3))
	require.NoError(t, s.AppendCopy(context.Background(), stream.Frame(1), media.TimeRange{}))
	s.Commit()
	first := stream.Sequences(0, 1)
	require.ElementsMatch(t, []Commit{{1, 1, first}, {1, 2, first}, {1, 3, first}, {1, 3, stream.Sequences(2, 3)}}, commits)
	var scanned []media.Frame
	require.NoError(t, ScanFrames(config.FS, config.Directories, func(frame media.Frame) {
		frame.Payload = slices.Clone(frame.Payload)
		scanned = append(scanned, frame)
	}))
	require.Equal(t, stream.Frames(0, 3), scanned)
}

func TestFullBufferRefusesRepairBeforeIngest(t *testing.T) {
	stream := storetest.NewStream(1)
	f := openFixture(t, Config{BufferBytes: int64(4 * (stream.PayloadSize + queuedFrameOverhead))})
	f.appendFrames(stream.Frames(0, 2))
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.AppendCopy(ctx, stream.Frame(2), media.TimeRange{}), ErrBusy)
	f.appendFrames(stream.Frames(2, 4))
	require.ErrorIs(t, f.Append(stream.Frame(4), 1), ErrBusy)
	f.Commit()
	require.NoError(t, f.Append(stream.Frame(4), 1))
}

func TestCommitStartsEarlyWhenTheBufferFills(t *testing.T) {
	f := openFixture(t, Config{BufferBytes: 3000, CommitInterval: time.Hour})
	f.startRun()
	f.appendFrames(storetest.NewStream(1).Frames(0, 4))
	require.NoError(t, f.WaitForCommits(t.Context()))
	durable, _ := f.countResults(1)
	require.EqualValues(t, 4, durable)
}

func TestOpenRefusesForeignAndLockedDirectories(t *testing.T) {
	f := openFixture(t, Config{ClusterID: "first"})
	_, err := Open(f.config)
	require.ErrorContains(t, err, "another process")
	require.NoError(t, f.Close())

	config := f.config
	config.ClusterID, config.Directories = "second", []string{"/other", dataDirectory}
	_, err = Open(config)
	require.ErrorContains(t, err, `cluster "first"`)

	directory := newDirectory(config.FS, dataDirectory)
	require.NoError(t, directory.replaceFile(directory.joinPath("format.json"), []byte(`{"version":3}`)))
	_, err = Open(f.config)
	require.ErrorContains(t, err, "format version 3")
}

func TestOpenRepairsAFlippedBitInTheFormatFile(t *testing.T) {
	f := openFixture(t, Config{ClusterID: "0123456789abcdef"})
	require.NoError(t, f.Close())
	directory := newDirectory(f.config.FS, dataDirectory)
	path := directory.joinPath(formatFile)
	intact, err := directory.readFile(path)
	require.NoError(t, err)
	for index := len(`{"version":2`); index < len(intact); index++ {
		damaged := append([]byte{}, intact...)
		damaged[index] ^= 1
		require.NoError(t, directory.replaceFile(path, damaged))
		s, err := Open(f.config)
		require.NoError(t, err, "byte %d", index)
		require.NoError(t, s.Close())
	}
}

func TestPlacementFollowsWeights(t *testing.T) {
	weights := []float64{1, 1, 2, 4}
	counts := make([]int, len(weights))
	for camera := range media.CameraID(8000) {
		best := 0
		for i, weight := range weights {
			if ScorePlacement(camera, uint64(i), weight) > ScorePlacement(camera, uint64(best), weights[best]) {
				best = i
			}
		}
		counts[best]++
	}
	require.InEpsilonSlice(t, []int{1000, 1000, 2000, 4000}, counts, 0.1)
}

func TestSeekFindsTheLastKeyframeAtOrBeforeATime(t *testing.T) {
	f := openFixture(t, Config{})
	stream := storetest.NewStream(1)
	for start := 3; start < 143; start += 7 {
		f.recordStreams(start, start+7, stream)
		if start < 130 {
			f.indexAll()
		}
	}
	for index := range 150 {
		var expected SeekPoint
		if keyframe := index - index%storetest.GOPLength; index >= 3 {
			frame := stream.Frame(max(keyframe, 3))
			expected = SeekPoint{frame.Sequence, frame.CaptureTime, frame.IsKeyframe(), 0, frame.CaptureTime.Add(-MaxFrameInterval)}
		}
		for _, offset := range []time.Duration{0, storetest.FrameInterval / 2} {
			actual, err := f.FindSeekPoint(t.Context(), 1, stream.Sequences(0, 1000), stream.Time(index).Add(offset))
			require.NoError(t, err)
			require.Equal(t, expected, actual, "frame %d", index)
		}
	}
}

func TestPositionsAreFoundByCameraAndByArea(t *testing.T) {
	f := openFixture(t, Config{})
	first, second := storetest.NewStream(1), storetest.NewStream(179)
	third := storetest.NewStream(3)
	f.recordStreams(0, 1500, first, second)
	f.recordStreams(0, 6000, third)
	f.indexAll()
	f.recordStreams(1500, 1600, first, second)
	getFix := func(stream storetest.Stream, index int) Fix {
		position, err := media.ParsePosition(stream.Frame(index).Payload)
		require.NoError(t, err)
		return Fix{stream.Camera, stream.Time(index), position}
	}
	fixes, err := f.ListFixes(1, first.Times(1489, 1519), 10)
	require.NoError(t, err)
	require.ElementsMatch(t, []Fix{getFix(first, 1489), getFix(first, 1499), getFix(first, 1509)}, fixes)

	for name, test := range map[string]struct {
		area     Area
		times    media.TimeRange
		expected Sightings
	}{
		"bounded by area": {Area{West: 0, South: 0.5, East: 2, North: 1.55}, first.Times(0, 2000),
			Sightings{1: {First: getFix(first, 509), Last: getFix(first, 1549)}}},
		"bounded by time": {Area{West: 0, South: 0, East: 2, North: 90}, first.Times(700, 720),
			Sightings{1: {First: getFix(first, 709), Last: getFix(first, 719)}}},
		"antimeridian": {Area{West: 178, South: 0, East: -178, North: 0.01}, first.Times(0, 2000),
			Sightings{179: {First: getFix(second, 9), Last: getFix(second, 9)}}},
		"closest approach in a middle minute": {NewCircle(media.Position{Latitude: 3.0101, Longitude: 3.01}, 1e6), third.Times(0, 6000),
			Sightings{1: {getFix(first, 9), getFix(first, 1599), getFix(first, 1599)}, 3: {getFix(third, 9), getFix(third, 5999), getFix(third, 3009)}}},
		"between two fixes": {Area{West: 0, South: 0.011, East: 2, North: 0.018}, first.Times(0, 2000), Sightings{}},
	} {
		actual, err := f.FindCameras(t.Context(), test.area, test.times)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, name)
	}
}

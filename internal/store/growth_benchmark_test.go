package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

const (
	minuteFrameCount = 60 * storetest.FullRateFramesPerSecond
	// Seeks go to every detailedMinuteStep-th minute, whose table has an extent per 500 ms commit. Other
	// tables have one extent per camera, which gives the same index entries.
	detailedMinuteStep = 59
)

// synthesizeTable returns the table of one minute of full-rate cameras, each with one fix.
func synthesizeTable(cameras []media.CameraID, minute int) table {
	result, extentFrames := table{segment: segmentID(minute + 1), endOffset: blockSize}, minuteFrameCount
	if minute%detailedMinuteStep == 0 {
		extentFrames = 15
	}
	for _, camera := range cameras {
		stream := storetest.NewStream(camera)
		getTime := func(index int) media.Timestamp {
			return stream.Start.Add(time.Duration(index) * time.Second / storetest.FullRateFramesPerSecond)
		}
		for first := minute * minuteFrameCount; first < (minute+1)*minuteFrameCount; first += extentFrames {
			times := media.TimeRange{Start: getTime(first), End: getTime(first+extentFrames-1) + 1}
			span := Span{stream.Sequences(first, first+extentFrames), times, times, rand.Int64N(1<<20) + 1}
			result.extents = append(result.extents, extent{Span: span, camera: camera, isKeyframe: first%60 == 0})
		}
		last := &result.extents[len(result.extents)-1]
		last.fixes = media.Position{Latitude: rand.Float64(), Longitude: rand.Float64()}.Append(appendFields(nil, uint64(last.Time.Start)))
	}
	return result
}

// synthesizeIndex writes the table files and index entries of minuteCount segments, whose files are empty.
func synthesizeIndex(b *testing.B, d *disk, cameras []media.CameraID, minuteCount int) {
	records, update := cameraRecords{}, indexUpdate{}
	for minute := range minuteCount {
		contents := synthesizeTable(cameras, minute)
		require.NoError(b, os.WriteFile(d.directory.segmentPath(contents.segment), nil, 0o600))
		require.NoError(b, os.WriteFile(d.directory.tablePath(contents.id()), contents.encode(), 0o600))
		records.addExtents(contents.extents)
		maps.Copy(update, deriveEntries(contents))
		if minute%60 == 59 {
			for camera, record := range records {
				update[string(encodeKey(prefixCamera, uint64(camera)))] = record.encode()
			}
			require.NoError(b, d.index.applyUpdate(update))
			clear(update)
		}
	}
}

func measureHeapBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// BenchmarkRetainedFootage restarts and queries a store with a synthetic index of 143 cameras per disk
// and an unindexed minute. Eight disks are one county node. The emulated disk has no page cache.
func BenchmarkRetainedFootage(b *testing.B) {
	for _, test := range []struct {
		diskCount, hours int
		isSpinning       bool
	}{{8, 1, false}, {8, 72, false}, {1, 72, true}} {
		b.Run(fmt.Sprintf("%ddisks/%dh/spinning=%t", test.diskCount, test.hours, test.isSpinning), func(b *testing.B) {
			fileSystem, cameraCount := &storetest.SpinningDisk{FS: vfs.Default}, 143*test.diskCount
			config := Config{FS: fileSystem}
			for range test.diskCount {
				config.Directories = append(config.Directories, b.TempDir())
			}
			buildRetainedFootage(b, config, cameraCount, 60*test.hours)
			fileSystem.IsEnabled.Store(test.isSpinning)
			heapBefore, start := measureHeapBytes(), time.Now()
			f := openFixture(b, config)
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "restart-ms")

			durations := make([]time.Duration, 200)
			for i := range durations {
				stream := storetest.NewStream(media.CameraID(1 + rand.IntN(cameraCount)))
				second := 60*detailedMinuteStep*rand.IntN(test.hours+1) + rand.IntN(60)
				start := time.Now()
				point, err := f.FindSeekPoint(b.Context(), stream.Camera, stream.Sequences(0, 1<<30),
					stream.Start.Add(time.Duration(second)*time.Second))
				durations[i] = time.Since(start)
				require.NoError(b, err)
				require.EqualValues(b, second/2*60, point.Sequence.Counter())
			}
			slices.Sort(durations)
			b.ReportMetric(1000*durations[100].Seconds(), "seek-p50-ms")
			b.ReportMetric(1000*durations[198].Seconds(), "seek-p99-ms")
			b.ReportMetric((float64(measureHeapBytes())-float64(heapBefore))/(1<<20), "heap-MiB")

			start = time.Now()
			sightings, err := f.FindCameras(b.Context(), Area{West: 0, South: 0, East: 0.1, North: 0.1},
				storetest.NewStream(1).Times(0, 1<<30))
			require.NoError(b, err)
			require.NotEmpty(b, sightings)
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "area-search-ms")
		})
	}
}

func buildRetainedFootage(b *testing.B, config Config, cameraCount, minuteCount int) {
	s, err := Open(config)
	require.NoError(b, err)
	camerasByDisk := map[*disk][]media.CameraID{}
	for camera := range media.CameraID(cameraCount) {
		camerasByDisk[s.selectDisk(camera+1)] = append(camerasByDisk[s.selectDisk(camera+1)], camera+1)
	}
	for d, cameras := range camerasByDisk {
		synthesizeIndex(b, d, cameras, minuteCount)
	}
	for commit := range 119 {
		for camera := range media.CameraID(cameraCount) {
			frame := storetest.NewFullRateFrame(camera+1, minuteCount*minuteFrameCount+commit)
			frame.Payload = nil
			require.NoError(b, s.Append(frame, 1))
		}
		s.Commit()
	}
	require.NoError(b, s.Close())
}

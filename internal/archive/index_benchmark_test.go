package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/s3server/s3test"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

const (
	syntheticCameraCount    = 16
	syntheticObjectDuration = 5 * time.Minute
	restartCount            = 13
	objectsPerDay           = 288
	objectsPerRun           = objectsPerDay / 3
	framesPerObject         = 300 * storetest.FullRateFramesPerSecond
)

// synthesizeObject returns the entry of video, audio and positions for a camera whose agent restarts three times a day.
func synthesizeObject(generation Generation, camera media.CameraID, index int) *Object {
	stream, first := storetest.NewStream(camera), index%objectsPerRun*framesPerObject
	stream.Incarnation = media.NewIncarnation(media.Epoch(1+index/objectsPerRun), 0)
	start := stream.Start.Add(time.Duration(index) * syntheticObjectDuration)
	times := media.TimeRange{Start: start, End: start.Add(syntheticObjectDuration)}
	object := &Object{ID: ObjectID{Generation: generation, Camera: camera, End: times.End, Random: rand.Uint64()}, Size: 5e7 + rand.Int64N(1e7)}
	for _, series := range []media.Series{media.SeriesMain, media.SeriesAudio} {
		object.Spans = object.Spans.Add(store.Span{
			Sequences: stream.WithSeries(series).Sequences(first, first+framesPerObject), Time: times, Video: times, Bytes: rand.Int64N(object.Size),
		})
	}
	corner := media.Position{Latitude: rand.Float64(), Longitude: rand.Float64()}
	object.FixTimes, object.FixCorners = times, [2]media.Position{corner, {Latitude: corner.Latitude + 0.01, Longitude: corner.Longitude + 0.01}}
	return object
}

// synthesizeArchive indexes objectCount objects for each camera. One of them is real, and its range is returned.
func synthesizeArchive(b *testing.B, config Config, objectCount int) (realTimes [syntheticCameraCount]media.TimeRange) {
	a := New(config)
	defer a.Close()
	require.NoError(b, a.Start(b.Context(), 1e6))
	row, err := a.syncLog(b.Context(), false)
	require.NoError(b, err)
	start := time.Now()
	for index := range objectCount {
		require.NoError(b, a.index.update(func(t *transaction) {
			for camera := range media.CameraID(syntheticCameraCount) {
				object := synthesizeObject(row.Value.Generation, camera+1, index)
				if index != (2*int(camera)+1)*objectCount/(2*syntheticCameraCount) {
					t.addObject(object)
					continue
				}
				span := object.Spans[0]
				for i := range framesPerObject {
					frame := storetest.NewFullRateFrame(camera+1, i)
					frame.Sequence = span.Sequences.Start + media.Sequence(i)
					frame.CaptureTime = span.Time.Start.Add(time.Duration(i) * time.Second / storetest.FullRateFramesPerSecond)
					if require.NoError(b, config.Store.Append(frame, 1)); i%15 == 14 {
						config.Store.Commit()
					}
				}
				realTimes[camera] = span.Time
			}
		}))
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/float64(objectCount*syntheticCameraCount), "build-µs/object")
	uploader := Uploader{Archive: a, ReadBack: a.VerifyObjects, ObjectDuration: syntheticObjectDuration}
	require.NoError(b, uploader.SetPending(config.Store.Inventory(0)))
	_, err = uploader.UploadNewest(b.Context())
	require.NoError(b, err)
	require.EqualValues(b, objectCount*syntheticCameraCount, a.GetStatus().ObjectCount)
	b.ReportMetric(float64(a.index.database.Metrics().DiskSpaceUsage())/float64(objectCount*syntheticCameraCount), "index-B/object")
	return realTimes
}

func measureHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// readFirstFrame takes the steps of a replay up to its first frame.
func readFirstFrame(ctx context.Context, a *Archive, camera media.CameraID, start media.Timestamp) (first media.Frame, err error) {
	summary, err := a.SummarizeCamera(ctx, camera, media.TimeRange{Start: start, End: start.Add(time.Hour)}, store.Expiry{})
	index := slices.IndexFunc(summary.Camera.Spans, func(span store.Span) bool { return span.Time.Contains(start) })
	if err != nil || index < 0 {
		return first, errors.Join(err, store.ErrNotStored)
	}
	sequences := summary.Camera.Spans[index].Sequences
	point, err := a.FindSeekPoint(ctx, camera, sequences, start)
	if sequences.Start = point.Sequence; err == nil {
		err = a.ReadFrames(ctx, camera, sequences, func(frame media.Frame) error {
			first = frame
			return context.Canceled
		})
	}
	return first, err
}

// BenchmarkArchivedFootage restarts a node's archive with a synthetic index, and starts replays from a real server.
// The index is on an emulated spinning disk with no page cache. Each object is read once per restart, so no replay is a cache hit.
func BenchmarkArchivedFootage(b *testing.B) {
	for _, dayCount := range []int{1, 365} {
		b.Run(fmt.Sprint(dayCount, "days"), func(b *testing.B) {
			disk, logger := &storetest.SpinningDisk{FS: vfs.Default}, slog.New(slog.DiscardHandler)
			local, err := store.Open(store.Config{Directories: []string{b.TempDir()}, Logger: logger})
			require.NoError(b, err)
			defer local.Close()
			config := Config{Bucket: s3test.OpenBucket(b, s3test.Start(b).Options), Secret: testSecret, Control: controltest.NewStore(),
				Store: local, FS: disk, Logger: logger}
			realTimes := synthesizeArchive(b, config, dayCount*objectsPerDay)
			disk.IsEnabled.Store(true)
			baselineMiB := measureHeapMiB()
			var restarts, delays []time.Duration
			for range restartCount {
				start, a := time.Now(), New(config)
				_, err = a.syncLog(b.Context(), false)
				require.NoError(b, err)
				restarts = append(restarts, time.Since(start))
				for _, i := range rand.Perm(len(realTimes)) {
					start, target := time.Now(), realTimes[i].Start.Add(rand.N(syntheticObjectDuration-time.Second))
					frame, err := readFirstFrame(b.Context(), a, media.CameraID(1+i), target)
					delays = append(delays, time.Since(start))
					require.ErrorIs(b, err, context.Canceled)
					require.InDelta(b, time.Second, target.Sub(frame.CaptureTime), float64(time.Second))
				}
				b.ReportMetric(measureHeapMiB()-baselineMiB, "heap-MiB")
				a.Close()
			}
			slices.Sort(restarts)
			slices.Sort(delays)
			b.ReportMetric(1000*restarts[restartCount/2].Seconds(), "restart-p50-ms")
			b.ReportMetric(1000*delays[len(delays)/2].Seconds(), "first-frame-p50-ms")
			b.ReportMetric(1000*delays[len(delays)*99/100].Seconds(), "first-frame-p99-ms")
		})
	}
}

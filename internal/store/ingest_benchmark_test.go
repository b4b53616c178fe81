package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// bufferedFS hides file descriptors, so that the store cannot enable direct I/O.
type bufferedFS struct{ vfs.FS }

type bufferedFile struct{ vfs.File }

func (bufferedFile) Fd() uintptr { return vfs.InvalidFd }

func (b bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	return bufferedFile{file}, err
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureIngest records full-rate cameras in real time until ctx ends. It reports the longest time from
// a frame's scheduled arrival to its commit, the peak of the buffer, and the refused frames.
func measureIngest(ctx context.Context, b *testing.B, f *fixture, cameraCount, firstIndex int) {
	var maxDelay atomic.Int64
	var peakBytes, refusedCount int64
	start := time.Now()
	f.config.OnCommit = func(commits []Commit, err error) {
		require.NoError(b, err)
		arrival := time.Duration(int(commits[len(commits)-1].Range.Start.Counter())-firstIndex) * time.Second / storetest.FullRateFramesPerSecond
		maxDelay.Store(max(maxDelay.Load(), (time.Since(start) - arrival).Milliseconds()))
	}
	f.startRun()
	storetest.GenerateLoad(ctx, cameraCount, firstIndex, func(frame media.Frame) {
		if f.Append(frame, 1) != nil {
			refusedCount++
		}
		f.queueMutex.Lock()
		peakBytes = max(peakBytes, f.bufferedBytes)
		f.queueMutex.Unlock()
	})
	require.NoError(b, f.WaitForCommits(b.Context()))
	b.ReportMetric(float64(maxDelay.Load()), "max-delay-ms")
	b.ReportMetric(float64(peakBytes>>20), "peak-buffer-MiB")
	b.ReportMetric(float64(refusedCount), "refused-frames")
}

// BenchmarkIngest stores 125 MB/s or 215 MB/s for 6 s. The CPU time includes allocating the payloads.
func BenchmarkIngest(b *testing.B) {
	const duration = 6 * time.Second
	fileSystems := map[string]vfs.FS{"direct": vfs.Default, "buffered": bufferedFS{vfs.Default}}
	for _, test := range []struct {
		mode                    string
		cameraCount, intervalMs int
	}{{"direct", 667, 33}, {"direct", 667, 100}, {"direct", 667, 250}, {"direct", 667, 500}, {"direct", 667, 1000},
		{"buffered", 667, 500}, {"direct", 1143, 500}} {
		b.Run(fmt.Sprintf("%s/%dcameras/%dms", test.mode, test.cameraCount, test.intervalMs), func(b *testing.B) {
			f := openFixture(b, Config{
				FS: fileSystems[test.mode], Directories: []string{b.TempDir()}, BufferBytes: 512 << 20,
				CommitInterval: time.Duration(test.intervalMs) * time.Millisecond,
			})
			ctx, cancel := context.WithTimeout(b.Context(), duration)
			defer cancel()
			before := measureCPUTime()
			measureIngest(ctx, b, f, test.cameraCount, 0)
			b.ReportMetric(float64((measureCPUTime()-before).Microseconds())/duration.Seconds()/float64(test.cameraCount),
				"CPU-µs/camera-s")
		})
	}
}

// BenchmarkSpinningDisk gives one emulated disk an eighth of a county node's ingest, and saturates it
// with replays, exports and repair reads.
func BenchmarkSpinningDisk(b *testing.B) {
	const cameraCount, readerCount, minuteFrames, duration = 143, 6, 60 * storetest.FullRateFramesPerSecond, 10 * time.Second
	for _, framesPerCommit := range []int{3, 15, 30} {
		interval := time.Duration(framesPerCommit) * time.Second / storetest.FullRateFramesPerSecond
		b.Run(interval.String(), func(b *testing.B) {
			disk := &storetest.SpinningDisk{FS: vfs.Default}
			f := openFixture(b, Config{FS: disk, Directories: []string{b.TempDir()}, CommitInterval: interval})
			for index := range minuteFrames {
				for camera := range media.CameraID(readerCount) {
					require.NoError(b, f.Append(storetest.NewFullRateFrame(camera+1, index), 1))
				}
				if (index+1)%framesPerCommit == 0 {
					f.Commit()
				}
			}
			f.indexAll()
			var frameCounts [priorityCount]atomic.Int64
			readMinute := func(ctx context.Context, camera media.CameraID, priority Priority) error {
				return f.ReadFrames(ctx, camera, storetest.NewStream(camera).Sequences(0, minuteFrames), priority, func(media.Frame) error {
					frameCounts[priority].Add(1)
					return nil
				})
			}
			disk.IsEnabled.Store(true)
			require.NoError(b, readMinute(b.Context(), 1, PriorityReplay))
			b.ReportMetric(float64(disk.SeekCount.Load()), "seeks/replayed-minute")
			frameCounts[PriorityReplay].Store(0)

			ctx, cancel := context.WithTimeout(b.Context(), duration)
			defer cancel()
			var readers sync.WaitGroup
			for camera := range media.CameraID(readerCount) {
				readers.Go(func() {
					for ctx.Err() == nil {
						_ = readMinute(ctx, camera+1, Priority(camera)%priorityCount)
					}
				})
			}
			measureIngest(ctx, b, f, cameraCount, minuteFrames)
			readers.Wait()
			for priority, name := range []string{"replay", "export", "repair"} {
				b.ReportMetric(float64(frameCounts[priority].Load()*storetest.FullRateFrameBytes)/1e6/duration.Seconds(), name+"-MB/s")
			}
		})
	}
}

package recording

import (
	"cmp"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// heapSampler discards what is written to it and records the peak of the live heap.
type heapSampler struct{ writtenBytes, peakBytes int64 }

func (h *heapSampler) Write(data []byte) (int, error) {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(sample)
	h.writtenBytes, h.peakBytes = h.writtenBytes+int64(len(data)), max(h.peakBytes, int64(sample[0].Value.Uint64()))
	return len(data), nil
}

// BenchmarkExportHour exports an hour of a full-rate camera that another node holds in 500 ms commits,
// interleaved with a second camera.
func BenchmarkExportHour(b *testing.B) {
	const frameCount = 3600 * storetest.FullRateFramesPerSecond
	c := startCluster(b, 2, Config{}, disableCommitTimer, func(config *store.Config) {
		config.FS, config.Directories, config.SegmentBytes = vfs.Default, []string{b.TempDir()}, 22<<20
	})
	c.control.PutNode(control.NodeInfo{ID: 1, VoterOnly: true}) // so that repair has no target
	for index := range frameCount {
		for camera := range media.CameraID(2) {
			require.NoError(b, c.nodes[1].config.Store.Append(storetest.NewFullRateFrame(camera+1, index), 1))
		}
		if index%15 == 14 {
			c.nodes[1].config.Store.Commit()
		}
	}
	start := storetest.NewStream(1).Start
	for _, length := range []time.Duration{time.Minute, 10 * time.Minute, time.Hour} {
		b.Run(length.String(), func(b *testing.B) {
			var output, baseline heapSampler
			runtime.GC()
			_, _ = baseline.Write(nil)
			for b.Loop() {
				output.writtenBytes = 0
				require.NoError(b, c.nodes[0].Export(b.Context(), &output, export.Request{
					Cameras: []export.Camera{{ID: 1}}, Range: media.TimeRange{Start: start, End: start.Add(length)},
				}))
			}
			require.InEpsilon(b, length.Seconds()*storetest.FullRateFramesPerSecond*storetest.FullRateFrameBytes, output.writtenBytes, 0.01)
			b.SetBytes(output.writtenBytes)
			b.ReportMetric(float64(output.peakBytes-baseline.peakBytes)/(1<<20), "peak-heap-MiB")
		})
	}
}

// BenchmarkConcurrentReplays starts 20 replays of a minute at once on four nodes, from a cold cache, and
// reports the times to their first frames.
func BenchmarkConcurrentReplays(b *testing.B) {
	const replayCount, nodeCount, frameCount = 20, 4, 60 * storetest.FullRateFramesPerSecond
	c := startCluster(b, nodeCount, Config{}, disableCommitTimer, func(config *store.Config) {
		config.FS, config.Directories = vfs.Default, []string{b.TempDir()}
	})
	for index := range frameCount {
		for camera := range media.CameraID(replayCount) {
			for _, node := range []*testNode{c.nodes[camera%nodeCount], c.nodes[(camera+1)%nodeCount]} {
				require.NoError(b, node.config.Store.Append(storetest.NewFullRateFrame(camera, index), 1))
			}
		}
		for _, node := range c.nodes {
			if index%15 == 14 {
				node.config.Store.Commit()
			}
		}
	}
	c.waitForRepair()
	delays, start := make([]time.Duration, replayCount), time.Now()
	b.ResetTimer()
	var group sync.WaitGroup
	for i := range replayCount {
		group.Go(func() {
			for _, err := range c.nodes[i*nodeCount/replayCount].Replay(b.Context(), media.CameraID(i),
				storetest.NewStream(1).Times(25, 590)) {
				assert.NoError(b, err)
				delays[i] = cmp.Or(delays[i], time.Since(start))
			}
		})
	}
	group.Wait()
	slices.Sort(delays)
	b.ReportMetric(1000*delays[replayCount/2].Seconds(), "first-frame-p50-ms")
	b.ReportMetric(1000*delays[replayCount-1].Seconds(), "first-frame-max-ms")
}

package live_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

// BenchmarkDelivery publishes in real time to 200 viewers over loopback TLS, and reports the CPU time
// of the node and the viewer together for each delivered frame.
func BenchmarkDelivery(b *testing.B) {
	const viewerCount, cameraCount = 200, 8
	for _, feedCount := range []int{1, 4} {
		b.Run(fmt.Sprint("feeds=", feedCount), func(b *testing.B) {
			node := startTLSNode(b)
			var frameCount atomic.Int64
			for viewerIndex := range viewerCount {
				viewer := node.client.NewViewer(client.ViewerConfig{})
				b.Cleanup(viewer.Close)
				for feedIndex := range feedCount {
					viewer.Subscribe(media.CameraID((viewerIndex+3*feedIndex)%cameraCount), func(*client.LiveFrame) { frameCount.Add(1) })
				}
			}
			ticker := time.NewTicker(fanouttest.FrameInterval / cameraCount)
			defer ticker.Stop()
			nextIndex := 0
			publishFrames := func() {
				for camera := range media.CameraID(cameraCount) {
					<-ticker.C
					node.hub.Publish(1, fanouttest.NewDelivery(camera, nextIndex))
				}
				nextIndex++
			}
			isDelivered := func() bool { return frameCount.Load() == int64(nextIndex*viewerCount*feedCount) }
			publishFrames()
			require.Eventually(b, isDelivered, time.Minute, time.Millisecond)

			startCPUTime, startCount := readCPUTime(b), frameCount.Load()
			for b.Loop() {
				publishFrames()
			}
			require.Eventually(b, isDelivered, 10*time.Second, time.Millisecond, "viewers missed frames")
			b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(frameCount.Load()-startCount), "cpu-µs/frame")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

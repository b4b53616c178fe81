package recording

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkInventoryRound is one round of one node, with the answers of its 11 peers, in a subcluster that has the footage of
// 20,000 cameras in 5 spans each. Between rounds, some cameras record.
func BenchmarkInventoryRound(b *testing.B) {
	const nodeCount, cameraCount, spanCount = 12, 20_000, 5
	c := startCluster(b, nodeCount, Config{InventoryInterval: time.Hour, RetentionInterval: time.Hour}, disableCommitTimer)
	storeFrame := func(cameraCount, span, index int) {
		for camera := range cameraCount {
			stream := storetest.NewStream(media.CameraID(1 + camera))
			stream.Incarnation, stream.PayloadSize = stream.Incarnation+media.Incarnation(span), 8
			for _, node := range []*testNode{c.nodes[camera%nodeCount], c.nodes[(camera+1)%nodeCount]} {
				require.NoError(b, node.config.Store.Append(stream.Frame(index), 1))
			}
		}
		for _, node := range c.nodes {
			node.config.Store.Commit()
		}
	}
	for span := range spanCount {
		storeFrame(cameraCount, span, 0)
	}
	m, index := monitor{service: c.nodes[0].Service}, 0
	for _, recordingCount := range []int{0, 4000} {
		b.Run(fmt.Sprint(recordingCount, "recording"), func(b *testing.B) {
			for range 3 {
				m.runRound(b.Context())
			}
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				index += min(recordingCount, 1)
				storeFrame(recordingCount, spanCount-1, index)
				b.StartTimer()
				start := readProcessCPUTime()
				m.runRound(b.Context())
				cpuTime += readProcessCPUTime() - start
			}
			require.Len(b, c.nodes[0].latest.Load().catalog.Readable, cameraCount)
			b.ReportMetric(float64(cpuTime.Microseconds())/1000/float64(b.N), "cpu-ms/op")
		})
	}
}

package repair

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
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
	nodes := newTestServices(b, nodeCount)
	storeFrame := func(cameraCount, span, index int) {
		for camera := range cameraCount {
			stream := storetest.NewStream(media.CameraID(1 + camera))
			stream.Incarnation, stream.PayloadSize = stream.Incarnation+media.Incarnation(span), 8
			for _, node := range []*Service{nodes[camera%nodeCount], nodes[(camera+1)%nodeCount]} {
				require.NoError(b, node.config.Store.Append(stream.Frame(index), 1))
			}
		}
		for _, node := range nodes {
			node.config.Store.Commit()
		}
	}
	for span := range spanCount {
		storeFrame(cameraCount, span, 0)
	}
	m, index := monitor{service: nodes[0]}, 0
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
			require.Len(b, nodes[0].GetView().Catalog.Readable, cameraCount)
			b.ReportMetric(float64(cpuTime.Microseconds())/1000/float64(b.N), "cpu-ms/op")
		})
	}
}

// BenchmarkCompareInventories is one round for 4,000 cameras on 8 nodes. Each agent restart adds a span.
func BenchmarkCompareInventories(b *testing.B) {
	for _, spanCount := range []int{1, 20} {
		b.Run(fmt.Sprint(spanCount, "spans"), func(b *testing.B) {
			var nodes []*nodeState
			for id := range control.NodeID(8) {
				inventory := store.Inventory{}
				nodes = append(nodes, &nodeState{info: control.NodeInfo{ID: id + 1}, nodePhase: presentPhase, current: inventory,
					previous: inventory})
			}
			for camera := range media.CameraID(4000) {
				var spans store.SpanSet
				for stream := storetest.NewStream(camera); len(spans) < spanCount; stream.Incarnation++ {
					spans = spans.Add(footagetest.CollectSpans(stream.Frames(0, 1))...)
				}
				nodes[camera%8].current[camera], nodes[(camera+1)%8].current[camera] = spans, spans
			}
			for b.Loop() {
				keepAll := func(media.CameraID) store.Expiry { return store.Expiry{} }
				require.Zero(b, compareInventories(nodes, archiveState{}, 1, catalog{}, keepAll, new(retention.Service).RemoveDeleted).underReplicatedBytes)
			}
		})
	}
}

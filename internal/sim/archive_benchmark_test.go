package sim_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/scenario"
)

// BenchmarkArchiveCost runs 500 cameras a node with and without an archive, and needs 40 GB in the temporary directory.
// The measured time is two upload periods. Objects are a tenth of the default, which overstates the cost of requests.
func BenchmarkArchiveCost(b *testing.B) {
	for _, name := range []string{"without", "with"} {
		b.Run(name, func(b *testing.B) {
			spec, err := scenario.Load("../../scenarios/quarter-county.json")
			require.NoError(b, err)
			spec.Nodes, spec.NodeMemoryMiB, spec.Warmup, spec.Duration = 2, 4096, 30, 60
			if name == "with" {
				spec.Archive = &scenario.Archive{LocalRetention: 40}
			}
			result, err := sim.Run(b.Context(), spec, sim.Options{
				Binary: clustertest.BuildBinary(b), DataDirectory: b.TempDir(), ArchiveObjectDuration: 30 * time.Second, Progress: io.Discard,
			})
			require.NoError(b, err)
			require.Empty(b, result.ViolationExamples)
			b.ReportMetric(result.Cost.NodeCores/float64(spec.Nodes), "cores/node")
			var peakRSSMiB float64 // Cost.NodePeakRSSMiB includes the replays of the verification.
			for _, node := range result.Nodes {
				for _, sample := range node.Samples {
					peakRSSMiB = max(peakRSSMiB, sample.RSSMiB)
				}
			}
			b.ReportMetric(peakRSSMiB, "peak-RSS-MiB")
			b.ReportMetric(result.Live.DelayMs.P50, "delay-p50-ms")
			b.ReportMetric(result.Live.DelayMs.P99, "delay-p99-ms")
			b.ReportMetric(result.Simulator.LagMs.P99, "simulator-lag-p99-ms")
			b.ReportMetric(*result.Recording.ArchiveOnlyRatio, "archive-only-ratio")
		})
	}
}

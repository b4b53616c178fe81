package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkSiteTakeover hangs one of three sites of 24 nodes in two subclusters. For the watched cameras whose owner was
// there, it reports the virtual time until the commit, and the peak picture age. Each iteration is one seed.
func BenchmarkSiteTakeover(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			durations := map[string][]time.Duration{}
			for seed := uint64(1); b.Loop(); seed++ {
				s := newSimulation(Config{Seed: seed, NodeCount: 24, SubclusterCount: 2, DomainCount: 3, SiteRoundTrip: roundTrip, CameraCount: 24})
				s.killNodes(s.nodes, false)() // The restarts spread the phases of the heartbeats.
				s.runFor(s.drawDuration(5*time.Second, 6*time.Second))
				site, faultAt := s.listSiteNodes(s.drawNode()), s.now
				affected := slices.DeleteFunc(slices.Clone(s.cameras), func(c *camera) bool { return !slices.Contains(site, c.getMemberNodes()[0]) })
				s.takePeakPictureAge()
				s.pauseNodes(site)
				s.runFor(2 * time.Second)
				require.NoError(b, s.err)
				for _, c := range affected {
					durations["commit"] = append(durations["commit"], c.endedAt[c.getRecord().Epoch-1].Sub(faultAt))
					durations["age"] = append(durations["age"], c.viewer.peakPictureAge)
				}
			}
			for name, values := range durations {
				slices.Sort(values)
				for _, percentile := range []int{50, 99} {
					b.ReportMetric(float64(values[len(values)*percentile/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", name, percentile))
				}
			}
		})
	}
}

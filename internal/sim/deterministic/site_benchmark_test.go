package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkSiteTakeover hangs or isolates one of three sites of 24 nodes in two subclusters. For the watched cameras whose owner was
// there, it reports the virtual time until the next epoch starts, and the peak picture age. Each iteration is one seed.
func BenchmarkSiteTakeover(b *testing.B) {
	for _, test := range []struct {
		fault     fault
		roundTrip time.Duration
	}{{siteFaults[1], 0}, {siteFaults[1], 20 * time.Millisecond}, {siteFaults[2], 20 * time.Millisecond}} {
		b.Run(fmt.Sprint(test.fault.name, " ", test.roundTrip), func(b *testing.B) {
			durations := map[string][]time.Duration{}
			for seed := uint64(1); b.Loop(); seed++ {
				s := newSimulation(Config{
					Seed: seed, NodeCount: 24, SubclusterCount: 2, DomainCount: 3, SiteRoundTrip: test.roundTrip, CameraCount: 24,
				})
				s.killNodes(s.nodes, false)() // The restarts spread the phases of the heartbeats.
				s.runFor(s.drawDuration(5*time.Second, 6*time.Second))
				site := s.listSiteNodes(s.drawNode())
				affected := slices.DeleteFunc(slices.Clone(s.cameras), func(c *camera) bool { return !slices.Contains(site, c.getMemberNodes()[0]) })
				for _, c := range affected { // A viewer's own failover is not measured here.
					c.viewer.connectToNode(s.drawNodeOfOtherSite(site[0]))
					c.viewer.ignoresRedirects = true
				}
				s.runFor(time.Second)
				faultAt := s.now
				s.takePeakPictureAge()
				test.fault.start(s, site[0])
				s.runFor(2 * time.Second)
				require.NoError(b, s.err)
				for _, c := range affected {
					durations["takeover"] = append(durations["takeover"], c.endedAt[c.serving.Epoch-1].Sub(faultAt))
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

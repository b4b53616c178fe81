package deterministic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	tailScenario = `{"name": "tail", "seed": %d, "warmup_s": 2, "duration_s": 40, "viewers": [], "cameras": [%s]}`
	dashCameras  = `{"group": "dash", "count": 300, "paths": [` + countyPath + "," + countyPath + "," + countyPath + `]}`
	bodyCameras  = `{"group": "body", "count": 60, "min_bitrate_kbps": 400, "paths": [` + countyPath + "," + countyPath + `]}`
)

// weakKbps selects, by the number of paths, the weakest tenth of dashCameras and the weakest quarter of bodyCameras. They make the tail.
var weakKbps = map[int]float64{3: 3000, 2: 2400}

// tailCase is one fault of a cluster whose last node keeps running.
type tailCase struct {
	name, groups string
	config       Config
	duration     time.Duration
	injectFault  func(*Simulation)
}

func listTailCases() []tailCase {
	hosts := Config{NodeCount: 9, DomainCount: 9, SubclusterCount: 1, MarksStallingNodes: true}
	sites := Config{NodeCount: 9, DomainCount: 3, SubclusterCount: 1, SiteRoundTrip: 20 * time.Millisecond}
	farSites := Config{NodeCount: 6, DomainCount: 3, SubclusterCount: 1, SiteRoundTrip: 60 * time.Millisecond, IsLoadBalanced: true}
	return []tailCase{
		{"steady-hosts", dashCameras, hosts, 10 * time.Second, func(*Simulation) {}},
		{"stalling-hosts", dashCameras, hosts, 10 * time.Second, func(s *Simulation) { s.scheduleStalls(s.nodes[:6], 10*time.Second) }},
		{"all-stalling", dashCameras, hosts, 10 * time.Second, func(s *Simulation) { s.scheduleStalls(s.nodes[:8], 10*time.Second) }},
		{"steady-sites", dashCameras + "," + bodyCameras, sites, 4 * time.Second, func(*Simulation) {}},
		{"site-hang", dashCameras + "," + bodyCameras, sites, 4 * time.Second, func(s *Simulation) { s.pauseNodes(s.listSiteNodes(s.nodes[0])) }},
		{"steady-far-sites", dashCameras, farSites, 4 * time.Second, func(*Simulation) {}},
		{"far-partition", dashCameras, farSites, 4 * time.Second, func(s *Simulation) { s.isolateNodes(s.listSiteNodes(s.nodes[0])...) }},
		{"far-cut", dashCameras, farSites, 4 * time.Second, func(s *Simulation) { s.cutBetween(s.listSiteNodes(s.nodes[0]), s.listSiteNodes(s.nodes[1])) }},
		{"far-kill", dashCameras, farSites, 4 * time.Second, func(s *Simulation) { s.killNodes(s.listSiteNodes(s.nodes[0]), false) }},
		{"two-hang", dashCameras, sites, 4 * time.Second, func(s *Simulation) { s.pauseNodes(s.nodes[:2]) }},
	}
}

// scheduleStalls pauses each of nodes for 30 to 600 ms at a time, and for 10 to 35% of duration.
func (s *Simulation) scheduleStalls(nodes []*node, duration time.Duration) {
	const minStall, maxStall, meanStall = 30 * time.Millisecond, 600 * time.Millisecond, 190 * time.Millisecond
	random := rand.New(rand.NewPCG(s.config.Seed, 7)) // Variants of the product then meet the same stalls.
	for _, n := range nodes {
		meanGap := float64(meanStall) * (1/(0.1+0.25*random.Float64()) - 1)
		for at := time.Duration(0); at < duration; {
			stall := time.Duration(float64(minStall) * math.Pow(float64(maxStall/minStall), random.Float64()))
			at += 50*time.Millisecond + time.Duration(meanGap*random.ExpFloat64())
			s.scheduleAfter(at, func() { s.scheduleAfter(stall, n.pauseProcess()) })
			at += stall
		}
	}
}

// BenchmarkFaultTail reports the tail of watched cameras' peak picture age, and their late frames, on the simulator's link models in
// virtual time. Each iteration is eight seeds.
func BenchmarkFaultTail(b *testing.B) {
	for _, test := range listTailCases() {
		b.Run(test.name, func(b *testing.B) {
			var mutex sync.Mutex
			var peaks []time.Duration
			var lateCount, epochCount int
			for seed := *firstSeed; b.Loop(); {
				var group errgroup.Group
				for range 8 {
					test.config.Seed, seed = seed, seed+1
					test := test
					group.Go(func() error {
						s, cameras, err := test.run()
						mutex.Lock()
						defer mutex.Unlock()
						for _, c := range cameras {
							peaks, lateCount = append(peaks, max(c.peakAge, s.now.Sub(c.pictureCapturedAt))), lateCount+c.lateCount
						}
						epochCount += int(s.summary.EpochChanges + s.summary.PromisedEpochs)
						return err
					})
				}
				require.NoError(b, group.Wait())
			}
			slices.Sort(peaks)
			for _, permille := range []int{500, 900, 990} {
				b.ReportMetric(float64(peaks[len(peaks)*permille/1000].Milliseconds()), fmt.Sprintf("p%d-ms", permille/10))
			}
			var total time.Duration
			for _, peak := range peaks {
				total += peak
			}
			b.ReportMetric(float64(total.Milliseconds())/float64(len(peaks)), "mean-ms")
			index, _ := slices.BinarySearch(peaks, time.Second)
			b.ReportMetric(100-100*float64(index)/float64(len(peaks)), "%-over-1s")
			b.ReportMetric(float64(lateCount)/float64(len(peaks)), "late-frames/camera")
			b.ReportMetric(float64(epochCount)/float64(len(peaks)), "epochs/camera")
		})
	}
}

// run returns the cameras, whose figures start at the fault.
func (t tailCase) run() (*Simulation, []*modeledCamera, error) {
	s := newSimulation(t.config)
	spec, err := scenario.Parse(fmt.Appendf(nil, tailScenario, t.config.Seed, t.groups))
	if err != nil {
		return s, nil, err
	}
	planned := slices.DeleteFunc(plan.Build(spec).Cameras, func(c *plan.Camera) bool {
		return sumCapacity(c, media.Instant(6*time.Second)) > scenario.BytesPerSecond(weakKbps[len(c.Paths)])
	})
	cameras := s.startModeledCameras(planned, s.nodes[len(s.nodes)-1])
	s.runFor(4*time.Second + time.Duration(t.config.Seed*37%500)*time.Millisecond)
	s.summary = Summary{}
	for _, c := range cameras {
		c.peakAge, c.lateCount = 0, 0
	}
	t.injectFault(s)
	s.runFor(t.duration)
	return s, cameras, s.err
}

package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	cellular "example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	takeoverScenario = `{"name": "takeover", "seed": %d, "warmup_s": 2, "duration_s": 15, "viewers": [], "cameras": [%s]}`
	takeoverFaultAt  = 7500 * time.Millisecond
	goodPath         = `{"walk": {"min_kbps": 1000, "step_ms": 100, "step_kbps": 150}, "delay_ms": [30, 60]}`
	countyPath       = `{"walk": {"step_ms": 100, "step_kbps": 150}, "delay_ms": [30, 60]}`
)

// BenchmarkTakeover reports the peak picture age of watched cameras in the 5 s after one of three nodes hangs, by that
// node's role. Unlike bondlab, it runs the real handshake, failure detector and takeover. Each iteration is one seed.
func BenchmarkTakeover(b *testing.B) {
	for _, test := range []struct {
		name, group string
		// maxKbps selects the cameras by their capacity 1 s after the fault.
		maxKbps     float64
		injectFault func(*Simulation)
		// siteRoundTrip, if not zero, puts each node in a site of its own, with its own address.
		siteRoundTrip time.Duration
	}{
		{"sites", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 9000, hangNode, 20 * time.Millisecond},
		{"far-sites", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 9000, hangNode, 60 * time.Millisecond},
		{"no-majority", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, goodPath), 9000, stallMajority, 0},
		{"good", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, goodPath), 9000, hangNode, 0},
		{"weak-fixed", fmt.Sprintf(`{"group": "a", "count": 1800, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 2400, hangNode, 0},
		{"weak-adaptive", fmt.Sprintf(`{"group": "a", "count": 320, "min_bitrate_kbps": 400, "paths": [%s, %[1]s]}`, countyPath), 2400, hangNode, 0},
	} {
		b.Run(test.name, func(b *testing.B) {
			peaks := map[string][]time.Duration{}
			for seed := 1; b.Loop(); seed++ {
				spec, err := scenario.Parse(fmt.Appendf(nil, takeoverScenario, seed, test.group))
				require.NoError(b, err)
				planned := slices.DeleteFunc(plan.Build(spec).Cameras, func(c *plan.Camera) bool {
					return sumCapacity(c, media.Instant(takeoverFaultAt+time.Second)) > scenario.BytesPerSecond(test.maxKbps)
				})
				config := Config{Seed: uint64(seed), NodeCount: 3}
				if test.siteRoundTrip > 0 {
					config.DomainCount, config.SubclusterCount, config.SiteRoundTrip = 3, 1, test.siteRoundTrip
				}
				require.NoError(b, measureTakeover(config, planned, test.injectFault, peaks))
			}
			for role, ages := range peaks {
				slices.Sort(ages)
				for _, percentile := range []int{50, 90, 99} {
					b.ReportMetric(float64(ages[len(ages)*percentile/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", role, percentile))
				}
			}
		})
	}
}

func hangNode(s *Simulation) {
	s.nodes[0].pauseProcess()
	s.runFor(5 * time.Second)
}

// stallMajority pauses two nodes three times. No takeover is possible, so the sessions resume.
func stallMajority(s *Simulation) {
	for range 3 {
		for _, n := range s.nodes[:2] {
			s.scheduleAt(s.now.Add(700*time.Millisecond), n.pauseProcess())
		}
		s.runFor(3 * time.Second)
	}
}

func sumCapacity(c *plan.Camera, at media.Instant) (bytesPerSecond float64) {
	for _, profile := range c.Paths {
		rate, _ := cellular.NewCapacity(profile).RateAt(at)
		bytesPerSecond += rate
	}
	return bytesPerSecond
}

// measureTakeover appends each camera's peak picture age to peaks.
func measureTakeover(config Config, planned []*plan.Camera, injectFault func(*Simulation), peaks map[string][]time.Duration) error {
	s := newSimulation(config)
	failed, cameras := s.nodes[0], s.startModeledCameras(planned, s.nodes[1])
	s.runFor(takeoverFaultAt + s.drawDuration(0, 500*time.Millisecond))
	roles := make([]string, len(cameras))
	for index, c := range cameras {
		switch c.peakAge = 0; failed.info.ID {
		case s.control.records[c.id].Owner.Node:
			roles[index] = "owner"
		case s.control.records[c.id].Replica.Node:
			roles[index] = "replica"
		default:
			roles[index] = "neither"
		}
	}
	injectFault(s)
	for index, c := range cameras {
		peaks[roles[index]] = append(peaks[roles[index]], max(c.peakAge, s.now.Sub(c.pictureCapturedAt)))
	}
	return s.err
}

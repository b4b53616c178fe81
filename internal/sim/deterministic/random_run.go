package deterministic

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// faultPeriod is the time in which faults start.
const faultPeriod = 6 * time.Second

var maxFaultDurations = []time.Duration{500 * time.Millisecond, 2 * time.Second, 4 * time.Second, 7 * time.Second}

// RunSeed runs a cluster, its limits and a schedule of overlapping faults that are all drawn from seed.
// It returns the first violation. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) (Summary, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	config := Config{Seed: seed, NodeCount: [...]int{3, 3, 4, 5, 5}[random.IntN(5)], CameraCount: 1 + random.IntN(3), Trace: trace}
	if random.IntN(8) == 0 {
		// Enough cameras for rebalancing.
		config.CameraCount = 2 * config.NodeCount
	}
	if random.IntN(4) == 0 {
		config.DomainCount = 2 + random.IntN(2)
	}
	if random.IntN(4) == 0 {
		config.MemoryLimitBytes = int64(config.CameraCount) * (4000 + random.Int64N(8000))
	}
	if random.IntN(4) == 0 {
		config.QueueBytes = 8000 + random.Int64N(16000)
	}
	config.IsLoadBalanced = random.IntN(4) > 0
	config.HasFurtherTracks = random.IntN(3) > 0
	s := newSimulation(config)
	s.writeTrace("%+v", config)
	s.runFor(s.scheduleFaults())
	return s.finishRun()
}

// scheduleFaults returns the time by which all faults have ended. Each run uses a random subset of the
// kinds of fault, so that some runs repeat and combine a few kinds many times.
func (s *Simulation) scheduleFaults() (lastEnd time.Duration) { return s.scheduleFaultsFrom(faults) }

func (s *Simulation) scheduleFaultsFrom(kinds []fault) (lastEnd time.Duration) {
	var choices []fault
	for share := 0.1 + 0.6*s.random.Float64(); len(choices) == 0; {
		for _, f := range kinds {
			if s.drawBool(share) {
				choices = append(choices, slices.Repeat([]fault{f}, f.weight)...)
			}
		}
	}
	maxGap := s.drawDuration(500*time.Millisecond, 3*time.Second)
	for start := s.drawDuration(0, 2*time.Second); start < faultPeriod; start += s.drawDuration(0, maxGap) {
		f := choices[s.random.IntN(len(choices))]
		duration := s.drawDuration(0, maxFaultDurations[s.random.IntN(len(maxFaultDurations))])
		lastEnd = max(lastEnd, start+duration)
		s.scheduleAfter(start, func() {
			// Members are chosen more often than other nodes, since their faults matter most.
			targets := append(s.drawCamera().getMemberNodes(), s.drawNode())
			target := targets[s.random.IntN(len(targets))]
			s.summary.Faults++
			s.writeTrace("fault %q near node %d for %v", f.name, target.info.ID, duration)
			s.scheduleAfter(duration, f.start(s, target))
		})
	}
	return lastEnd
}

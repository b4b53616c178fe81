package deterministic

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// RunMemberSeed is RunSeed for clusters in which every camera can have three members. It adds memberFaults and siteFaults,
// and in some seeds unwatched cameras or the scenario of RunUploadSeed.
func RunMemberSeed(seed uint64, trace io.Writer) (Summary, error) {
	random := rand.New(rand.NewPCG(seed, 5))
	config := drawMemberConfig(seed, random, trace)
	// The backlog of an on-demand camera would take minutes to pass the small memory limit.
	isOnDemand := config.MemoryLimitBytes == 0 && random.IntN(8) == 0
	s := newSimulation(config)
	kinds := slices.Concat(faults, memberFaults, memberFaults)
	if s.config.DomainCount > 0 {
		kinds = append(kinds, siteFaults...)
	}
	if isOnDemand {
		return s.runUploadScenario(kinds)
	}
	s.writeTrace("%+v", s.config)
	if s.drawBool(0.4) {
		s.scheduleViewerAbsences()
	}
	s.runFor(max(s.scheduleFaultsFrom(kinds), faultPeriod))
	for s.drawBool(0.1) { // The next faults meet what the last ones have left.
		s.runFor(s.scheduleFaultsFrom(kinds))
	}
	s.requiresIdleEnd = s.drawBool(0.1)
	return s.finishRun()
}

// scheduleViewerAbsences leaves the cameras unwatched for most of the faults, so that their standbys lack the frames.
func (s *Simulation) scheduleViewerAbsences() {
	for _, c := range s.cameras {
		c.viewer.setAway(true)
		for start := s.drawDuration(0, 2*faultPeriod); start < faultPeriod; start += s.drawDuration(0, 3*time.Second) {
			s.scheduleAfter(start, func() { c.viewer.setAway(!c.viewer.isAway) })
		}
	}
}

func drawMemberConfig(seed uint64, random *rand.Rand, trace io.Writer) Config {
	shapes := [...]struct{ nodeCount, siteCount, subclusterCount int }{
		{3, 0, 0}, {3, 3, 0}, {4, 0, 0}, {5, 0, 0}, {5, 3, 0}, {6, 3, 1}, {6, 3, 1}, {6, 3, 2}, {9, 3, 1},
	}
	shape := shapes[random.IntN(len(shapes))]
	config := Config{
		Seed: seed, NodeCount: shape.nodeCount, DomainCount: shape.siteCount, SubclusterCount: shape.subclusterCount, CameraCount: 1 + random.IntN(2),
		SiteRoundTrip:  [...]time.Duration{0, 20 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond}[random.IntN(4)],
		IsLoadBalanced: random.IntN(2) == 0, HasFurtherTracks: random.IntN(3) == 0, ViewersFollowQuorum: random.IntN(4) > 0,
		WatchesSkipRecords: random.IntN(2) == 0, Trace: trace,
	}
	if random.IntN(8) == 0 {
		config.MemoryLimitBytes = int64(config.CameraCount) * (4000 + random.Int64N(8000))
	}
	if random.IntN(8) == 0 {
		config.QueueBytes = 8000 + random.Int64N(16000)
	}
	return config
}

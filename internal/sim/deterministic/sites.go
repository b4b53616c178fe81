package deterministic

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
)

// siteFaults are drawn only by RunSiteSeed. Each affects the whole site or subcluster of its target.
var siteFaults = []fault{
	{"kill site", 4, func(s *Simulation, n *node) func() { return s.killNodes(s.listSiteNodes(n), s.drawBool(0.5)) }},
	{"pause site", 4, func(s *Simulation, n *node) func() { return s.pauseNodes(s.listSiteNodes(n)) }},
	{"isolate site", 4, func(s *Simulation, n *node) func() { return s.isolateNodes(s.listSiteNodes(n)...) }},
	{"cut site link", 4, func(s *Simulation, n *node) func() {
		return s.cutBetween(s.listSiteNodes(n), s.listSiteNodes(s.drawNodeOfOtherSite(n)))
	}},
	{"kill subcluster", 4, func(s *Simulation, n *node) func() { return s.killNodes(s.listSubclusterNodes(n), s.drawBool(0.5)) }},
	{"pause subcluster", 3, func(s *Simulation, n *node) func() { return s.pauseNodes(s.listSubclusterNodes(n)) }},
	{"isolate subcluster", 4, func(s *Simulation, n *node) func() { return s.isolateNodes(s.listSubclusterNodes(n)...) }},
	{"fill subcluster", 3, func(s *Simulation, n *node) func() { return fillDisks(s.listSubclusterNodes(n)) }},
	{"drain subcluster", 3, func(s *Simulation, n *node) func() { return drainNodes(s.listSubclusterNodes(n)) }},
}

// RunSiteSeed is RunSeed for a cluster in three sites with several subclusters. It adds siteFaults to the faults.
func RunSiteSeed(seed uint64, trace io.Writer) (Summary, error) {
	random := rand.New(rand.NewPCG(seed, 3))
	shape := [...]struct{ nodeCount, subclusterCount int }{{6, 2}, {9, 3}, {9, 3}, {12, 3}, {12, 2}}[random.IntN(5)]
	config := Config{
		Seed: seed, NodeCount: shape.nodeCount, SubclusterCount: shape.subclusterCount, DomainCount: 3, CameraCount: 2 + random.IntN(4),
		SiteRoundTrip:  [...]time.Duration{0, 20 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond}[random.IntN(4)],
		IsLoadBalanced: random.IntN(2) == 0, HasFurtherTracks: random.IntN(3) == 0, ViewersFollowQuorum: true, Trace: trace,
	}
	s := newSimulation(config)
	s.writeTrace("%+v", config)
	// The site faults are repeated, so that about half of a run's faults are theirs.
	s.runFor(s.scheduleFaultsFrom(slices.Concat(faults, siteFaults, siteFaults)))
	return s.finishRun()
}

// assignSubcluster gives each subcluster consecutive nodes, and so every site in turn. The six voters are two nodes of
// each site, from as many subclusters as possible.
func (s *Simulation) assignSubcluster(info *control.NodeInfo) {
	index, size := int(info.ID-1), s.config.NodeCount/s.config.SubclusterCount
	info.Subcluster, info.IngestAddress = control.SubclusterID(index/size), "node.test:"+info.ID.String()
	site, rank, siteSize := index%s.config.DomainCount, index/s.config.DomainCount, s.config.NodeCount/s.config.DomainCount
	first := site * siteSize / s.config.DomainCount
	info.Voter = rank == first || rank == (first+siteSize/2)%siteSize
}

// listAddresses returns the ingest addresses for a camera's stream key, or for its notices if p is not nil. It returns nil
// if all nodes share one.
func (s *Simulation) listAddresses(p *process, camera media.CameraID) []string {
	switch {
	case s.config.SubclusterCount == 0 || s.config.IsLoadBalanced:
		return nil
	case p == nil:
		return placement.NewTopology(s.listNodeInfos()).ListAddresses(camera, nil)
	default:
		return placement.NewTopology(s.listNodeInfos()).ListAddresses(camera, p.coordinator.Lookup(camera))
	}
}

// findAddressedNode returns nil for the address that all nodes share.
func (s *Simulation) findAddressedNode(address string) *node {
	if index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.info.IngestAddress == address }); index >= 0 {
		return s.nodes[index]
	}
	return nil
}

// getSiteDelay returns the one-way delay between two nodes.
func (s *Simulation) getSiteDelay(from, to *node) time.Duration {
	if from.info.FailureDomain == to.info.FailureDomain {
		return 0
	}
	return s.config.SiteRoundTrip / 2
}

// crossSites calls arrive after the delay between two nodes.
func (s *Simulation) crossSites(from, to *node, arrive func()) {
	if delay := s.getSiteDelay(from, to); delay > 0 {
		s.scheduleAfter(delay, arrive)
	} else {
		arrive()
	}
}

func (s *Simulation) filterNodes(isIncluded func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !isIncluded(n) })
}

func (s *Simulation) listSiteNodes(n *node) []*node {
	return s.filterNodes(func(other *node) bool { return other.info.FailureDomain == n.info.FailureDomain })
}

// listDomainNodes is listSiteNodes for any cluster: a node that declares no domain is alone in its own.
func (s *Simulation) listDomainNodes(n *node) []*node {
	return s.filterNodes(func(other *node) bool { return other.getDomain() == n.getDomain() })
}

func (s *Simulation) listSubclusterNodes(n *node) []*node {
	return s.filterNodes(func(other *node) bool { return other.info.Subcluster == n.info.Subcluster })
}

func (s *Simulation) drawNodeOfOtherSite(n *node) *node {
	others := s.filterNodes(func(other *node) bool { return other.info.FailureDomain != n.info.FailureDomain })
	return others[s.random.IntN(len(others))]
}

// applyToNodes starts a fault on each of nodes at one instant.
func applyToNodes(nodes []*node, start func(*node) (end func())) (end func()) {
	var ends []func()
	for _, n := range nodes {
		ends = append(ends, start(n))
	}
	return combineEnds(ends...)
}

func (s *Simulation) killNodes(nodes []*node, isPowerLoss bool) (restart func()) {
	return applyToNodes(nodes, func(n *node) func() {
		n.killProcess(isPowerLoss)
		return func() { s.scheduleAfter(s.drawDuration(0, 500*time.Millisecond), n.startProcess) }
	})
}

func (s *Simulation) pauseNodes(nodes []*node) (resume func()) {
	return applyToNodes(nodes, (*node).pauseProcess)
}

func stallWatches(nodes []*node) (resume func()) {
	return applyToNodes(nodes, func(n *node) func() { return raiseCounters(&n.watchStalls) })
}

func fillDisks(nodes []*node) (free func()) {
	return applyToNodes(nodes, func(n *node) func() { return raiseCounters(&n.disk.fullFaults) })
}

func drainNodes(nodes []*node) (cancel func()) {
	return applyToNodes(nodes, func(n *node) func() {
		n.setDraining(true)
		return func() { n.setDraining(false) }
	})
}

// cutBetween cuts both directions of each link between a node of left and a node of right.
func (s *Simulation) cutBetween(left, right []*node) (heal func()) {
	var links []*link
	for _, a := range left {
		for _, b := range right {
			s.writeTrace("the link between nodes %d and %d is cut", a.info.ID, b.info.ID)
			links = append(links, a.getLink(b), b.getLink(a))
		}
	}
	return s.cutLinks(links...)
}

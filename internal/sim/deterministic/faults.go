package deterministic

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fault starts a fault near target and returns the function that ends it.
type fault struct {
	name   string
	weight int
	start  func(s *Simulation, target *node) (end func())
}

var faults = []fault{
	{"kill", 4, func(s *Simulation, n *node) func() { n.killProcess(s.drawBool(0.5)); return n.startProcess }},
	{"kill between seal and commit", 2, (*Simulation).killNextCommitter},
	{"kill all", 1, func(s *Simulation, _ *node) func() { return s.killCluster() }},
	{"disk loss", 1, (*Simulation).loseDisk},
	{"pause", 4, func(_ *Simulation, n *node) func() { return n.pauseProcess() }},
	{"stall shards", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.shardStalls) }},
	{"graceful restart", 2, func(_ *Simulation, n *node) func() { n.stopGracefully(n.startProcess); return func() {} }},
	{"drain", 1, func(_ *Simulation, n *node) func() { n.setDraining(true); return func() { n.setDraining(false) } }},

	{"isolate", 3, func(s *Simulation, n *node) func() { return s.isolateNodes(n) }},
	{"isolate pair", 4, func(s *Simulation, _ *node) func() { return s.isolateNodes(s.drawCamera().getMemberNodes()...) }},
	{"cut link", 2, func(s *Simulation, n *node) func() {
		other := s.drawOtherNode(n)
		return s.cutLinks(n.getLink(other), other.getLink(n))
	}},
	{"cut one way", 2, func(s *Simulation, n *node) func() { return s.cutLinks(n.getLink(s.drawOtherNode(n))) }},
	{"stall lane", 3, (*Simulation).stallLane},
	{"degrade", 2, (*Simulation).degradeNode},
	{"lose heartbeats", 3, (*Simulation).loseHeartbeats},
	{"hide records from pair", 3, func(s *Simulation, _ *node) func() { return s.hideRecords(s.drawCamera().getMemberNodes()) }},

	{"quorum loss", 2, func(s *Simulation, _ *node) func() { return raiseCounters(&s.control.outages) }},
	{"ambiguous commits", 2, func(s *Simulation, _ *node) func() { return raiseCounters(&s.control.ambiguousPeriods) }},
	{"slow control store", 2, func(s *Simulation, _ *node) func() { return raiseCounters(&s.control.slowPeriods) }},
	{"control outage", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.controlOutages) }},
	{"change key unannounced", 3, (*Simulation).changeKeyUnannounced},
	{"stall watch", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.watchStalls) }},

	{"stall disk", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.disk.stalls) }},
	{"full disk", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.disk.fullFaults) }},
	{"fail fsync", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.disk.syncFaults) }},

	{"camera outage", 2, func(s *Simulation, _ *node) func() { return raiseCounters(&s.drawCamera().agent.outages) }},
	{"agent restart", 2, func(s *Simulation, _ *node) func() { return s.drawCamera().killAgent(s.drawBool(0.5)) }},
	{"spool rollback", 1, func(s *Simulation, _ *node) func() { return s.drawCamera().rollBackSpool() }},
	{"clone", 2, func(s *Simulation, _ *node) func() { return s.drawCamera().startClone() }},
	{"key change", 5, func(s *Simulation, _ *node) func() { s.drawCamera().changeKey(); return func() {} }},
}

// raiseCounters increments fault counters until the returned function is called.
func raiseCounters(counters ...*int) (lower func()) {
	for _, counter := range counters {
		*counter++
	}
	return func() {
		for _, counter := range counters {
			*counter--
		}
	}
}

func combineEnds(ends ...func()) (endAll func()) {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (s *Simulation) drawOtherNode(n *node) *node {
	other := s.nodes[(int(n.info.ID)+s.random.IntN(len(s.nodes)-1))%len(s.nodes)]
	s.writeTrace("the other node is %d", other.info.ID)
	return other
}

func (s *Simulation) killNextCommitter(*node) func() {
	restart := func() {}
	s.onCommitRequest = func(n *node) {
		n.killProcess(true)
		restart = n.startProcess
		if s.drawBool(0.5) {
			// The request never leaves the node.
			s.scheduleAfter(100*time.Millisecond, raiseCounters(&n.controlOutages))
		}
	}
	return func() {
		s.onCommitRequest = nil
		restart()
	}
}

func (s *Simulation) killCluster() (restart func()) {
	for _, n := range s.nodes {
		n.killProcess(true)
	}
	return func() {
		for _, n := range s.nodes {
			s.scheduleAfter(s.drawDuration(0, time.Second), n.startProcess)
		}
	}
}

// loseDisk restarts the node, when the fault ends, on an empty disk or on the disk as it is now. There
// is no repair in the simulation, so a run loses the data of one node at most.
func (s *Simulation) loseDisk(n *node) func() {
	replacement := vfs.NewCrashableMem()
	if s.drawBool(0.5) {
		replacement = cloneAfterCrash(n.disk.fileSystem, true)
	}
	return func() {
		if !slices.ContainsFunc(s.nodes, func(other *node) bool { return other != n && other.disk.hasLostData }) {
			n.killProcess(true)
			n.disk.fileSystem, n.disk.hasLostData = replacement, true
			n.startProcess()
		}
	}
}

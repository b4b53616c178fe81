package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// cutLinks holds back links. When they heal, each connection either delivers its backlog or is reset.
func (s *Simulation) cutLinks(links ...*link) (heal func()) {
	for _, l := range links {
		l.cuts++
	}
	return func() {
		for _, l := range links {
			if l.cuts--; s.drawBool(0.5) {
				l.resetLanes()
			}
			l.flushLanes()
		}
	}
}

// isolateNodes cuts the given nodes off from all others, but not from each other.
func (s *Simulation) isolateNodes(isolated ...*node) (heal func()) {
	var links []*link
	for _, inside := range isolated {
		s.writeTrace("node %d is isolated", inside.info.ID)
		for _, outside := range s.nodes {
			if !slices.Contains(isolated, outside) {
				links = append(links, inside.getLink(outside), outside.getLink(inside))
			}
		}
	}
	return s.cutLinks(links...)
}

// listLinksFrom returns the links from each of senders to each other node, and the reverse ones.
func (s *Simulation) listLinksFrom(senders []*node) (outbound, inbound []*link) {
	for _, inside := range senders {
		for _, outside := range s.filterNodes(func(n *node) bool { return !slices.Contains(senders, n) }) {
			outbound, inbound = append(outbound, inside.getLink(outside)), append(inbound, outside.getLink(inside))
		}
	}
	return outbound, inbound
}

// blockMeshPort cuts nodes off from the others' mesh, and leaves them the control store.
func (s *Simulation) blockMeshPort(nodes []*node) (heal func()) {
	outbound, inbound := s.listLinksFrom(nodes)
	var ends []func()
	for _, l := range slices.Concat(outbound, inbound) {
		counters := []*int{&l.heartbeatLosses}
		for index := range l.lanes {
			counters = append(counters, &l.lanes[index].stalls)
		}
		ends = append(ends, raiseCounters(counters...), func() { s.cutLinks(l)() })
	}
	return combineEnds(ends...)
}

// stallLane holds back one connection while the heartbeats go on.
func (s *Simulation) stallLane(n *node) func() {
	l := n.getLink(s.drawOtherNode(n))
	lower := raiseCounters(&l.lanes[s.random.IntN(mesh.LaneCount)].stalls)
	return func() {
		lower()
		s.cutLinks(l)()
	}
}

// loseHeartbeats makes every other node suspect n, which keeps working.
func (s *Simulation) loseHeartbeats(n *node) func() {
	var counters []*int
	for index := range n.links {
		counters = append(counters, &n.links[index].heartbeatLosses)
	}
	return raiseCounters(counters...)
}

// getMemberNodes returns the nodes of the owner, the replica and the standby of the highest epoch that is committed or has started.
func (c *camera) getMemberNodes() (nodes []*node) {
	for _, member := range c.getRecord().AtEpoch(c.serving.Epoch).ListMembers() {
		nodes = append(nodes, c.sim.getNode(member.Node))
	}
	return nodes
}

// hideRecords delays every record, proposal and seal request for members, which otherwise keep working.
func (s *Simulation) hideRecords(members []*node) func() {
	var counters []*int
	var links []*link
	for _, member := range members {
		counters = append(counters, &member.watchStalls)
		for _, sender := range s.nodes {
			l := sender.getLink(member)
			links, counters = append(links, l), append(counters, &l.lanes[0].stalls, &l.recordDelays)
		}
	}
	lower := raiseCounters(counters...)
	return func() {
		lower()
		for _, l := range links {
			l.flushLanes()
		}
	}
}

// degradeNode gives n the mesh's verdict of a slow node, unless another node has it. Each process learns
// of it with its next heartbeat.
func (s *Simulation) degradeNode(n *node) func() {
	if s.degradedNode != nil {
		return func() {}
	}
	s.degradedNode = n
	return func() { s.degradedNode = nil }
}

// delayNode raises the sendDelay of n to delay within rampDuration, as a filling queue does. Its peers degrade it
// 200 ms after their first round trip of over 100 ms.
func (s *Simulation) delayNode(n *node, delay, rampDuration time.Duration) func() {
	const slowRoundTrip, reportDelay = 100 * time.Millisecond, 200 * time.Millisecond
	startedAt, degradedAt, hasEnded := s.now, media.Never, false
	s.scheduleEvery(tickInterval, func() bool {
		if hasEnded {
			n.sendDelay, s.degradedNode = 0, nil
			return false
		}
		n.sendDelay = time.Duration(float64(delay) * min(s.now.Sub(startedAt).Seconds()/rampDuration.Seconds(), 1))
		if n.sendDelay > slowRoundTrip {
			degradedAt = min(degradedAt, s.now.Add(n.sendDelay+reportDelay))
		}
		if s.now >= degradedAt {
			s.degradedNode = n
		}
		return true
	})
	return func() { hasEnded = true }
}

package deterministic

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// memberFaults are drawn only by RunMemberSeed. They aim at promises, seals and the replacement of members.
var memberFaults = []fault{
	{"kill two members", 2, func(s *Simulation, _ *node) func() { return s.killNodes(s.drawMembers(2), s.drawBool(0.5)) }},
	{"pause two members", 2, func(s *Simulation, _ *node) func() { return s.pauseNodes(s.drawMembers(2)) }},
	{"isolate two members", 4, func(s *Simulation, _ *node) func() { return s.isolateNodes(s.drawMembers(2)...) }},
	{"hide records from two members", 4, func(s *Simulation, _ *node) func() { return s.hideRecords(s.drawMembers(2)) }},
	{"change key without two members", 3, (*Simulation).changeKeyWithoutTwoMembers},
	{"edit often without two members", 3, (*Simulation).editWithoutTwoMembers},
	{"remove members", 2, (*Simulation).removeMembers},
	{"restart member at once", 3, (*Simulation).restartMember},

	{"suspect each owner", 4, (*Simulation).suspectEachOwner},
	{"members suspect each other", 4, (*Simulation).loseMemberHeartbeats},
	{"cut links between members", 3, (*Simulation).cutMemberLinks},
	{"block the mesh port", 3, func(s *Simulation, _ *node) func() { return s.blockMeshPort(s.drawMembers(1 + s.random.IntN(2))) }},
	{"stall lanes between members", 3, (*Simulation).stallMemberLanes},
	{"fault at the next promise", 6, (*Simulation).failNextPromiser},
	{"fault without quorum", 6, (*Simulation).failWithoutQuorum},
	{"lose messages", 3, func(s *Simulation, _ *node) func() { return raiseCounters(&s.messageLosses) }},
	{"stall hosts", 2, (*Simulation).stallHosts},
	{"report stalls", 2, func(_ *Simulation, n *node) func() { return raiseCounters(&n.stallReports) }},

	{"device stays with a suspected owner", 5, (*Simulation).pinDeviceToOwner},
	{"clone serves without the replica", 4, (*Simulation).hideCloneFromReplica},
	{"viewer joins a resuming node", 5, (*Simulation).joinResumingNode},
	{"edit", 2, func(s *Simulation, _ *node) func() { s.drawCamera().submitOtherEdit(); return func() {} }},
	{"restore", 2, (*Simulation).restoreBackup},
}

// messageLossRatio is the share of the mesh's messages that "lose messages" drops, as full queues do.
const messageLossRatio = 0.3

// drawMembers returns up to count members of one camera, in random order.
func (s *Simulation) drawMembers(count int) []*node { return s.drawCamera().drawMembers(count) }

func (c *camera) drawMembers(count int) []*node {
	members := c.getMemberNodes()
	c.sim.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	members = members[:min(count, len(members))]
	for _, n := range members {
		c.sim.writeTrace("the fault has member %d of camera %d", n.info.ID, c.id)
	}
	return members
}

// drawMemberLinks returns a random subset of the directed links between the members of one camera.
func (s *Simulation) drawMemberLinks() (links []*link) {
	members, share := s.drawCamera().getMemberNodes(), 0.3+0.7*s.random.Float64()
	for _, from := range members {
		for _, to := range members {
			if from != to && s.drawBool(share) {
				s.writeTrace("the fault has the link from node %d to node %d", from.info.ID, to.info.ID)
				links = append(links, from.getLink(to))
			}
		}
	}
	return links
}

func (s *Simulation) loseMemberHeartbeats(*node) func() {
	var counters []*int
	for _, l := range s.drawMemberLinks() {
		counters = append(counters, &l.heartbeatLosses)
	}
	return raiseCounters(counters...)
}

func (s *Simulation) cutMemberLinks(*node) func() { return s.cutLinks(s.drawMemberLinks()...) }

// stallMemberLanes holds back one lane of several links, so that promises and frames overtake each other.
func (s *Simulation) stallMemberLanes(*node) func() {
	var ends []func()
	for _, l := range s.drawMemberLinks() {
		ends = append(ends, raiseCounters(&l.lanes[s.random.IntN(2)].stalls), l.flushLanes)
	}
	return combineEnds(ends...)
}

// changeKeyWithoutTwoMembers changes a key while two members keep serving and hear of no seal or record.
func (s *Simulation) changeKeyWithoutTwoMembers(*node) func() {
	c := s.drawCamera()
	end := s.hideRecords(c.drawMembers(2))
	c.changeKey()
	return end
}

// editWithoutTwoMembers replaces a configuration several times in a row, while the first one goes on serving.
func (s *Simulation) editWithoutTwoMembers(*node) func() {
	c := s.drawCamera()
	for range 3 {
		s.scheduleAfter(s.drawDuration(0, time.Second), c.submitOtherEdit)
	}
	return s.hideRecords(c.drawMembers(2))
}

// removeMembers kills one or two members, and removes them from the cluster when the fault ends. At least three nodes remain.
func (s *Simulation) removeMembers(*node) func() {
	return applyToNodes(s.drawMembers(1+s.random.IntN(2)), func(n *node) func() {
		n.killProcess(true)
		return func() {
			if len(s.listNodeInfos()) > max(3, len(s.nodes)-2) {
				n.removeNode()
			}
			n.startProcess()
		}
	})
}

// restartMember restarts a member before its peers can suspect it.
func (s *Simulation) restartMember(*node) func() {
	for _, n := range s.drawMembers(1) {
		n.killProcess(s.drawBool(0.5))
		s.scheduleAfter(s.drawDuration(0, 100*time.Millisecond), n.startProcess)
	}
	return func() {}
}

// suspectEachOwner makes the nodes suspect whichever node owns a camera, again and again, which uses up its reservation.
func (s *Simulation) suspectEachOwner(*node) func() {
	c, hasEnded, endSuspicion := s.drawCamera(), false, func() {}
	s.scheduleEvery(s.drawDuration(350*time.Millisecond, 800*time.Millisecond), func() bool {
		endSuspicion()
		endSuspicion = func() {}
		if members := c.getMemberNodes(); !hasEnded && len(members) > 0 {
			endSuspicion = s.loseHeartbeats(members[0])
		}
		return !hasEnded
	})
	return func() { hasEnded = true }
}

// failNextPromiser has an owner suspected, and fails a node in the instant of its first or second promise after that.
func (s *Simulation) failNextPromiser(*node) func() {
	c := s.drawCamera()
	members := c.getMemberNodes()
	if len(members) == 0 {
		return func() {}
	}
	ends, skippedCount, hasEnded := []func(){s.loseHeartbeats(members[0])}, s.random.IntN(2), false
	var onPromise func(*node)
	onPromise = func(promiser *node) {
		if skippedCount--; skippedCount >= 0 {
			c.onPromise = onPromise
			return
		}
		// The answer to the proposer is in flight by then, unless a cut link loses it.
		s.scheduleAfter(0, func() {
			if !hasEnded {
				ends = append(ends, c.failPromiser(promiser))
			}
		})
	}
	c.onPromise = onPromise
	return func() {
		c.onPromise, hasEnded = nil, true
		combineEnds(ends...)()
	}
}

func (c *camera) failPromiser(n *node) (end func()) {
	s := c.sim
	choice := s.random.IntN(6)
	s.writeTrace("node %d has promised, and gets fault %d", n.info.ID, choice)
	switch choice {
	case 0:
		return s.killNodes([]*node{n}, s.drawBool(0.5))
	case 1:
		return n.pauseProcess()
	case 2:
		return s.isolateNodes(n)
	case 3:
		return raiseCounters(&n.shardStalls)
	case 4:
		for index := range n.links {
			n.links[index].resetLanes()
		}
	default:
		c.changeKey()
	}
	return func() {}
}

// failWithoutQuorum starts another fault while the control store is unavailable, so that only promises can react to it.
func (s *Simulation) failWithoutQuorum(n *node) func() {
	starts := []func(*Simulation, *node) func(){
		(*Simulation).suspectEachOwner, (*Simulation).loseMemberHeartbeats, (*Simulation).failNextPromiser, (*Simulation).pinDeviceToOwner,
		func(s *Simulation, n *node) func() { return s.killNodes([]*node{n}, s.drawBool(0.5)) },
		func(s *Simulation, n *node) func() { return s.isolateNodes(n) },
	}
	return combineEnds(raiseCounters(&s.control.outages), starts[s.random.IntN(len(starts))](s, n))
}

// stallHosts pauses about half of the nodes again and again, for 30 to 600 ms, as hosts with other tenants do.
func (s *Simulation) stallHosts(*node) func() {
	hasEnded := false
	for _, n := range s.filterNodes(func(*node) bool { return s.drawBool(0.5) }) {
		var stall func()
		stall = func() {
			if !hasEnded {
				duration := s.drawDuration(30*time.Millisecond, 600*time.Millisecond)
				s.scheduleAfter(duration, n.pauseProcess())
				s.scheduleAfter(duration+s.drawDuration(0, time.Second), stall)
			}
		}
		s.scheduleAfter(s.drawDuration(0, 500*time.Millisecond), stall)
	}
	return func() { hasEnded = true }
}

// pinDeviceToOwner lets a camera's agent, or a clone of it, reach only an owner that the others replace. That owner hears
// of no promise or record, so only the other members can stop its epoch.
func (s *Simulation) pinDeviceToOwner(*node) func() {
	c := s.drawCamera()
	members := c.getMemberNodes()
	if len(members) == 0 {
		return func() {}
	}
	device, ends := c.agent, []func(){s.loseHeartbeats(members[0]), s.hideRecords(members[:1])}
	if s.drawBool(0.3) {
		device = newAgent(c)
		device.startRun()
		ends = append(ends, func() { device.killRun(false) })
	}
	device.onlyEdge = members[0]
	return combineEnds(append(ends, func() { device.onlyEdge = nil })...)
}

// hideCloneFromReplica lets a copy of the spool go live while the replica gets no frames. When the fault ends, the owner fails and
// the agent returns with its lower incarnation, so the successor must learn the clone's from the standby.
func (s *Simulation) hideCloneFromReplica(*node) func() {
	c := s.drawCamera()
	members := c.getMemberNodes()
	if len(members) == 0 {
		return func() {}
	}
	clone, l := newAgent(c), members[0].getLink(members[1])
	clone.fileSystem, c.hasCopiedSpool = cloneAfterCrash(c.agent.fileSystem, false), true
	clone.startRun()
	reconnect := raiseCounters(&c.agent.outages, &l.lanes[1].stalls, &l.lanes[2].stalls)
	return func() {
		clone.killRun(false)
		s.scheduleAfter(time.Second, s.killNodes(members[:1], true))
		l.resetLanes()
		reconnect()
	}
}

// joinResumingNode pauses the domain of n, and gives its nodes new subscriptions as they resume. The domain's records stay
// outdated for up to 3 s, so only the members can tell it the current epoch.
func (s *Simulation) joinResumingNode(n *node) func() {
	const joinInterval = 300 * time.Millisecond
	paused := s.listDomainNodes(n)
	resume := s.pauseNodes(paused)
	if s.drawBool(0.5) { // Its connections may time out.
		resume = combineEnds(s.isolateNodes(paused...), resume)
	}
	return func() {
		v := s.drawCamera().viewer
		s.scheduleAfter(s.drawDuration(0, 3*time.Second), stallWatches(paused))
		_, inbound := s.listLinksFrom(paused)
		for _, l := range inbound { // The lanes of a link reconnect one by one.
			s.scheduleAfter(s.drawDuration(0, 2*time.Second), raiseCounters(&l.lanes[mesh.KindFanout.LaneIndex()].disconnections))
		}
		resume()
		for delay := s.drawDuration(0, joinInterval); delay < 3*time.Second; delay += joinInterval {
			s.scheduleAfter(delay, func() {
				if joined := paused[s.random.IntN(len(paused))]; joined.isReady() && !v.isAway {
					v.subscription.Epoch, v.subscription.After = 0, media.SeriesSequences{}
					v.connectToNode(joined)
				}
			})
		}
	}
}

// submitOtherEdit ends the epoch by an approval, or by a gateway's claim or withdrawal, once. Each gateway has the agent's own
// key, so the agent stays admitted.
func (c *camera) submitOtherEdit() {
	if c.gateways != nil {
		c.gateways.moveSource()
		return
	}
	s, current := c.sim, c.getRecord()
	delegate := record.Delegate{Gateway: record.GatewayID(1 + s.random.IntN(2)), PublicKey: current.PublicKey}
	claim := record.Claim{Delegate: delegate, SecretDigest: current.PublicKey, Spool: current.EnrolledSpool}
	edit := claim.NewEdit(s.getClusterTime())
	switch {
	case len(current.ProvisionalSpools) > 0:
		edit = record.ApproveSpool(current.ProvisionalSpools[0])
	case current.GetDelegation().Holder == delegate:
		edit = record.WithdrawGateway(delegate.Gateway)
	}
	if n := s.drawNode(); n.isRunning() {
		n.process.coordinator.SubmitEdit(n.process.getNow(), c.id, edit, func(*record.Record, error) {})
	}
}

package placement

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// CameraKbps is the traffic that a camera counts for beyond its bitrate, so that idle and offline cameras are spread too.
	CameraKbps = 100
	// viewerFeedCount is the number of feeds of a typical viewer, and wallFeedCount that of the largest that any plan can move.
	viewerFeedCount = 8
	wallFeedCount   = 64
	// An owner's cameras are spread when no node is the replica of 1/replicaSpreadDivisor more of them than another.
	replicaSpreadDivisor = 8
)

// ApplyLoads replaces the nodes' measurements.
func (v *View) ApplyLoads(loads map[mesh.NodeID]mesh.Load) {
	for _, node := range v.nodes {
		node.Load = loads[node.Info.ID]
	}
	v.markUnsteadyNodes()
}

func (v *View) getCameraTraffic(node *Node) float64 {
	return float64(CameraKbps*v.loads[node.Info.ID].Owned) + float64(node.Load.IngestKbps)
}

// PlanCameraFlows returns the bitrates, in kbit/s and with CameraKbps for each camera, whose ownership this node should give away.
// isBalancing says that some node of the subcluster may have to.
func (v *View) PlanCameraFlows(now media.Instant) (flows []Flow, isBalancing bool) {
	own := v.Node(v.self.Node)
	if own == nil {
		return nil, false
	}
	cameraKbps := max(v.getCameraTraffic(own)/float64(max(v.loads[own.Info.ID].Owned, 1)), CameraKbps)
	nodes, meanKbps := v.cameraPlanner.rateNodes(now, v.nodes, v.getCameraTraffic)
	if !v.cameraPlanner.updateBalancing(now, nodes, meanKbps, cameraKbps) {
		return nil, false
	}
	partners := v.listPartners(now)
	return roundFlows(now, divideSurplus(own, nodes, meanKbps, func(node *Node) bool { return slices.Contains(partners, node) }),
		v.getCameraTraffic(own), cameraKbps, func(flow Flow) float64 { return min(cameraKbps, flow.MaxItem) }), true
}

// PlanViewerFlows returns the numbers of feeds that this node should send to others. A node that stalls sends all at once.
func (v *View) PlanViewerFlows(now media.Instant) []Flow {
	own := v.Node(v.self.Node)
	if own == nil {
		return nil
	}
	feedCount := float64(own.Load.FeedCount)
	nodes, meanFeedCount := v.viewerPlanner.rateNodes(now, v.nodes, func(node *Node) float64 { return float64(node.Load.FeedCount) })
	if isBalancing := v.viewerPlanner.updateBalancing(now, nodes, meanFeedCount, viewerFeedCount); own.Health.Stalling && feedCount > 0 {
		return v.planViewerEvacuation(feedCount)
	} else if !isBalancing || now < v.GetCalmTime() {
		return nil
	}
	return roundFlows(now, divideSurplus(own, nodes, meanFeedCount, func(*Node) bool { return true }), feedCount, viewerFeedCount,
		func(flow Flow) float64 { return min(wallFeedCount, flow.MaxItem) / 2 })
}

// planViewerEvacuation divides feedCount among the steady nodes that have room. The node with the fewest feeds comes first.
func (v *View) planViewerEvacuation(feedCount float64) (flows []Flow) {
	steady := filterNodes(v.nodes, func(node *Node) bool { return node.isCandidate() && node.getArrivalPenalty() == 0 && node.hasRoom() })
	slices.SortStableFunc(steady, func(a, b *Node) int { return cmp.Compare(a.Load.FeedCount, b.Load.FeedCount) })
	for _, node := range steady {
		flows = append(flows, Flow{To: node, Amount: max(feedCount/float64(len(steady)), viewerFeedCount), MaxItem: 2 * feedCount})
	}
	// The largest viewers fit no share.
	if len(flows) > 0 {
		flows[len(flows)-1].Amount = feedCount
	}
	return flows
}

// listPartners returns the nodes that may become the replica of this node's cameras for the sake of balance. Those of its failure
// domain count only if there is no other.
func (v *View) listPartners(now media.Instant) []*Node {
	own := v.Node(v.self.Node)
	if own == nil || !own.isBalanced(now) {
		return nil
	}
	partners := filterNodes(v.nodes, func(node *Node) bool { return node.isBalanced(now) && node.CanPairWith(own) })
	if slices.ContainsFunc(partners, func(node *Node) bool { return node.PartnerPenalty(own) == 0 }) {
		partners = slices.DeleteFunc(partners, func(node *Node) bool { return node.PartnerPenalty(own) > 0 })
	}
	return partners
}

// ChooseReplicaMove returns two nodes, or nil, such that one of this node's cameras should get the replica to in the place of from.
// All nodes then share its cameras when it fails, and it can hand cameras to any: ownership moves only to the replica, which has
// the frames that viewers continue from.
func (v *View) ChooseReplicaMove(now media.Instant) (from, to *Node) {
	own, partners := v.Node(v.self.Node), v.listPartners(now)
	if len(partners) == 0 {
		return nil, nil
	}
	comparePairLoads := func(a, b *Node) int { return cmp.Compare(v.getPairLoad(own, a), v.getPairLoad(own, b)) }
	from, to = slices.MaxFunc(partners, comparePairLoads), slices.MinFunc(partners, comparePairLoads)
	if v.getPairLoad(own, from)-v.getPairLoad(own, to) < 2+v.getPairLoad(own, to)/replicaSpreadDivisor || to.Health.Overloaded || to.IsLate {
		return nil, nil
	}
	return from, to
}

package placement

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Load counts the cameras of one node.
type Load struct {
	Owned, Replicated, Standby int
}

type nodePair struct {
	owner, replica mesh.NodeID
}

// MoveLoad moves one camera between two configurations, either of which may be unassigned.
func (v *View) MoveLoad(from, to record.Configuration) {
	v.addLoad(from, -1)
	v.addLoad(to, 1)
}

func (v *View) addLoad(pair record.Configuration, count int) {
	if !pair.IsAssigned() {
		return
	}
	owner, replica := v.loads[pair.Owner.Node], v.loads[pair.Replica.Node]
	owner.Owned += count
	replica.Replicated += count
	v.loads[pair.Owner.Node], v.loads[pair.Replica.Node] = owner, replica
	v.pairLoads[nodePair{pair.Owner.Node, pair.Replica.Node}] += count
	if standby := v.loads[pair.Standby.Node]; pair.HasStandby() {
		standby.Standby += count
		v.loads[pair.Standby.Node] = standby
	}
}

// GetLoad returns the load of one node.
func (v *View) GetLoad(node mesh.NodeID) Load { return v.loads[node] }

// Loads returns a copy of every node's load.
func (v *View) Loads() map[mesh.NodeID]Load { return maps.Clone(v.loads) }

// ChooseOwner returns the fittest, least loaded node of the subcluster that has a possible replica, or nil.
func (v *View) ChooseOwner(camera media.CameraID) *Node {
	return v.chooseNode(camera, func(node *Node) (int, int, bool) {
		return node.getArrivalPenalty(), v.loads[node.Info.ID].Owned, slices.ContainsFunc(v.nodes, node.CanPairWith)
	})
}

// ChooseReplica returns the fittest replica for owner, or nil. It spreads each owner's replicas over
// all other nodes, so that all of them share its cameras when it fails.
func (v *View) ChooseReplica(camera media.CameraID, owner *Node) *Node {
	return v.chooseNode(camera, func(node *Node) (int, int, bool) {
		load := v.getPairLoad(owner, node)*len(v.nodes) + v.loads[node.Info.ID].Replicated
		return node.PartnerPenalty(owner), load, node.CanPairWith(owner)
	})
}

func (v *View) getPairLoad(owner, replica *Node) int {
	return v.pairLoads[nodePair{owner.Info.ID, replica.Info.ID}]
}

// chooseNode returns the allowed node with the least (penalty, overload, load). camera breaks ties,
// so that processes that choose at the same time do not all choose one node.
func (v *View) chooseNode(camera media.CameraID, rateNode func(*Node) (penalty, load int, isAllowed bool)) *Node {
	var best *Node
	var bestCost [3]int
	for offset := range v.nodes {
		node := v.nodes[(uint64(camera)+uint64(offset))%uint64(len(v.nodes))]
		penalty, load, isAllowed := rateNode(node)
		cost := [3]int{penalty, 0, load}
		if node.probation.duration > 0 && v.observedAt < node.TrustedAt() { // No trusted node gets over twice its share.
			cost[2] = 2*load + 1
		}
		if node.IsLate { // The nodes of a failed site are suspected one by one.
			cost[0] += penaltyDegraded
		}
		if node.Health.Overloaded {
			cost[1] = 1
		}
		if isAllowed && (best == nil || slices.Compare(cost[:], bestCost[:]) < 0) {
			best, bestCost = node, cost
		}
	}
	return best
}

// CanReplaceSelf reports whether two other nodes of the subcluster that are not stopping can form a pair, or else whether
// this node is draining and its cameras leave for another subcluster.
func (v *View) CanReplaceSelf() bool {
	others := filterNodes(v.nodes, func(node *Node) bool { return node.Info.ID != v.self.Node && !node.Health.Stopping })
	own := v.Node(v.self.Node)
	return slices.ContainsFunc(others, func(node *Node) bool { return slices.ContainsFunc(others, node.CanPairWith) }) ||
		own != nil && own.Info.Draining && v.GetEvacuationTime(v.subcluster) != media.Never
}

package placement

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/media"
)

// A cluster is imbalanced when a node owns fewer than imbalanceShare of the mean, less imbalanceSlack
// cameras. Concurrent first claims stay well inside this margin, so a steady cluster changes no epoch.
const (
	imbalanceShare = 0.75
	imbalanceSlack = 1
)

// Move describes one step toward balance for a camera that this process owns.
type Move struct {
	// Replica is the current replica of the camera to move.
	Replica *Node
	// NewReplica replaces Replica. If it is nil, Replica becomes the owner instead. Ownership only ever
	// moves to the replica, because the replica has the frames that viewers continue from.
	NewReplica *Node
}

// getBalancedNodes returns the nodes among which load is balanced, and the mean number of cameras
// that they own.
func (v *View) getBalancedNodes(now media.Instant) (nodes []*Node, meanOwned float64) {
	ownedCount := 0
	for _, node := range v.nodes {
		if node.isCandidate() && node.Penalty() == 0 && !node.IsLate && now >= node.TrustedAt() {
			nodes = append(nodes, node)
			ownedCount += v.loads[node.Info.ID].Owned
		}
	}
	return nodes, float64(ownedCount) / float64(max(len(nodes), 1))
}

// IsImbalanced reports whether rebalancing should start.
func (v *View) IsImbalanced(now media.Instant) bool {
	nodes, meanOwned := v.getBalancedNodes(now)
	return slices.ContainsFunc(nodes, func(node *Node) bool {
		return float64(v.loads[node.Info.ID].Owned+imbalanceSlack) < imbalanceShare*meanOwned
	})
}

// ChooseMoves returns the kinds of move that would each improve the balance, best first.
func (v *View) ChooseMoves(now media.Instant) []Move {
	nodes, meanOwned := v.getBalancedNodes(now)
	own := v.Node(v.self.Node)
	if !slices.Contains(nodes, own) {
		return nil
	}
	partners := slices.DeleteFunc(nodes, func(node *Node) bool { return !node.CanPairWith(own) })
	// Partners of the same failure domain count only if there is no other.
	if slices.ContainsFunc(partners, func(node *Node) bool { return node.PartnerPenalty(own) == 0 }) {
		partners = slices.DeleteFunc(partners, func(node *Node) bool { return node.PartnerPenalty(own) > 0 })
	}
	if len(partners) == 0 {
		return nil
	}
	var moves []Move
	ownedCount := v.loads[own.Info.ID].Owned
	successor := slices.MinFunc(partners, func(a, b *Node) int { return cmp.Compare(v.loads[a.Info.ID].Owned, v.loads[b.Info.ID].Owned) })
	if float64(ownedCount) > meanOwned && ownedCount-v.loads[successor.Info.ID].Owned >= 2 &&
		v.getPairLoad(own, successor) > 0 && !successor.Health.Overloaded {
		moves = append(moves, Move{Replica: successor})
	}
	comparePairLoads := func(a, b *Node) int { return cmp.Compare(v.getPairLoad(own, a), v.getPairLoad(own, b)) }
	most, least := slices.MaxFunc(partners, comparePairLoads), slices.MinFunc(partners, comparePairLoads)
	if v.getPairLoad(own, most)-v.getPairLoad(own, least) >= 2 && !least.Health.Overloaded {
		moves = append(moves, Move{Replica: most, NewReplica: least})
	}
	return moves
}

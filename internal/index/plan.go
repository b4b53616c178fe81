package index

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
)

// planInput is all that the choice of the index nodes depends on.
type planInput struct {
	// nodes is sorted by ID. current may name nodes that it lacks.
	nodes   []control.NodeInfo
	current []mesh.NodeID
	// isUsable is false for an index node that has been absent for too long, and for another node that is not running steadily.
	isUsable func(mesh.NodeID) bool
	// maxMoves limits the usable index nodes that may be replaced by better ones. A successor must first merge the others.
	maxMoves int
}

// planMembers returns the index nodes by rising ID.
func planMembers(input planInput) []mesh.NodeID {
	var ranked []control.NodeInfo
	for range min(NodeCount, len(input.nodes)) {
		ranked = append(ranked, input.findBestNode(ranked))
	}
	var members []mesh.NodeID
	moveCount := 0
	// A draining node gives up its role before one that only shares a domain.
	for _, isServing := range []bool{false, true} {
		for _, node := range input.nodes {
			if node.IsServing() != isServing || !slices.Contains(input.current, node.ID) {
				continue
			}
			isReplaced := !slices.ContainsFunc(ranked, func(other control.NodeInfo) bool { return other.ID == node.ID })
			if isReplaced && input.isUsable(node.ID) {
				moveCount++
				isReplaced = moveCount <= input.maxMoves
			}
			if !isReplaced {
				members = append(members, node.ID)
			}
		}
	}
	for _, node := range ranked {
		if len(members) < len(ranked) && !slices.Contains(members, node.ID) {
			members = append(members, node.ID)
		}
	}
	slices.Sort(members)
	return members
}

// findBestNode returns the best addition to chosen, with the lowest ID among equals.
func (input planInput) findBestNode(chosen []control.NodeInfo) (best control.NodeInfo) {
	bestScore, isDivided := -1, len(control.ListSubclusters(input.nodes)) > 1
	for _, node := range input.nodes {
		if slices.ContainsFunc(chosen, func(other control.NodeInfo) bool { return other.ID == node.ID }) {
			continue
		}
		isUsable, isCurrent := input.isUsable(node.ID), slices.Contains(input.current, node.ID)
		criteria := []bool{
			isUsable,
			isUsable || isCurrent,
			node.IsServing(),
			!slices.ContainsFunc(chosen, func(other control.NodeInfo) bool { return other.GetDomain() == node.GetDomain() }),
			// In a divided cluster an index node and a voter each need about a core, which is worth a move.
			!isDivided || !node.Voter,
			!isDivided || !slices.ContainsFunc(chosen, func(other control.NodeInfo) bool { return other.Subcluster == node.Subcluster }),
			isCurrent,
			!node.Voter,
		}
		score := 0
		for _, isMet := range criteria {
			if score *= 2; isMet {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = node, score
		}
	}
	return best
}

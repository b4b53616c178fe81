// Package division assigns the nodes of a cluster to subclusters.
//
// The package is pure: it does no I/O, reads no clock and imports only package control.
package division

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// Plan returns a copy of nodes with the best subcluster for each movable node. It uses the fewest subclusters of at most
// control.MaxSubclusterSize serving nodes, and spreads each domain evenly over them. It starts from the current assignment
// and moves a node only for a strictly lower cost, so it leaves its own result unchanged, also after nodes have been bound.
func Plan(nodes []control.NodeInfo) []control.NodeInfo {
	planned := slices.Clone(nodes)
	serving := control.FilterNodes(nodes, control.NodeInfo.IsServing)
	if len(serving) == 0 {
		return planned
	}
	subclusters := chooseSubclusters(nodes, serving)
	best := newAssignment(serving, subclusters)
	for {
		// A new subcluster is useless until it has three nodes, so single moves reach it only while unused nodes cost nothing.
		candidate := best.clone()
		candidate.minimizeCost(false)
		candidate.minimizeCost(true)
		if !candidate.computeTotalCost().isLess(best.computeTotalCost()) {
			break
		}
		best = candidate
	}
	servingIndex := 0
	for index, node := range planned {
		switch {
		case node.IsServing():
			planned[index].Subcluster = subclusters[best.nodes[servingIndex].subclusterIndex]
			servingIndex++
		case node.Movable && !slices.Contains(subclusters, node.Subcluster):
			planned[index].Subcluster = subclusters[0]
		}
	}
	return planned
}

// chooseSubclusters returns, in ascending order, those that have bound serving nodes, and as many more as the movable nodes need.
func chooseSubclusters(nodes, serving []control.NodeInfo) []control.SubclusterID {
	bound := control.FilterNodes(serving, func(node control.NodeInfo) bool { return !node.Movable })
	chosen := control.ListSubclusters(bound)
	slotCount := len(serving) - len(bound)
	for _, subcluster := range chosen {
		slotCount += min(len(control.FilterSubcluster(bound, subcluster)), control.MaxSubclusterSize)
	}
	candidates := control.ListSubclusters(nodes)
	slices.SortStableFunc(candidates, func(a, b control.SubclusterID) int {
		return cmp.Compare(len(control.FilterSubcluster(serving, b)), len(control.FilterSubcluster(serving, a)))
	})
	for id := range control.SubclusterID(len(nodes)) {
		candidates = append(candidates, id)
	}
	for _, candidate := range candidates {
		if len(chosen)*control.MaxSubclusterSize < slotCount && !slices.Contains(chosen, candidate) {
			chosen = append(chosen, candidate)
		}
	}
	slices.Sort(chosen)
	return chosen
}

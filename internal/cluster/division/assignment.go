package division

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// cost is compared lexicographically.
type cost [costTermCount]int

const (
	// costExcess counts the nodes above control.MaxSubclusterSize.
	costExcess = iota
	// costUnused counts the nodes of subclusters that have no footage and accept no camera.
	costUnused
	// costDomainSpread and costSizeSpread are sums of squares, which are least for an even spread.
	costDomainSpread
	costSizeSpread
	costTermCount
)

func (c cost) isLess(other cost) bool { return slices.Compare(c[:], other[:]) < 0 }

func (c cost) add(other cost) cost {
	for term := range c {
		c[term] += other[term]
	}
	return c
}

type assignedNode struct {
	domainIndex, subclusterIndex int
	isMovable                    bool
}

// occupancy summarizes one subcluster.
type occupancy struct {
	// nodeCounts is indexed by domain, and squareSum is the sum of its squares.
	nodeCounts                   []int
	size, domainCount, squareSum int
	hasBoundNode                 bool
}

func (o *occupancy) addNodes(domainIndex, count int) {
	before, after := o.nodeCounts[domainIndex], o.nodeCounts[domainIndex]+count
	o.nodeCounts[domainIndex] = after
	o.size += count
	o.domainCount += min(after, 1) - min(before, 1)
	o.squareSum += after*after - before*before
}

// assignment places the serving nodes in a fixed list of subclusters.
type assignment struct {
	nodes       []assignedNode
	subclusters []occupancy
}

// newAssignment puts a node whose subcluster is not listed into the first one.
func newAssignment(serving []control.NodeInfo, subclusters []control.SubclusterID) assignment {
	domains := control.ListDomains(serving)
	a := assignment{subclusters: make([]occupancy, len(subclusters))}
	for index := range a.subclusters {
		a.subclusters[index].nodeCounts = make([]int, len(domains))
	}
	for _, info := range serving {
		node := assignedNode{slices.Index(domains, info.GetDomain()), max(slices.Index(subclusters, info.Subcluster), 0), info.Movable}
		a.nodes = append(a.nodes, node)
		subcluster := &a.subclusters[node.subclusterIndex]
		subcluster.addNodes(node.domainIndex, 1)
		subcluster.hasBoundNode = subcluster.hasBoundNode || !node.isMovable
	}
	return a
}

func (a assignment) clone() assignment {
	cloned := assignment{slices.Clone(a.nodes), slices.Clone(a.subclusters)}
	for index := range cloned.subclusters {
		cloned.subclusters[index].nodeCounts = slices.Clone(a.subclusters[index].nodeCounts)
	}
	return cloned
}

func (a assignment) computeCost(subclusterIndex int, countsUnused bool) cost {
	o := a.subclusters[subclusterIndex]
	c := cost{costExcess: max(o.size-control.MaxSubclusterSize, 0), costDomainSpread: o.squareSum, costSizeSpread: o.size * o.size}
	isOpen := o.size >= control.MinSubclusterSize && o.domainCount >= min(len(o.nodeCounts), 2)
	if countsUnused && !isOpen && !o.hasBoundNode {
		c[costUnused] = o.size
	}
	return c
}

func (a assignment) computeTotalCost() (total cost) {
	for index := range a.subclusters {
		total = total.add(a.computeCost(index, true))
	}
	return total
}

// minimizeCost moves and swaps nodes until no such step lowers the cost. It tries the newest nodes first.
func (a assignment) minimizeCost(countsUnused bool) {
	for hasImproved := true; hasImproved; {
		hasImproved = false
		for index := range slices.Backward(a.nodes) {
			for target := range a.subclusters {
				hasImproved = a.tryExchange(a.nodes[index].subclusterIndex, target, countsUnused, index) || hasImproved
			}
		}
		for index := len(a.nodes) - 1; index >= 0 && !hasImproved; index-- {
			for other := range slices.Backward(a.nodes[:index]) {
				hasImproved = a.tryExchange(a.nodes[index].subclusterIndex, a.nodes[other].subclusterIndex, countsUnused, index, other) || hasImproved
			}
		}
	}
}

// tryExchange moves each of nodeIndexes from the subcluster at first to that at second or vice versa, if that lowers the cost.
func (a assignment) tryExchange(first, second int, countsUnused bool, nodeIndexes ...int) bool {
	if first == second || slices.ContainsFunc(nodeIndexes, func(index int) bool { return !a.nodes[index].isMovable }) {
		return false
	}
	computePairCost := func() cost { return a.computeCost(first, countsUnused).add(a.computeCost(second, countsUnused)) }
	exchangeNodes := func() {
		for _, index := range nodeIndexes {
			node := &a.nodes[index]
			a.subclusters[node.subclusterIndex].addNodes(node.domainIndex, -1)
			node.subclusterIndex = first + second - node.subclusterIndex
			a.subclusters[node.subclusterIndex].addNodes(node.domainIndex, 1)
		}
	}
	before := computePairCost()
	if exchangeNodes(); computePairCost().isLess(before) {
		return true
	}
	exchangeNodes()
	return false
}

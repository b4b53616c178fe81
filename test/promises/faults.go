package promises

import (
	"slices"
	"time"
)

// minSiteCount is the number of sites from which the loss of any one leaves a quorum and a copy of every frame.
const minSiteCount = 3

// nodeRecoveryTime is how long a node still counts as faulty after the end of its fault. The time at which it was
// ready is not used, so that a slow recovery excuses nothing.
const nodeRecoveryTime = 3 * time.Second

// countFailures returns the number of independent failures in any part of [start, end]. The promises about availability
// hold for up to one. A failure is a node or a link between sites. While copies are known to be spread over at least
// three sites, all nodes of one site are one failure.
func (h *History) countFailures(start, end time.Duration) int {
	faultyNodes, faultySites, linkCount := map[int]bool{}, map[int]bool{}, 0
	for _, fault := range h.faults {
		if fault.Fault != "node_add" && fault.Time <= end && h.findRecoveryStart(fault) >= start-nodeRecoveryTime {
			faultyNodes[fault.Node], faultySites[h.findSite(fault.Node)] = true, true
		}
	}
	for _, fault := range h.linkFaults {
		if fault.Time <= end && fault.End >= start-nodeRecoveryTime {
			linkCount++
		}
	}
	if len(faultyNodes) > 1 && h.areCopiesSpread(end) {
		return len(faultySites) + linkCount
	}
	return len(faultyNodes) + linkCount
}

func (h *History) findSite(node int) int {
	if index := slices.IndexFunc(h.nodes, func(l line) bool { return l.Node == node }); index >= 0 {
		return h.nodes[index].Site
	}
	return 0
}

// areCopiesSpread reports whether each frame stored before end had to go to two sites: no two sites, and no site and
// link, were faulty at once.
func (h *History) areCopiesSpread(end time.Duration) bool {
	if !slices.ContainsFunc(h.nodes, func(node line) bool { return node.Site >= minSiteCount-1 }) {
		return false
	}
	faults := slices.DeleteFunc(slices.Clone(h.faults), func(fault line) bool { return fault.Fault == "node_add" || fault.Time > end })
	overlaps := func(a, b line) bool {
		return b.Time <= end && a.Time-nodeRecoveryTime <= b.End && b.Time-nodeRecoveryTime <= a.End
	}
	return !slices.ContainsFunc(faults, func(a line) bool {
		return slices.ContainsFunc(faults, func(b line) bool { return overlaps(a, b) && h.findSite(a.Node) != h.findSite(b.Node) }) ||
			slices.ContainsFunc(h.linkFaults, func(b line) bool { return overlaps(a, b) })
	})
}

// findRecoveryStart returns the end of fault, unless it is a kill during which a majority of the nodes was absent at once.
// The restarted node then finds no leader, and answers nothing until the last of three voters is back, or four of five.
func (h *History) findRecoveryStart(fault line) time.Duration {
	const minNodesForFiveVoters = 5
	if len(h.nodes) >= minNodesForFiveVoters || fault.Fault != "node_kill" {
		return fault.End
	}
	recoveryStart := fault.End
	for _, other := range h.faults {
		absentNodes, lastReturn := map[int]bool{}, fault.End
		for _, absence := range h.faults {
			if absence.Fault != "node_degrade" && absence.Time <= other.Time && other.Time < absence.End && absence.End != never {
				absentNodes[absence.Node], lastReturn = true, max(lastReturn, absence.End)
			}
		}
		if fault.Time <= other.Time && other.Time < fault.End && 2*len(absentNodes) > len(h.nodes) {
			recoveryStart = max(recoveryStart, lastReturn)
		}
	}
	return recoveryStart
}

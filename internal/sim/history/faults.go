package history

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/media"
)

// FaultBeforeJoin is the type of the Fault that lasts until a node is added.
const FaultBeforeJoin = "node_add"

// NodeFault is one node event, with the indexes of all nodes that it hit.
type NodeFault struct {
	Start media.Instant
	Type  string
	Nodes []int
}

// ListNodeFaults returns the node events in order of time.
func (h *History) ListNodeFaults() (faults []NodeFault) {
	for nodeIndex, node := range h.Nodes {
		for _, fault := range node.Faults {
			if fault.Type == FaultBeforeJoin {
				continue
			}
			index := slices.IndexFunc(faults, func(other NodeFault) bool { return other.Start == fault.Start && other.Type == fault.Type })
			if index < 0 {
				index, faults = len(faults), append(faults, NodeFault{Start: fault.Start, Type: fault.Type})
			}
			if !fault.IsNodeUnknown {
				faults[index].Nodes = append(faults[index].Nodes, nodeIndex)
			}
		}
	}
	slices.SortStableFunc(faults, func(a, b NodeFault) int { return cmp.Compare(a.Start, b.Start) })
	return faults
}

// FindSession returns the latest session that began at or before instant, or nil.
func (d *Device) FindSession(instant media.Instant) *Session {
	for index := range slices.Backward(d.Sessions) {
		if d.Sessions[index].Time <= instant {
			return &d.Sessions[index]
		}
	}
	return nil
}

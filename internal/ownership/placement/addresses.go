package placement

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// MaxAddressedNodes is the number of nodes whose addresses an agent gets.
	MaxAddressedNodes = 6
	// outsideNodeCount of them are from other subclusters, so that an agent outlives the camera's subcluster.
	outsideNodeCount = 2
)

// Topology is the part of the node table that all nodes agree on: the nodes that take cameras, by subcluster. It is
// immutable, and safe for concurrent use.
type Topology struct {
	// nodes are sorted by subcluster, and then by ID.
	nodes []*control.NodeInfo
	// inside and outside hold, for each subcluster, its own nodes and all others.
	inside, outside map[control.SubclusterID][]*control.NodeInfo
}

// NewTopology returns the Topology of a node table that is sorted by ID.
func NewTopology(nodes []control.NodeInfo) *Topology {
	t := &Topology{inside: map[control.SubclusterID][]*control.NodeInfo{}, outside: map[control.SubclusterID][]*control.NodeInfo{}}
	serving := control.FilterNodes(nodes, control.NodeInfo.IsServing)
	for _, subcluster := range control.ListSubclusters(serving) {
		for index := range serving {
			if node := &serving[index]; node.Subcluster == subcluster {
				t.inside[subcluster] = append(t.inside[subcluster], node)
			} else {
				t.outside[subcluster] = append(t.outside[subcluster], node)
			}
		}
		t.nodes = append(t.nodes, t.inside[subcluster]...)
	}
	return t
}

// getDefaultSubcluster returns the subcluster that a new camera joins while all have equal room. Consecutive cameras take
// turns, in proportion to the subclusters' sizes.
func (t *Topology) getDefaultSubcluster(camera media.CameraID) control.SubclusterID {
	if len(t.nodes) == 0 {
		return 0
	}
	return t.nodes[uint64(HashCamera(camera))*uint64(len(t.nodes))>>32].Subcluster
}

// HashCamera is Fibonacci hashing, which spreads any range of IDs evenly over the 32-bit values.
func HashCamera(camera media.CameraID) uint32 {
	const goldenRatioMultiplier = 0x9e3779b9
	return uint32(camera) * goldenRatioMultiplier
}

// ListAddresses returns the ingest addresses that the agent of a camera should know, in the order in which it should try
// them: the members by their roles, other nodes of the subcluster, and nodes of other subclusters. Neighbors in the list are in
// different failure domains where that is possible. current is nil for a camera that has no record yet.
func (t *Topology) ListAddresses(camera media.CameraID, current *record.Record) []string {
	subcluster := t.getDefaultSubcluster(camera)
	chosen := make([]*control.NodeInfo, 0, MaxAddressedNodes)
	if current != nil && !current.IsUnplaced {
		subcluster = current.Subcluster
		for _, member := range [...]control.NodeID{current.Owner.Node, current.Replica.Node, current.Standby.Node} {
			if index := slices.IndexFunc(t.nodes, func(node *control.NodeInfo) bool { return node.ID == member }); index >= 0 {
				chosen = appendSpreadNodes(chosen, t.nodes[index:index+1], camera, len(chosen)+1)
			}
		}
	}
	inside, outside := t.inside[subcluster], t.outside[subcluster]
	if len(inside) == 0 {
		outside = t.nodes
	}
	chosen = appendSpreadNodes(chosen, inside, camera, MaxAddressedNodes-outsideNodeCount)
	chosen = appendSpreadNodes(chosen, outside, camera, MaxAddressedNodes)
	chosen = appendSpreadNodes(chosen, inside, camera, MaxAddressedNodes)
	addresses := make([]string, len(chosen))
	for index, node := range chosen {
		addresses[index] = node.IngestAddress
	}
	return addresses
}

// appendSpreadNodes appends candidates with new addresses until chosen has count nodes. Each is from the failure domain that
// chosen has used least recently. camera breaks ties, so that the cameras of a failed node spread over the others.
func appendSpreadNodes(chosen, candidates []*control.NodeInfo, camera media.CameraID, count int) []*control.NodeInfo {
	for len(chosen) < count {
		bestIndex, bestRecency := -1, 0
		for offset := range candidates {
			index := int((uint64(camera) + uint64(offset)) % uint64(len(candidates)))
			recency, isDuplicate := 0, false
			for position := range chosen {
				isDuplicate = isDuplicate || chosen[position].IngestAddress == candidates[index].IngestAddress
				if domain := chosen[position].FailureDomain; domain != "" && domain == candidates[index].FailureDomain {
					recency = position + 1
				}
			}
			if !isDuplicate && (bestIndex < 0 || recency < bestRecency) {
				bestIndex, bestRecency = index, recency
			}
		}
		if bestIndex < 0 {
			break
		}
		chosen = append(chosen, candidates[bestIndex])
	}
	return chosen
}

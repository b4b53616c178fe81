package recording

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/store"
)

// clusterView is the immutable result of one round of the monitor.
type clusterView struct {
	status       Status
	participants []participant
	catalog      catalog
	// catalogVersion rises whenever an entry of catalog for any camera may have changed.
	catalogVersion uint64
	// nodes includes those that only vote. It is nil before the first round.
	nodes []*nodeState
	// inventories has the nodeState.previous of each node. Frames that old have had time to reach their second node.
	inventories map[mesh.NodeID]store.Inventory
	// currentInventories has the nodeState.current of each node.
	currentInventories map[mesh.NodeID]store.Inventory
	// archived has the archived spans that overlap the catalog, and archiveReports the nodes that answered.
	archived       store.Inventory
	archiveReports map[mesh.NodeID]archiveReport
	// archivedCameras has every camera of the archive, in any subcluster.
	archivedCameras cameraSet
	// expectsNode is set while an absent node is expected back, and awaitsNode if its inventory is also unknown.
	expectsNode, awaitsNode bool
	// hasAllNodes is set if every node answered, so that catalog.Missing is worth passing on.
	hasAllNodes bool
	// isCaughtUp is set once this process has seen that every frame has two copies. Until then, its disk
	// may lack frames that it acknowledged before it started.
	isCaughtUp bool
	// hasLocatedAll is set while one domain is absent, the catalogs have included its nodes, and all that they list is readable.
	hasLocatedAll bool
	// comparedLogs has the inventoryCursor.Log of each process whose inventory the round has compared.
	comparedLogs []uint64
	// isLostDomainSpread is that of the monitor.
	isLostDomainSpread bool
}

// knowsAllFootage reports whether this node's disk is known to lack no frame that only an absent node has too.
func (v *clusterView) knowsAllFootage() bool { return v.isCaughtUp || v.hasLocatedAll }

func (v *clusterView) isEvacuated(node mesh.NodeID) bool {
	return slices.ContainsFunc(v.status.Nodes, func(status NodeStatus) bool { return status.Node == uint16(node) && status.Evacuated })
}

// listUnlocated returns the footage of the catalog that this process has not found on a node, and that a silent node may hold.
func (v *clusterView) listUnlocated() store.Inventory {
	unlocated := subtractInventory(v.catalog.Missing, v.catalog.Lost)
	if v.nodes == nil {
		for camera, spans := range v.catalog.Readable {
			unlocated[camera] = unlocated[camera].Add(spans...)
		}
	}
	return unlocated
}

// Status returns the result of the last comparison of inventories, which covers this node's subcluster. Its slices must not be modified.
func (s *Service) Status() Status {
	view := s.latest.Load()
	status := view.status
	if _, checkpoint := s.clock.readTrustedTime(); s.rules.Len() > 0 || s.hasUnconfirmedRestore.Load() {
		status.DeletionPause = s.describeDeletionPause(checkpoint)
	}
	if !slices.Equal(view.participants, s.listParticipants(s.listStorageNodes())) {
		status.RepairComplete, status.Nodes = false, slices.Clone(status.Nodes)
		for i, node := range status.Nodes {
			status.Nodes[i] = NodeStatus{Node: node.Node, Reachable: node.Reachable, Disks: node.Disks, EvacuationBlocker: blockerComparison}
		}
	}
	return status
}

package repair

import (
	"slices"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// View is the immutable result of one round of the monitor.
type View struct {
	driver.Comparison
	Status       Status
	participants []participant
	Catalog      catalog
	// catalogVersion rises whenever an entry of catalog for any camera may have changed.
	catalogVersion uint64
	// Nodes includes those that only vote. It is nil before the first round.
	Nodes []*nodeState
	// ArchivedCameras has every camera of the archive, in any subcluster.
	ArchivedCameras footage.CameraSet
	// hasAllNodes is set if every node answered, so that catalog.Missing is worth passing on.
	hasAllNodes bool
	// IsCaughtUp is set once this process has seen that every frame has two copies. Until then, its disk
	// may lack frames that it acknowledged before it started.
	IsCaughtUp bool
	// hasLocatedAll is set while one domain is absent, the catalogs have included its nodes, and all that they list is readable.
	hasLocatedAll bool
	// comparedLogs has the inventoryCursor.Log of each process whose inventory the round has compared.
	comparedLogs []uint64
	// isLostDomainSpread is that of the monitor.
	isLostDomainSpread bool
}

// KnowsAllFootage reports whether this node's disk is known to lack no frame that only an absent node has too.
func (v *View) KnowsAllFootage() bool { return v.IsCaughtUp || v.hasLocatedAll }

func (v *View) isEvacuated(node mesh.NodeID) bool {
	return slices.ContainsFunc(v.Status.Nodes, func(status NodeStatus) bool { return status.Node == uint16(node) && status.Evacuated })
}

// listUnlocated returns the footage of the catalog that this process has not found on a node, and that a silent node may hold.
func (v *View) listUnlocated() store.Inventory {
	unlocated := footage.SubtractInventory(v.Catalog.Missing, v.Catalog.Lost)
	if v.Nodes == nil {
		for camera, spans := range v.Catalog.Readable {
			unlocated[camera] = unlocated[camera].Add(spans...)
		}
	}
	return unlocated
}

// GetView returns the result of the last comparison of inventories. It is never nil.
func (s *Service) GetView() *View { return s.latest.Load() }

// ListEstimates returns what the nodes knew in the last round about the estimated frames of camera.
func (s *Service) ListEstimates(camera media.CameraID) store.Estimates {
	return listEstimates(s.GetView().Nodes, camera)
}

// GetExpiredBefore returns the end of the newest footage of camera that this subcluster had deleted by the last round.
func (s *Service) GetExpiredBefore(camera media.CameraID) media.Timestamp {
	return s.GetView().Catalog.ExpiredBefore[camera]
}

// ListStorageNodes returns the nodes of this subcluster that may hold recordings, sorted by ID.
func (s *Service) ListStorageNodes() []control.NodeInfo {
	states := s.GetView().Nodes
	return slices.DeleteFunc(s.nodes.ListSubclusterOf(s.self), func(node control.NodeInfo) bool {
		return node.VoterOnly && !slices.ContainsFunc(states, func(state *nodeState) bool { return state.id() == node.ID && state.hasFootage() })
	})
}

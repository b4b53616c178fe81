package driver

import (
	"cmp"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// FindMaintainer returns the lowest node that can use the archive, if possible one that can also write, or 0.
func (c *Comparison) FindMaintainer() (maintainer mesh.NodeID) {
	for _, node := range slices.Sorted(maps.Keys(c.Reports)) {
		if report := c.Reports[node]; report.IsConfigured && report.HasIndex && report.Error == "" {
			if report.WriteError == "" {
				return node
			}
			maintainer = cmp.Or(maintainer, node)
		}
	}
	return maintainer
}

// CountLostNodes returns the number of nodes that have been absent for Config.RepairDelay, or previousCount while one
// is still expected back.
func (c *Comparison) CountLostNodes(previousCount int) int {
	if c.ExpectsNode {
		return previousCount
	}
	return len(c.CurrentInventories) - len(c.Reports)
}

// scoreUploader orders the holders of a camera by hash, except that one that is absent, stalled or building its index yields.
func (c *Comparison) scoreUploader(node mesh.NodeID, camera media.CameraID) float64 {
	report, hash := c.Reports[node], store.ScorePlacement(camera, uint64(node)<<16|1, 1)
	return float64(peercall.ComputeRank(report.IsConfigured, report.HasIndex, !report.IsStalled)) + hash/(1+hash)
}

// Comparison is the immutable part of a comparison of inventories from which the archive's tasks follow.
type Comparison struct {
	// CurrentInventories has the last inventory of each storage node, and inventories that of one round earlier. Frames that
	// old have had time to reach their second node.
	Inventories, CurrentInventories map[mesh.NodeID]store.Inventory
	// Archived has the archived spans that overlap the catalog, and Reports the nodes that answered.
	Archived store.Inventory
	Reports  map[mesh.NodeID]Report
	// ExpectsNode is set while an absent node is expected back, and AwaitsNode if its inventory is also unknown.
	ExpectsNode, AwaitsNode bool
	// IsSettled is set if every reachable node has answered, and no other is expected back.
	IsSettled bool
	// HasTwoRounds is set from the second round on.
	HasTwoRounds bool
}

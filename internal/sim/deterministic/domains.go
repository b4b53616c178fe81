package deterministic

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
)

// IsInSameDomain models mesh.Mesh.IsInSameDomain.
func (p *process) IsInSameDomain(other mesh.NodeID) bool {
	domain := p.node.info.FailureDomain
	return domain != "" && slices.ContainsFunc(p.sim.nodes, func(n *node) bool { return n.info.ID == other && n.info.FailureDomain == domain })
}

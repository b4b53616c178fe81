package shortage

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/shortage/controller"
)

func findSubcluster(nodes []control.NodeInfo, id mesh.NodeID) control.SubclusterID {
	if index := slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.ID == id }); index >= 0 {
		return nodes[index].Subcluster
	}
	return 0
}

// buildTopology makes the first reachable node of each subcluster its delegate.
func (s *Service) buildTopology(nodes []control.NodeInfo) controller.Topology {
	nodes = control.FilterNodes(nodes, func(node control.NodeInfo) bool { return !node.VoterOnly })
	local := control.FilterSubcluster(nodes, findSubcluster(nodes, mesh.NodeID(s.self)))
	first := slices.IndexFunc(local, func(node control.NodeInfo) bool { return s.config.Mesh.IsReachable(node.ID) })
	isDelegate := len(local) < len(nodes) && first >= 0 && controller.NodeID(local[first].ID) == s.self
	topology := controller.Topology{Sites: findSites(nodes), Congestion: map[controller.NodeID]controller.Congestion{}, IsDelegate: isDelegate}
	topology.PortDelay, topology.HasViewerQueue = s.config.Mesh.GetPortDelay()
	if len(topology.Sites) > 0 {
		for node, congestion := range s.config.Mesh.MeasureCongestion() {
			topology.Congestion[controller.NodeID(node)] = controller.Congestion{Delay: congestion.Delay, HasBacklog: congestion.HasBacklog}
		}
	}
	return topology
}

// findSites leaves out a domain with one node and a site with no other, whose scopes would repeat those of the node and of everything.
func findSites(nodes []control.NodeInfo) map[controller.NodeID]string {
	sizes := map[control.Domain]int{}
	for _, node := range nodes {
		sizes[node.GetDomain()]++
	}
	sites := map[controller.NodeID]string{}
	for _, node := range nodes {
		if size := sizes[node.GetDomain()]; size > 1 && size < len(nodes) {
			sites[controller.NodeID(node.ID)] = node.FailureDomain
		}
	}
	return sites
}

// sendMessages wakes the receivers only if portDelay may make their controller.Controller.IsUpdateDue true. Other reports wait for the
// next update, because a wake-up costs more than a report.
func (s *Service) sendMessages(effects controller.Effects, nodes []control.NodeInfo, portDelay time.Duration) {
	kind := mesh.KindShortageReport
	if portDelay >= mesh.MinPortDelay {
		kind = mesh.KindUrgentShortageReport
	}
	subcluster := findSubcluster(nodes, mesh.NodeID(s.self))
	for _, node := range nodes {
		switch {
		case controller.NodeID(node.ID) == s.self:
		case node.Subcluster == subcluster:
			for _, message := range effects.Messages {
				s.config.Mesh.Send(node.ID, kind, message)
			}
		case effects.Totals != nil && s.config.Mesh.IsReachable(node.ID):
			s.config.Mesh.Send(node.ID, mesh.KindShortageReport, effects.Totals)
		}
	}
}

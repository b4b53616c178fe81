package index

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
)

// NodeCount is the number of index nodes in a cluster that has as many nodes.
const NodeCount = 3

// selection is the leader's choice of the index nodes. A cluster that never had more than NodeCount nodes has none.
type selection struct {
	Nodes []mesh.NodeID `json:"nodes"`
}

var selectionSchema = control.Schema[selection]{Prefix: "index/", Version: 1}

const selectionName = "nodes"

// membership is an immutable view of the control state.
type membership struct {
	nodes   []control.NodeInfo
	stored  control.Row[selection]
	members []mesh.NodeID
}

func (m *membership) getDomain(id mesh.NodeID) control.Domain {
	if index := slices.IndexFunc(m.nodes, func(node control.NodeInfo) bool { return node.ID == id }); index >= 0 {
		return m.nodes[index].GetDomain()
	}
	return control.NodeInfo{ID: id}.GetDomain()
}

// watchMembership relies on the Store to serialize the calls of its watchers.
func (s *Service) watchMembership() {
	s.membership.Store(&membership{})
	publish := func(nodes []control.NodeInfo, stored control.Row[selection]) {
		s.membership.Store(&membership{nodes: nodes, stored: stored, members: deriveMembers(nodes, stored.Value.Nodes)})
	}
	nodeTable := control.NewNodeTable(s.config.Store, s.config.Logger, func(nodes []control.NodeInfo) {
		publish(nodes, s.membership.Load().stored)
	})
	selectionTable := control.NewTable(control.TableConfig[selection]{
		Store: s.config.Store, Schema: selectionSchema, Logger: s.config.Logger,
		OnChange: func(changes []control.Change[selection]) {
			publish(s.membership.Load().nodes, changes[len(changes)-1].New)
		},
	})
	s.stopWatches = func() {
		nodeTable.Close()
		selectionTable.Close()
	}
}

// deriveMembers returns the index nodes. Every node computes the same from the same control state, so that neither an
// upgrade nor the removal of an index node waits for the leader.
func deriveMembers(nodes []control.NodeInfo, stored []mesh.NodeID) []mesh.NodeID {
	input := planInput{nodes: nodes, current: stored, isUsable: func(mesh.NodeID) bool { return true }}
	if len(stored) == 0 {
		// The first nodes were the index nodes while the cluster had no others.
		for _, node := range nodes[:min(len(nodes), NodeCount)] {
			input.current = append(input.current, node.ID)
		}
		input.maxMoves = NodeCount
	}
	return planMembers(input)
}

// HasEnoughCopies reports whether a change on the disks of holders counts as confirmed: they are at least two, and in
// two failure domains unless this node reaches no other domain that could take a copy.
func (s *Service) HasEnoughCopies(holders []mesh.NodeID) bool {
	if len(holders) < 2 {
		return false
	}
	current := s.membership.Load()
	isElsewhere := func(node mesh.NodeID) bool { return current.getDomain(node) != current.getDomain(holders[0]) }
	return slices.ContainsFunc(holders, isElsewhere) || !slices.ContainsFunc(s.ListPossibleHolders(), isElsewhere)
}

// IsIsolated reports whether this node reaches no node that could take a copy of its changes.
func (s *Service) IsIsolated() bool { return len(s.ListPossibleHolders()) == 0 }

// ListPossibleHolders returns the reachable index nodes, and then the other reachable nodes of the subcluster.
func (s *Service) ListPossibleHolders() (holders []mesh.NodeID) {
	members, holders := s.ListIndexNodes(), s.listOtherIndexNodes()
	for _, peer := range s.config.Mesh.Peers() {
		if peer.Reachable && !slices.Contains(members, peer.Member.Node) {
			holders = append(holders, peer.Member.Node)
		}
	}
	return holders
}

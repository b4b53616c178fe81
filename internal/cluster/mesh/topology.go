package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

// startupTicks is how long a node may take from its join to its first heartbeat. Until then its silence is no sign that
// this node is cut off.
const startupTicks = 100

// topology is one version of the node table. It is immutable.
type topology struct {
	nodes     []control.NodeInfo
	self      control.NodeInfo
	addresses map[NodeID]string
	isDivided bool
}

// SetNodes replaces the cluster's nodes, which may include this one.
func (m *Mesh) SetNodes(nodes []control.NodeInfo) {
	next := &topology{nodes: slices.Clone(nodes), addresses: map[NodeID]string{}, isDivided: len(control.ListSubclusters(nodes)) > 1}
	for _, node := range nodes {
		if next.addresses[node.ID] = node.MeshAddress; node.ID == m.config.Self.Node {
			next.self = node
		}
	}
	m.topology.Store(next)
	wait.Notify(m.changed)
}

func (t *topology) getRole(node control.NodeInfo) peerRole {
	isLocal, hasDomains := node.Subcluster == t.self.Subcluster, node.FailureDomain != "" && t.self.FailureDomain != ""
	return peerRole{
		isLocal: isLocal, isPermanent: isLocal || node.Voter || t.self.Voter, isVoter: node.Voter,
		isInSameDomain:  hasDomains && node.FailureDomain == t.self.FailureDomain,
		isInOtherDomain: hasDomains && node.FailureDomain != t.self.FailureDomain,
	}
}

// applyTopology creates the peers of added nodes, stops those of removed nodes, and opens the permanent links.
func (m *Mesh) applyTopology(ctx context.Context, group *sync.WaitGroup) {
	next := m.topology.Load()
	if next == m.appliedTopology {
		return
	}
	previous, peers := *m.peers.Load(), map[NodeID]*peer{}
	for _, node := range next.nodes {
		if node.ID == m.config.Self.Node {
			continue
		}
		p := previous[node.ID]
		if p == nil {
			p = newPeer(ctx, node.ID, &m.budget)
			if m.appliedTopology != nil && m.appliedTopology.self.ID != 0 {
				p.startupTicks = startupTicks
			}
			group.Go(func() { m.runLink(p) })
		}
		peers[node.ID] = p
		if p.setRole(next.getRole(node)); p.role.isPermanent {
			m.markNeeded(p)
		}
		if !p.role.isLocal {
			p.slowness = slownessReport{}
		}
	}
	for node, p := range previous {
		if peers[node] == nil {
			p.cancel()
		}
	}
	m.peers.Store(&peers)
	m.sortedPeers = m.sortedPeers[:0]
	for _, node := range slices.Sorted(maps.Keys(peers)) {
		m.sortedPeers = append(m.sortedPeers, peers[node])
	}
	m.appliedTopology = next
	m.isViewStale.Store(true)
}

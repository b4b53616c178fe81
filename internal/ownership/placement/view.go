// Package placement keeps one process's view of the nodes and their load, and chooses subclusters, owners,
// replicas and ingest addresses from it.
//
// It does no I/O, reads no clock, starts no goroutine and does not depend on map order. A View is
// not safe for concurrent use. Safety never depends on a View: a wrong one costs time only.
package placement

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// StableDuration is how long a node must have been reachable before it takes cameras from a working pair.
const StableDuration = 2 * time.Second

// Node is what this process knows about one node, which may be its own.
type Node struct {
	Info control.NodeInfo
	mesh.PeerState
	// ChangedAt is when Reachable or the process last changed.
	ChangedAt media.Instant
	// LateSince is when the node's heartbeats became late. It is media.Never while they are on time, and after a closed connection.
	LateSince media.Instant
	// ReturnedAt is when a node of this subcluster was last reached again, by any node, after none had reached it.
	ReturnedAt    media.Instant
	isMissedByAll bool
	// Load is from the last Observation or View.ApplyLoads.
	Load mesh.Load
	// fitSince is when Penalty last became zero.
	fitSince media.Instant
	// isUnsteady is set while some node stalls, and this one pauses more than the steadiest.
	isUnsteady bool
	isUnfit    bool
	damping    damping
	probation  probation
	// hasBeenReachable refers to the current process.
	hasBeenReachable bool
	// isReachedByLink is set if a voter or another node with a link to this one reaches the node.
	isReachedByLink bool
}

// View holds the nodes and the number of cameras on each.
type View struct {
	self       mesh.Member
	subcluster control.SubclusterID
	// nodes holds those of subcluster, sorted by ID. nodesByID holds all nodes of the cluster.
	nodes     []*Node
	nodesByID map[mesh.NodeID]*Node
	// peers holds the states of the other nodes of subcluster.
	peers []mesh.PeerState
	// subclusters is sorted by ID.
	subclusters []*subcluster
	loads       map[mesh.NodeID]Load
	pairLoads   map[nodePair]int
	observedAt  media.Instant
	// majorityReachedAt is when this process last began to reach a majority of nodes.
	majorityReachedAt media.Instant
	reachesMajority   bool

	cameraPlanner, viewerPlanner planner
}

// NewView returns a View with no nodes.
func NewView(self mesh.Member) *View {
	return &View{self: self, loads: map[mesh.NodeID]Load{}, pairLoads: map[nodePair]int{}}
}

// Observation is the input of a View.
type Observation struct {
	// Nodes is the node table, sorted by ID.
	Nodes []control.NodeInfo
	// Peers is the result of mesh.Mesh.ListNodeStates, and Links that of mesh.Mesh.Links.
	Peers, Links []mesh.PeerState
	// Health is this process's own.
	Health mesh.Health
	// Loads, if not nil, is the result of mesh.Mesh.ListLoads.
	Loads map[mesh.NodeID]mesh.Load
}

// ApplyObservation replaces the nodes' states.
func (v *View) ApplyObservation(now media.Instant, observation Observation) {
	previous := v.nodesByID
	v.observedAt = now
	v.nodes, v.peers, v.nodesByID = nil, nil, make(map[mesh.NodeID]*Node, len(observation.Nodes))
	for _, info := range observation.Nodes {
		node := previous[info.ID]
		if node == nil {
			node = &Node{ChangedAt: now, LateSince: media.Never}
		}
		node.Info, node.isReachedByLink, v.nodesByID[info.ID] = info, false, node
		if info.ID == v.self.Node {
			v.subcluster = info.Subcluster
		}
	}
	own := mesh.PeerState{Member: v.self, Reachable: true, Health: observation.Health}
	for _, info := range observation.Nodes {
		node := v.nodesByID[info.ID]
		if info.Subcluster == v.subcluster {
			v.nodes = append(v.nodes, node)
		}
		if info.ID == v.self.Node {
			continue
		}
		state, _ := mesh.FindState(observation.Peers, info.ID)
		if node.applyState(now, state); info.Subcluster != v.subcluster {
			continue
		}
		if v.peers = append(v.peers, state); state.Reachable {
			own.Reaches = append(own.Reaches, info.ID)
		}
	}
	if node := v.nodesByID[v.self.Node]; node != nil {
		node.applyState(now, own)
	}
	for _, link := range observation.Links {
		for _, id := range link.Reaches {
			if node := v.nodesByID[id]; node != nil && link.Reachable {
				node.isReachedByLink = true
			}
		}
	}
	v.observeReturns(now)
	reachedMajority := v.reachesMajority
	if v.reachesMajority = 2*(len(own.Reaches)+1) > len(v.nodes); v.reachesMajority && !reachedMajority {
		v.majorityReachedAt = now
	}
	if observation.Loads != nil {
		v.ApplyLoads(observation.Loads)
	} else {
		v.markUnsteadyNodes()
	}
	v.updateSubclusters(now, observation.Nodes)
}

func (v *View) observeReturns(now media.Instant) {
	for _, node := range v.nodes {
		wasMissed := node.isMissedByAll
		if node.isMissedByAll = !node.Reachable && !v.IsReachedByPeer(node.Info.ID); wasMissed && !node.isMissedByAll {
			node.ReturnedAt = now
		}
	}
}

func (n *Node) applyState(now media.Instant, state mesh.PeerState) {
	switch absence := now.Sub(n.ChangedAt); {
	case !state.Reachable || state.Member != n.Member:
	case !n.Reachable && absence <= falseSuspicionLimit && n.hasBeenReachable:
		n.damping.recordReturn(now, absence)
		n.probation.recordTrouble(now)
	case n.Reachable && n.IsLate && !state.IsLate:
		n.damping.recordLateness(now)
	}
	switch {
	case state.Member != n.Member || state.Reachable && !state.IsLate:
		n.LateSince = media.Never
	case state.Reachable || n.Reachable && state.WentSilent:
		n.LateSince = min(n.LateSince, now)
	}
	n.hasBeenReachable = state.Reachable || n.hasBeenReachable && state.Member == n.Member
	n.probation.observeHealth(now, n.Health, state.Health)
	if state.Reachable != n.Reachable || state.Member.Process != n.Member.Process {
		n.ChangedAt = now
	}
	if n.PeerState = state; n.isUnfit {
		n.fitSince = now
	}
	n.isUnfit = n.Penalty() > 0
}

// Node returns nil if id is not in the node table.
func (v *View) Node(id mesh.NodeID) *Node { return v.nodesByID[id] }

// CountNodes returns the number of nodes in the node table.
func (v *View) CountNodes() int { return len(v.nodesByID) }

// MajorityReachedAt returns when this process last began to reach a majority of its subcluster.
func (v *View) MajorityReachedAt() media.Instant { return v.majorityReachedAt }

// ReachesMajority reports whether this process reaches a majority of its subcluster.
func (v *View) ReachesMajority() bool { return v.reachesMajority }

// IsAlive reports whether the process member is reachable.
func (v *View) IsAlive(member mesh.Member) bool {
	node := v.Node(member.Node)
	return node != nil && node.Reachable && node.Member == member
}

// IsReachedByPeer reports whether this process or any node that it reaches can reach id. For a node of this
// subcluster, only this subcluster's nodes count.
func (v *View) IsReachedByPeer(id mesh.NodeID) bool {
	if node := v.Node(id); node != nil && node.Info.Subcluster != v.subcluster {
		return node.Reachable || node.isReachedByLink
	}
	return slices.ContainsFunc(v.nodes, func(node *Node) bool { return node.Reachable && slices.Contains(node.Reaches, id) })
}

// IsHeardByPeer is mesh.IsHeardByPeer among the nodes of this subcluster.
func (v *View) IsHeardByPeer(id mesh.NodeID) bool { return mesh.IsHeardByPeer(v.peers, id) }

// IsComplete reports whether every node of the subcluster reaches every other.
func (v *View) IsComplete() bool {
	return !slices.ContainsFunc(v.nodes, func(node *Node) bool { return !node.Reachable || len(node.Reaches) < len(v.nodes)-1 })
}

// GetLastArrivalTime returns when the latest of the subcluster's reachable nodes became so.
func (v *View) GetLastArrivalTime() (arrivedAt media.Instant) {
	for _, node := range v.nodes {
		if node.Reachable {
			arrivedAt = max(arrivedAt, node.ChangedAt)
		}
	}
	return arrivedAt
}

// IsResponsible reports whether this process acts first for a camera that has no live member. The
// cameras are divided among the reachable nodes of the subcluster, so that their commits do not conflict.
func (v *View) IsResponsible(camera media.CameraID) bool {
	count, ownIndex := 0, -1
	for _, node := range v.nodes {
		if node.isCandidate() {
			if node.Info.ID == v.self.Node {
				ownIndex = count
			}
			count++
		}
	}
	return count > 0 && int(camera%media.CameraID(count)) == ownIndex
}

// SuspicionDelay returns the extra time to wait before the node's cameras are taken over.
func (n *Node) SuspicionDelay() time.Duration { return n.damping.getDelay(n.ChangedAt) }

// StableAt returns the time from which the node may take cameras from a working pair.
func (n *Node) StableAt() media.Instant { return n.ChangedAt.Add(StableDuration) }

func (n *Node) isCandidate() bool { return n.Reachable && !n.Info.VoterOnly }

// CanPairWith reports whether n and other are two nodes that take cameras and reach each other.
func (n *Node) CanPairWith(other *Node) bool {
	return n.isCandidate() && other.isCandidate() &&
		slices.Contains(n.Reaches, other.Info.ID) && slices.Contains(other.Reaches, n.Info.ID)
}

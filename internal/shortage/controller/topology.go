package controller

import (
	"cmp"
	"slices"
	"time"
)

// SubclusterID is a control.SubclusterID.
type SubclusterID uint16

// Congestion is a mesh.Congestion.
type Congestion struct {
	Delay      time.Duration
	HasBacklog bool
}

// Topology is what a Controller needs to know of the other nodes. The zero value is one subcluster with no sites.
type Topology struct {
	// Sites holds the site of each node that is in one. The Controller keeps the map.
	Sites map[NodeID]string
	// Congestion has the queues to the nodes of this subcluster. The Controller keeps the map.
	Congestion map[NodeID]Congestion
	// PortDelay is the standing delay that the round trips to all of them share.
	PortDelay time.Duration
	// HasViewerQueue says that the viewers cause a queue at this node's port, and yield first.
	HasViewerQueue bool
	// IsDelegate is set on the one node that sends its subcluster's totals to the other subclusters.
	IsDelegate bool
}

// SetTopology applies to the following updates.
func (c *Controller) SetTopology(topology Topology) {
	c.sites, c.congestion, c.portDelay, c.isDelegate = topology.Sites, topology.Congestion, topology.PortDelay, topology.IsDelegate
	c.hasViewerQueue = topology.HasViewerQueue
}

// collectLinkDelays takes the round trips to other sites as the paths of their links. A congested link stalls its feeds, which
// then give no samples. The least delay within this site is due to this node's own port or CPU.
func (c *Controller) collectLinkDelays() {
	// Each node completes several round trips with a peer in one Interval.
	const samplesPerPeer = 2
	var ownSiteDelays []time.Duration
	for node, peer := range c.congestion {
		if c.sites[node] == c.sites[c.self] {
			ownSiteDelays = append(ownSiteDelays, peer.Delay)
		}
	}
	for node, peer := range c.congestion {
		if link, exists := c.findSiteLink(node); exists && len(ownSiteDelays) > 0 {
			own := &c.getScope(link).own
			own.HasBacklog = own.HasBacklog || peer.HasBacklog
			for range samplesPerPeer {
				own.UplinkDelays.addDelay(peer.Delay - slices.Min(ownSiteDelays))
			}
		}
	}
}

// viewpoint relates scopes to the cameras that one node owns.
type viewpoint struct {
	self  NodeID
	sites map[NodeID]string
}

// findSite returns the scope of the site of node, if it is in one.
func (v viewpoint) findSite(node NodeID) (Scope, bool) {
	site := v.sites[node]
	return Scope{Kind: KindSite, Sites: [2]string{site}}, site != ""
}

// findSiteLink returns the scope of the link between this node's site and that of node, if they differ.
func (v viewpoint) findSiteLink(node NodeID) (Scope, bool) {
	own, other := v.sites[v.self], v.sites[node]
	return Scope{Kind: KindSiteLink, Sites: [2]string{min(own, other), max(own, other)}}, own != "" && other != "" && own != other
}

func (v viewpoint) isReachedOver(link Scope, node NodeID) bool {
	scope, exists := v.findSiteLink(node)
	return exists && scope.Sites == link.Sites
}

// carries reports whether the bytes of one of camera's paths load scope.
func (v viewpoint) carries(scope Scope, camera *Camera, path *Path) bool {
	switch scope.Kind {
	case KindSite:
		return v.sites[path.Edge] == scope.Sites[0]
	case KindSiteLink:
		return v.isReachedOver(scope, camera.Replica) || v.isReachedOver(scope, camera.Standby) || v.isReachedOver(scope, path.Edge)
	case KindNode:
		return scope.Node == v.self || scope.Node == camera.Replica || scope.Node == camera.Standby || scope.Node == path.Edge
	case KindDisk:
		return scope.Node == v.self || scope.Node == camera.Replica
	case KindCarrier:
		return scope.Addresses.Contains(path.Source.Unmap())
	default:
		return true
	}
}

func (v viewpoint) includes(scope Scope, camera *Camera) bool {
	if len(camera.Paths) == 0 {
		return v.carries(scope, camera, &Path{})
	}
	for index := range camera.Paths {
		if v.carries(scope, camera, &camera.Paths[index]) {
			return true
		}
	}
	return false
}

func compareScopes(a, b Scope) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Node, b.Node), a.Addresses.Compare(b.Addresses),
		cmp.Compare(a.Sites[0], b.Sites[0]), cmp.Compare(a.Sites[1], b.Sites[1]))
}

package ingest

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// routeCacheSize gives 16,384 consecutive camera IDs an entry each.
const routeCacheSize = 4096

// routeEntry is the routing decision for one camera. The cache is direct-mapped and compact, because
// reading a camera's record costs several cache misses per datagram.
type routeEntry struct {
	id      media.CameraID
	handler mesh.NodeID
	isValid bool
	// camera is nil if this node has no state for the camera.
	camera *camera
}

func (s *shard) locateRouteEntry(id media.CameraID) *routeEntry {
	return &s.routeCache[id/shardCount%routeCacheSize]
}

func (s *shard) getRouteEntry(id media.CameraID) *routeEntry {
	entry := s.locateRouteEntry(id)
	if !entry.isValid || entry.id != id {
		record, _ := s.ownership.Lookup(id)
		*entry = routeEntry{id, s.peers.chooseHandler(record), true, s.cameras[id]}
	}
	return entry
}

// refreshPeers empties the route cache if the mesh has published another snapshot.
func (s *shard) refreshPeers() {
	peers := s.config.Mesh.Peers()
	s.isPartitioned = detectPartition(s.isPartitioned, peers, s.config.Mesh.IsLate)
	if len(peers) != len(s.peers.peers) || len(peers) > 0 && &peers[0] != &s.peers.peers[0] {
		clear(s.routeCache[:])
	}
	s.peers = peerView{s.config.Mesh.Self(), peers}
}

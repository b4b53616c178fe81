package shard

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// cutLinkDelay exceeds the time in which all nodes notice one failure. A peer that still hears the node after it is right.
const cutLinkDelay = 500 * time.Millisecond

// absence is a period in which this node does not reach another.
type absence struct {
	startedAt media.Instant
	// isLinkCut is the result of isBehindCutLink in the poll at checkedAt.
	isLinkCut bool
	checkedAt media.Instant
}

func (s *Shard) observeAbsence(node *mesh.PeerState) {
	switch id := node.Member.Node; {
	case node.Reachable && len(s.absences) > 0:
		delete(s.absences, id)
	case !node.Reachable && s.absences[id] == nil:
		s.absences[id] = &absence{startedAt: s.now}
	}
}

// isBehindCutLink reports whether other nodes hear a node that this one does not reach. Its cameras are then not taken over.
func (s *Shard) isBehindCutLink(node mesh.NodeID) bool {
	a := s.absences[node]
	if a == nil || s.now.Sub(a.startedAt) < cutLinkDelay {
		return false
	}
	if a.checkedAt != s.now {
		a.isLinkCut, a.checkedAt = mesh.IsHeardByPeer(s.nodes, node), s.now
	}
	return a.isLinkCut
}

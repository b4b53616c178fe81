package api

import (
	"slices"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/mesh"
)

var errIsolated = apierror.Errorf(apierror.Unavailable, "the node reaches no other node")

func (s *Server) isIsolated() bool {
	return len(s.Nodes.List()) > 1 && !s.reachesAnyNode()
}

func (s *Server) reachesAnyNode() bool {
	return slices.ContainsFunc(s.Mesh.Links(), func(peer mesh.PeerState) bool { return peer.Reachable })
}

// lacksQuorum reports whether a majority may be running without this node, on the control port or on the mesh port,
// which carries the events. The node cannot tell that from the failure of the others, so it serves and marks its answers.
func (s *Server) lacksQuorum() bool {
	return !s.HasQuorum() || s.lacksMostVoters()
}

func (s *Server) lacksMostVoters() bool {
	return mesh.LacksMostVoters(s.Mesh.Self().Node, s.Nodes.List(), s.Mesh.Links())
}

package api

import (
	"errors"
	"slices"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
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

// describeError is classifyError for a request that may have changed the control state. Voters that are only slow have a quorum.
func (s *Server) describeError(err error) *apierror.Error {
	if errors.Is(err, control.ErrUnavailable) && classifyError(err) == errNoQuorum && !s.lacksQuorum() {
		return errTimedOut
	}
	return classifyError(err)
}

func (s *Server) lacksMostVoters() bool {
	return mesh.LacksMostVoters(s.Mesh.Self().Node, s.Nodes.List(), s.Mesh.Links())
}

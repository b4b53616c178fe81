package repair

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Absence describes the storage nodes of this subcluster that have not answered a query.
type Absence struct {
	// Nodes leaves out those whose footage has been evacuated, and those that have never had any.
	Nodes       []control.NodeInfo
	answerCount int
	// IsTransient is set if one that has not answered is not down.
	IsTransient bool
	// IsOneDomain is set if nodes has several, all in one domain, and the ownership records are current.
	IsOneDomain bool
}

// FindAbsence describes the nodes of asked that are not in responses.
func FindAbsence[Response any](s *Service, view *View, asked []control.NodeInfo, responses map[mesh.NodeID]Response) Absence {
	a := Absence{answerCount: len(responses)}
	for _, node := range asked {
		if _, hasAnswered := responses[node.ID]; hasAnswered || s.HasNeverRecorded(node) {
			continue
		}
		if a.IsTransient = a.IsTransient || !s.peers.IsDown(node.ID); !view.isEvacuated(node.ID) {
			a.Nodes = append(a.Nodes, node)
		}
	}
	a.IsOneDomain = s.isOneDomain(a.Nodes)
	return a
}

// HasNeverRecorded reports whether node has had no camera and no copy since it joined. An outdated or restored row proves nothing.
func (s *Service) HasNeverRecorded(node control.NodeInfo) bool {
	return node.Movable && !node.PredatesRestore && !s.retention.HasUnconfirmedRestore() && s.peers.HasQuorum()
}

// IsOneDomain reports whether absent has several nodes, all in one domain. Without a quorum it is false, since that
// domain may have the quorum, and pairs within itself that no record here shows.
func (s *Service) isOneDomain(absent []control.NodeInfo) bool {
	return len(absent) > 1 && len(control.ListDomains(absent)) == 1 && s.peers.HasQuorum()
}

// IsTolerable reports whether the nodes that answered hold a copy of every acknowledged frame whose copies were spread. Each such
// frame was stored on two nodes in two domains, so one node or domain may be absent, unless another node may have lost its disk since.
func (a Absence) IsTolerable(areAllCaughtUp bool) bool {
	return a.answerCount > 0 && (len(a.Nodes) == 0 || areAllCaughtUp && (len(a.Nodes) == 1 || a.IsOneDomain))
}

// IsMajority reports whether at least as many nodes are absent as have answered.
func (a Absence) IsMajority() bool { return len(a.Nodes) >= a.answerCount }

// HasPairWithin reports whether both members of an epoch of camera that may still run are among absent. Such a pair may have
// acknowledged frames that no inventory has shown. It stays in the record until one of its members has sealed it.
func (s *Service) HasPairWithin(camera media.CameraID, absent []control.NodeInfo) bool {
	registration, _ := s.config.FindCamera(camera)
	if len(absent) < 2 || registration.Record == nil {
		return false
	}
	isAbsent := func(member mesh.Member) bool {
		return slices.ContainsFunc(absent, func(node control.NodeInfo) bool { return node.ID == member.Node })
	}
	// Any two members can acknowledge a frame.
	isWithin := func(configuration record.Configuration) bool {
		return configuration.CountMembers()-len(slices.DeleteFunc(configuration.ListMembers(), isAbsent)) >= 2
	}
	current := registration.Record
	return slices.ContainsFunc(current.ListRunningConfigurations(), isWithin) || slices.ContainsFunc(current.Unsealed, isWithin)
}

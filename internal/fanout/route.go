package fanout

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// A node with viewers learns of a new epoch from the camera's members, ahead of its watch. It subscribes to the owner and
// follows the replica, and whichever survives names the next owner.
const (
	// followTicks is the number of Hub ticks between the renewals of a follower.
	followTicks   = 4
	followTimeout = 3 * followTicks * maintenanceInterval
)

// route names the nodes of one epoch. They are zero while the camera is unassigned.
type route struct {
	epoch          media.Epoch
	owner, replica mesh.NodeID
}

// follower is a node that asked to be told of the camera's next epoch.
type follower struct {
	node      mesh.NodeID
	expiresAt media.Instant
}

// SetRoute records the nodes that serve camera in epoch, which are zero for none. An epoch below the known one is ignored.
func (h *Hub) SetRoute(camera media.CameraID, epoch media.Epoch, owner, replica mesh.NodeID) {
	next := route{epoch, owner, replica}
	if owner == h.self {
		h.getOrCreateStream(camera)
	}
	h.mutex.Lock()
	if epoch >= h.routes[camera].epoch && epoch > 0 {
		h.routes[camera] = next
	}
	s := h.streams.Get(camera)
	h.mutex.Unlock()
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.setRoute(h.config.Now(), next)
	}
}

func (s *stream) setRoute(now media.Instant, next route) {
	if next.epoch == s.epoch && s.replica == 0 {
		s.replica = next.replica
	}
	if next.epoch <= s.epoch {
		return
	}
	s.route, s.upstream = next, nil
	s.lingerUntil = now.Add(lingerDuration)
	for _, f := range s.followers {
		s.sendRoute(f.node)
	}
	s.followers = nil
	s.downstreams = slices.DeleteFunc(s.downstreams, func(d downstream) bool {
		if d.epoch < next.epoch {
			s.sendRoute(d.node)
		}
		return d.epoch < next.epoch
	})
	s.updateDemand(now)
	if len(s.cursors) > 0 {
		s.subscribeUpstream(now)
		s.wakeCursors()
	}
	s.serveDownstreams()
}

func (s *stream) sendRoute(to mesh.NodeID) {
	answer := record{recordType: recordRoute, camera: s.camera, epoch: s.epoch, owner: s.owner, replica: s.replica}
	s.hub.config.Mesh.Send(to, mesh.KindFanout, answer.appendHeader(nil))
}

// handleRoute leaves a route that names this node as the owner to SetRoute, which follows the history of a promoted replica.
func (s *stream) handleRoute(now media.Instant, received *record) {
	if received.owner != s.hub.self {
		s.setRoute(now, route{received.epoch, received.owner, received.replica})
	}
}

func (s *stream) hasReplicaToFollow() bool { return s.replica != 0 && s.replica != s.hub.self }

// reportWaitingViewer covers the viewers who came after the owner failed. It has told its replica only of the earlier ones.
func (s *stream) reportWaitingViewer() {
	if onWaiting := s.hub.config.OnViewerWaiting; onWaiting != nil && s.replica == s.hub.self {
		if owner, _ := mesh.FindState(s.hub.config.Mesh.Links(), s.owner); !owner.Reachable {
			onWaiting(s.camera)
		}
	}
}

func (s *stream) appendFollow(buffer []byte) []byte {
	request := record{recordType: recordFollow, camera: s.camera, epoch: s.epoch}
	return request.appendHeader(buffer)
}

func (s *stream) handleFollow(now media.Instant, from mesh.NodeID, request *record) {
	s.reportWaitingViewer()
	renewed := follower{from, now.Add(followTimeout)}
	switch index := slices.IndexFunc(s.followers, func(f follower) bool { return f.node == from }); {
	case request.epoch < s.epoch:
		s.sendRoute(from)
	case index < 0:
		s.followers = append(s.followers, renewed)
	default:
		s.followers[index] = renewed
	}
}

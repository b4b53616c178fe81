package fanout

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// route names the members of one epoch. They are zero while the camera is unassigned, and standby is zero if there is none.
// A node with viewers learns of a new epoch from its source, because a takeover by promise changes no record.
type route struct {
	epoch                   media.Epoch
	owner, replica, standby mesh.NodeID
}

func (r *route) listMembers() [3]mesh.NodeID { return [...]mesh.NodeID{r.owner, r.replica, r.standby} }

func (r *route) hasMember(node mesh.NodeID) bool {
	return node != 0 && (node == r.owner || node == r.replica || node == r.standby)
}

// SetMembers records the nodes that serve camera in epoch, which are zero for none. An epoch below the known one is ignored.
func (h *Hub) SetMembers(camera media.CameraID, epoch media.Epoch, owner, replica, standby mesh.NodeID) {
	next := route{epoch, owner, replica, standby}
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

// setRoute keeps the subscriptions between nodes whose source is still the right one.
func (s *stream) setRoute(now media.Instant, next route) {
	if next.epoch == s.epoch && s.replica == 0 {
		s.replica, s.standby = next.replica, next.standby
	}
	if next.epoch <= s.epoch {
		return
	}
	s.route, s.lingerUntil = next, now.Add(lingerDuration)
	s.downstreams = slices.DeleteFunc(s.downstreams, func(d downstream) bool {
		if d.epoch < next.epoch {
			s.sendRoute(d.node)
		}
		return d.epoch <= next.epoch && !s.isMember()
	})
	if s.isOwned() {
		s.releaseHeldFrames()
	} else if !s.isMember() {
		clear(s.accepted.replicatedUntil[:])
	}
	s.updateDemand(now)
	if !s.updateSource(now) && s.upstream != nil {
		s.sendSubscribe(now)
	}
	s.wakeCursors()
	s.serveDownstreams()
}

func (s *stream) sendRoute(to mesh.NodeID) {
	answer := record{recordType: recordRoute, camera: s.camera, route: s.route}
	s.hub.config.Mesh.Send(to, mesh.KindFanout, answer.appendHeader(nil))
}

// handleRoute leaves a route that names this node as the owner to SetMembers, which follows the history of a promoted member.
func (s *stream) handleRoute(now media.Instant, received *record) {
	if received.owner != s.hub.self {
		s.setRoute(now, received.route)
	}
}

// reportWaitingViewer covers the viewers who came after the owner failed. It has told its members only of the earlier ones.
func (s *stream) reportWaitingViewer() {
	if onWaiting := s.hub.config.OnViewerWaiting; onWaiting != nil && s.isMember() && !s.isOwned() {
		if owner, _ := mesh.FindState(s.hub.config.Mesh.Links(), s.owner); !owner.Reachable {
			onWaiting(s.camera)
		}
	}
}

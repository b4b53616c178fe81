package live

import (
	"slices"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// standbyCapacityPercent is the share of MaxConnections above which a node gives up its standby connections.
const standbyCapacityPercent = 75

// Mesh is the part of *mesh.Mesh that a Handler uses.
type Mesh interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	ListNodeStates() []mesh.PeerState
	OpenLink(mesh.NodeID)
}

// standbyCandidates is what this node tells its viewers about their second connection. It is immutable.
type standbyCandidates struct {
	listedAt  media.Instant
	addresses []string
}

// listStandbyAddresses returns the base URLs of the working nodes that suit this node's viewers best: those in another failure
// domain, then those that do not stall, and then those of this subcluster, which exchange heartbeats with this node anyway. A node that has lost most
// of its subcluster names the nodes that it has lost: if they work, they call its viewers over, even with no quorum anywhere.
func (h *Handler) listStandbyAddresses(now media.Instant) []string {
	if listed := h.standbyCandidates.Load(); listed != nil && now.Sub(listed.listedAt) < refreshInterval {
		return listed.addresses
	}
	nodes, states := h.config.ListNodes(), h.config.Mesh.ListNodeStates()
	self := findNode(nodes, h.config.Mesh.Self().Node)
	isInMinority := h.isInMinority()
	var byRank [8][]string
	for _, node := range nodes {
		state, _ := mesh.FindState(states, node.ID)
		if !isServingViewers(node) || node.ID == self.ID || state.Reachable == isInMinority || state.Health.Degraded || state.Health.Stopping {
			continue
		}
		rank := 0
		if node.GetDomain() == self.GetDomain() {
			rank += 4
		}
		if state.Health.Stalling {
			rank += 2
		}
		if node.Subcluster != self.Subcluster {
			rank++
		}
		if !slices.Contains(byRank[rank], node.APIURL) {
			byRank[rank] = append(byRank[rank], node.APIURL)
		}
	}
	listed := &standbyCandidates{listedAt: now}
	if rank := slices.IndexFunc(byRank[:], func(addresses []string) bool { return addresses != nil }); rank >= 0 {
		listed.addresses = byRank[rank]
	}
	h.standbyCandidates.Store(listed)
	return listed.addresses
}

func isServingViewers(node control.NodeInfo) bool { return node.IsServing() && !node.PredatesRestore }

// findNode returns the zero value if nodes lacks id.
func findNode(nodes []control.NodeInfo, id mesh.NodeID) control.NodeInfo {
	if index := slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.ID == id }); index >= 0 {
		return nodes[index]
	}
	return control.NodeInfo{}
}

// canStandBy reports whether this node keeps an idle connection for a viewer of primary. Behind one load balancer
// the viewer cannot choose, so a node in the primary's domain refuses while another domain works.
func (h *Handler) canStandBy(primary mesh.NodeID) bool {
	nodes, states := h.config.ListNodes(), h.config.Mesh.ListNodeStates()
	self := findNode(nodes, h.config.Mesh.Self().Node)
	isInOtherDomain := func(node control.NodeInfo) bool {
		state, _ := mesh.FindState(states, node.ID)
		return isServingViewers(node) && state.Reachable && node.GetDomain() != self.GetDomain()
	}
	return primary != self.ID && isServingViewers(self) && h.config.Hub.CheckHealth() == nil && !h.isInMinority() &&
		100*h.connectionCount.Load() <= standbyCapacityPercent*int64(h.config.MaxConnections) &&
		(findNode(nodes, primary).GetDomain() != self.GetDomain() || !slices.ContainsFunc(nodes, isInOtherDomain))
}

// missesNode reports whether node's heartbeats are late while this node hears most of its subcluster. Otherwise this node may
// be the one that is slow or cut off.
func (h *Handler) missesNode(node mesh.NodeID) bool {
	if state, exists := mesh.FindState(h.config.Mesh.ListNodeStates(), node); !exists || state.Reachable && !state.IsLate {
		return false
	}
	return h.measureMajority(func(peer *mesh.PeerState) bool { return peer.Reachable && !peer.IsLate }) > 0
}

func (h *Handler) isInMinority() bool {
	return h.measureMajority(func(peer *mesh.PeerState) bool { return peer.Reachable }) < 0
}

// measureMajority returns by how many this node and the peers that satisfy isCounted outnumber the rest of the subcluster.
func (h *Handler) measureMajority(isCounted func(*mesh.PeerState) bool) int {
	peers, count := h.config.Mesh.Peers(), 1
	for index := range peers {
		if isCounted(&peers[index]) {
			count++
		}
	}
	return 2*count - len(peers) - 1
}

// standbyState is that of a connection which a viewer keeps for the failure of its primary node.
type standbyState struct {
	// primary is zero unless the connection stands by.
	primary mesh.NodeID
	// lateNoticeAt is when the viewer was last told that primary is late.
	lateNoticeAt media.Instant
}

// setStandby starts or confirms standing by for primary, or ends it if that is zero.
func (s *session) setStandby(primary mesh.NodeID) {
	if s.standby.primary != 0 {
		s.handler.standbyConnections.Dec()
		s.handler.primaries.removeSession(s.standby.primary, s)
		s.timerTask.Schedule()
	}
	s.standby = standbyState{primary: primary}
	if primary != 0 {
		s.handler.standbyConnections.Inc()
		s.handler.primaries.addSession(primary, s)
		s.writeStandbyAnswer()
	}
}

func (s *session) writeStandbyAnswer() {
	h := s.handler
	if h.canStandBy(s.standby.primary) {
		h.config.Mesh.OpenLink(s.standby.primary)
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeStandby})
	} else {
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeRedirect})
	}
}

// pollStandby replaces writeNotices on a connection that stands by.
func (s *session) pollStandby(now media.Instant) {
	if s.handler.missesNode(s.standby.primary) && now.Sub(s.standby.lateNoticeAt) >= protocol.HeartbeatInterval &&
		s.handler.config.Hub.CheckHealth() == nil {
		s.standby.lateNoticeAt = now
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticePrimaryLate})
		s.replyTask.Schedule()
	}
	if now.Sub(s.writer.lastWriteAt) >= protocol.StandbyInterval {
		s.writeStandbyAnswer()
		s.writer.writeHeartbeat(now)
		s.replyTask.Schedule()
	}
}

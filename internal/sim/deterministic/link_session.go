package deterministic

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// linkIdleTimeout is shorter than a node's, so that links close and open again within a run.
	linkIdleTimeout = 2 * time.Second
	// connectingTimeout is how long a link that was opened on demand may take for its first round trip.
	connectingTimeout = time.Second
	// connectRoundTrips are those of TCP, TLS and Noise.
	connectRoundTrips = 3
)

// linkSession is one process's end of its link to another node. A link is permanent inside a subcluster and to each voter, and
// otherwise open while either end needs it.
type linkSession struct {
	peer                *node
	detector            mesh.Detector
	state               mesh.PeerState
	isPermanent, isOpen bool
	// Messages wait until connectedAt. connectingUntil is zero once the link has a verdict.
	connectedAt, connectingUntil media.Instant
	// neededUntil follows this end's use of the link, and openUntil that of both ends.
	neededUntil, openUntil media.Instant
	// report holds the links of a peer that is a voter of a divided cluster.
	report []mesh.PeerState
}

// OpenLink models mesh.Mesh.OpenLink.
func (p *process) OpenLink(node mesh.NodeID) {
	if node == p.self.Node || p.findSession(node).isPermanent {
		return
	}
	session, now := p.findSession(node), p.sim.now
	session.neededUntil = now.Add(linkIdleTimeout)
	if session.keepOpen(now, now.Add(connectRoundTrips*(2*p.sim.getSiteDelay(p.node, session.peer)+time.Millisecond))) {
		p.sim.summary.OpenedLinks++
	}
}

// keepOpen reports whether the link was closed. If so, it is connected from connectedAt on.
func (s *linkSession) keepOpen(now, connectedAt media.Instant) (wasClosed bool) {
	s.openUntil = now.Add(2 * linkIdleTimeout)
	if wasClosed = !s.isOpen; wasClosed {
		s.isOpen, s.connectedAt, s.connectingUntil = true, connectedAt, now.Add(connectingTimeout)
	}
	return wasClosed
}

// acceptInbound reports whether the link is open for a heartbeat that says whether the peer needs it.
func (s *linkSession) acceptInbound(now media.Instant, isNeededByPeer bool) bool {
	if isNeededByPeer {
		s.keepOpen(now, now)
	}
	return s.isOpen
}

// closeIfIdle reports whether the link stays open. A closed link forgets all that it has learned.
func (s *linkSession) closeIfIdle(now media.Instant) (isOpen bool) {
	if s.isOpen && !s.isPermanent && now >= s.openUntil {
		*s = linkSession{peer: s.peer, detector: mesh.NewDetector(s.peer.info.ID)}
	}
	return s.isOpen
}

func (s *linkSession) updateState(now media.Instant, isRefused bool) {
	previous := s.state
	if s.state = s.detector.GetState(!isRefused); s.state.Reachable || isRefused {
		s.connectingUntil = 0
	}
	s.state.WentSilent = !s.state.Reachable && (previous.WentSilent || previous.Reachable && !isRefused)
	s.state.IsConnecting = now < s.connectingUntil
}

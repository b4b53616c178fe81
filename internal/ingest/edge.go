package ingest

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

// route is the way back to the sender of a datagram. The zero value means none.
type route struct {
	edge     mesh.NodeID
	endpoint udpsocket.Endpoint
}

// datagram is one datagram from a camera, read from this node's socket or relayed by another edge.
type datagram struct {
	data      []byte
	header    wire.Header
	route     route
	arrivedAt media.Instant
}

// peerView is the failure detector's state during one poll.
type peerView struct {
	self  mesh.Member
	peers []mesh.PeerState
}

func (v *peerView) isLive(member mesh.Member) bool {
	for index := range v.peers {
		if v.peers[index].Member == member {
			return v.peers[index].Reachable
		}
	}
	return member == v.self
}

// chooseHandler returns the node that answers a camera with the given record, which may be nil. It
// returns zero if this node should stay silent, so that the agent moves the path to another edge.
func (v *peerView) chooseHandler(record *ownership.Record) mesh.NodeID {
	switch {
	case mesh.IsIsolated(v.peers):
		return 0
	case !hasOwner(record):
		return v.self.Node
	case v.isLive(record.Owner):
		return record.Owner.Node
	case v.isLive(record.Replica):
		// The replica is about to take over. Its handshake overlaps the compare-and-swap.
		return record.Replica.Node
	default:
		return 0
	}
}

func hasOwner(record *ownership.Record) bool {
	return record != nil && !record.Revoked && record.Owner != mesh.Member{}
}

// handleDatagram answers, relays or drops d. idleDelay is the part of its age that no shedding would remove.
func (s *shard) handleDatagram(d *datagram, idleDelay time.Duration) {
	s.datagramCount, s.queueDelay = s.datagramCount+1, s.queueDelay+max(s.now.Sub(d.arrivedAt)-idleDelay, 0)
	s.oldestArrival = min(s.oldestArrival, d.arrivedAt)
	var err error
	if d.header, err = wire.ParseHeader(d.data); err != nil || s.getShard(d.header.Camera) != s {
		s.metrics.countDrops(dropMalformed, 1)
		return
	}
	entry := s.getRouteEntry(d.header.Camera)
	switch handler, self := entry.handler, s.peers.self.Node; {
	case handler == 0 || s.isPartitioned || handler != self && d.route.edge != self:
		s.metrics.countDrops(dropNoOwner, 1)
	case handler != self:
		s.relayDatagram(handler, mesh.KindUplink, d)
	case d.header.Type == wire.TypeData:
		if entry.camera == nil || !entry.camera.receiveData(d) {
			s.refuseUnknownSession(d)
		}
	case d.header.Type == wire.TypeHello:
		s.handleHello(d)
	default:
		s.metrics.countDrops(dropMalformed, 1)
	}
}

func (s *shard) refuseUnknownSession(d *datagram) {
	record, _ := s.ownership.Lookup(d.header.Camera)
	s.metrics.countDrops(dropUnknownSession, 1)
	s.sendReset(d, wire.ResetUnknownSession, s.getToken(record))
}

func (s *shard) sendReset(answered *datagram, reason wire.ResetReason, token wire.Token) {
	s.sendReply(&answered.route, wire.AppendReset(s.datagram[:0], answered.header, reason, token))
}

// sendReply sends data to a camera through the edge that received its path.
func (s *shard) sendReply(to *route, data []byte) {
	if to.edge == s.peers.self.Node {
		s.socket.Send(&to.endpoint, data)
	} else {
		s.relayDatagram(to.edge, mesh.KindDownlink, &datagram{data: data, route: *to})
	}
}

package shard

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxSocketDelay limits the age of what a poll leaves in the socket, the one queue that watched cameras share with the
// others. Beyond it, the video of unwatched cameras is dropped and not relayed. Probes and other small packets pass.
const maxSocketDelay = 8 * PollInterval

// route is the way back to the sender of a datagram. The zero value means none.
type route struct {
	edge     mesh.NodeID
	endpoint udpsocket.Endpoint
}

// datagram is one datagram of a camera, read from this node's socket or relayed by another node.
type datagram struct {
	data      []byte
	header    wire.Header
	route     route
	arrivedAt media.Instant
	// epoch is the one by which the last node chose this one.
	epoch media.Epoch
}

// ReceiveDatagram takes a datagram from this node's socket. The next Poll handles or relays a copy.
func (s *Shard) ReceiveDatagram(received *udpsocket.Datagram) {
	s.statistics.ReceivedDatagrams++
	header, err := wire.ParseHeader(received.Data)
	if err != nil || s.group.SelectShard(header.Camera) != s {
		s.group.CountDrops(DropMalformed, 1)
		return
	}
	d := datagram{data: received.Data, header: header, route: route{s.self.Node, received.From}, arrivedAt: received.ArrivedAt}
	e, kind := s.findEntry(header.Camera), mesh.KindUrgentUplink
	if s.checkMembers(e); e.hasOwner() {
		d.epoch = e.Epoch
	}
	if e != nil && e.isDeferred && header.Type == wire.TypeData {
		kind = mesh.KindUplink
	}
	handler, hasSocketBacklog := s.chooseHandler(e), s.observeSocketDelay(d.arrivedAt)
	isUnfitEdge := s.isPartitioned || s.isCutOffFromMembers(e) || handler != s.self.Node && s.health.Degraded
	switch {
	case header.Type == wire.TypeRouteQuery: // It tests the network, so even a node that can serve nobody answers.
		s.sendReply(&d.route, wire.AppendRouteReply(s.datagram[:0], header, handler != 0 && !isUnfitEdge))
	case header.Type == wire.TypeStandbyQuery:
		s.answerStandbyQuery(e, &d)
	case header.Type == wire.TypeOwnerQuery:
		if handler == s.self.Node && e.hasSession(header.Session) {
			s.sendReply(&d.route, wire.AppendOwnerReply(s.datagram[:0], header))
		} else {
			s.noteKeepalive(e, &d)
		}
	case isUnfitEdge && header.Type == wire.TypeData && kind == mesh.KindUrgentUplink:
		// This node's acks since the partition, or its late ones, have postponed the agent's timeout.
		s.sendReset(&d, wire.ResetPartitioned, 0)
		if s.isPartitioned && e.hasSession(header.Session) { // The other nodes may only be stalled.
			s.forwardDatagram(s.self.Node, kind, &d)
		} else {
			s.group.CountDrops(DropNoOwner, 1)
		}
	case handler == 0 || isUnfitEdge:
		s.group.CountDrops(DropNoOwner, 1)
	case kind == mesh.KindUplink && len(d.data) > wire.HelloSize && hasSocketBacklog:
		s.group.CountDrops(DropQueueFull, 1)
	default:
		s.forwardDatagram(handler, kind, &d)
		// The replica needs only probes and Hellos, so full packets are not copied.
		if kind == mesh.KindUrgentUplink && len(d.data) <= wire.HelloSize && (s.isOwnerLate(e) || handler != s.self.Node && s.isStandbyHello(e, &d)) {
			s.forwardDatagram(e.Replica.Node, kind, &d)
		}
	}
}

// observeSocketDelay reports whether datagrams have been older than maxSocketDelay for that long again. The backlog of a pause of
// the process is gone sooner.
func (s *Shard) observeSocketDelay(arrivedAt media.Instant) bool {
	if s.now.Sub(arrivedAt) <= maxSocketDelay {
		s.socketBacklogSince = 0
	} else if s.socketBacklogSince == 0 {
		s.socketBacklogSince = s.now
	}
	return s.socketBacklogSince != 0 && s.now.Sub(s.socketBacklogSince) > maxSocketDelay
}

func (s *Shard) forwardDatagram(to mesh.NodeID, kind mesh.Kind, d *datagram) {
	if to != s.self.Node {
		s.relayDatagram(to, kind, d)
	} else if !s.inbox.pushDatagram(kind, d) {
		s.group.CountDrops(DropQueueFull, 1)
	}
}

// prepareTakeover answers a datagram on the replica of a late owner. The Hello then waits here for the takeover.
func (s *Shard) prepareTakeover(e *entry, d *datagram) {
	if d.header.Type == wire.TypeData {
		s.sendReset(d, wire.ResetOwnerLate, s.computeToken(e))
	} else if token, err := wire.ParseHelloToken(d.data); err == nil && token == s.computeToken(e) {
		// A Reset for another token would interrupt a handshake with the owner.
		s.handleHello(e, d)
	}
}

func (e *entry) hasSession(id wire.SessionID) bool {
	return e != nil && e.camera != nil && e.camera.session != nil && e.camera.session.keys.ID() == id
}

// isHandler reports whether this node answers d. When a partition ends, the data that other edges have queued arrives
// before the next tick clears isPartitioned, so a session accepts it.
func (s *Shard) isHandler(e *entry, d *datagram) bool {
	if s.isPartitioned {
		return d.header.Type == wire.TypeData && e.hasSession(d.header.Session)
	}
	return s.chooseHandler(e) == s.self.Node
}

// handleDatagram answers a datagram whose edge chose this node. wasDeferred says that it waited for a batch.
func (s *Shard) handleDatagram(d *datagram, wasDeferred bool) {
	d.arrivedAt = min(d.arrivedAt, s.now)
	delay := s.now.Sub(d.arrivedAt)
	s.statistics.HandledDatagrams++
	s.statistics.QueueDelay += delay
	e := s.findEntry(d.header.Camera)
	if s.checkMembers(e); e != nil && d.epoch < e.Epoch {
		s.informEdge(e, d.route.edge)
	}
	switch {
	case s.isOwnerLate(e) && e.Replica == s.self && !s.isPartitioned && (!s.lacksQuorum || e.Reserves(e.Epoch+1)):
		s.prepareTakeover(e, d)
	case s.isStandbyHello(e, d) && d.epoch == e.Epoch:
		s.handleHello(e, d)
	case !s.isHandler(e, d):
		s.forwardToHandler(e, d, wasDeferred)
	case d.header.Type == wire.TypeHello:
		s.handleHello(e, d)
	case d.header.Type != wire.TypeData:
		s.group.CountDrops(DropMalformed, 1)
	case e == nil || e.camera == nil || !e.camera.handleData(d):
		s.group.CountDrops(DropUnknownSession, 1)
		s.answerUnknownSession(e, d)
	case e.camera.isDeferred != wasDeferred:
		e.camera.sendPriorityHint(d.route.edge)
	}
}

func (s *Shard) sendReset(answered *datagram, reason wire.ResetReason, token wire.Token) {
	s.sendReply(&answered.route, wire.AppendReset(s.datagram[:0], answered.header, reason, token))
}

// sendReply sends a copy of data to a camera through the edge that received its path.
func (s *Shard) sendReply(to *route, data []byte) {
	if e := &s.effects; to.edge == s.self.Node {
		e.replies = append(e.replies, reply{to.endpoint, e.replyData.AppendContiguous(data)})
	} else {
		s.relayDatagram(to.edge, mesh.KindDownlink, &datagram{data: data, route: *to})
	}
}

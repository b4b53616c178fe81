package deterministic

import (
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const (
	// connectedTimeout is the silence after which another spool may replace a camera's session.
	connectedTimeout = 3 * time.Second
	// helloTimeout is how long a Hello waits for a running epoch. It stands in for ingest's tokens.
	helloTimeout  = time.Second
	maxHandshakes = 4
)

// route is the way back to an agent.
type route struct {
	edge  mesh.NodeID
	agent *agent
	port  bond.PortIndex
}

// ingest models the edge and the session table of package ingest. It leaves every decision about
// epochs and keys to the coordinator, so that the checks test those decisions alone.
type ingest struct {
	process   *process
	responder *wire.Responder
	budget    *bond.Budget
	// sessions holds each camera's confirmed session and its unconfirmed handshakes.
	sessions map[media.CameraID][]*session
	// unanswered holds the handshakes that wait for a running epoch.
	unanswered []*session
}

func newIngest(p *process) *ingest {
	return &ingest{
		process: p, responder: wire.NewResponder(p.sim.clusterKey, p.sim.keyRandom),
		budget: bond.NewBudget(unlimitedBytes), sessions: map[media.CameraID][]*session{},
	}
}

// handleDatagram relays a datagram to the owner that this process knows of, or handles it.
func (i *ingest) handleDatagram(from route, data []byte) {
	p := i.process
	header, err := wire.ParseHeader(data)
	known := p.records[header.Camera]
	if !p.sim.requireSuccess(err) || known == nil || len(p.reaches) == 0 {
		return
	}
	handler := p.self
	if known.IsAssigned() {
		if handler = known.Owner; !p.isAlive(handler) {
			handler = known.Replica
		}
	}
	switch {
	case handler == p.self && header.Type == wire.TypeHello:
		i.handleHello(from, header, data)
	case handler == p.self:
		i.handleData(from, header, data)
	case from.edge == p.self.Node && p.isAlive(handler):
		p.sendInput(handler.Node, mesh.KindUplink, len(data), func(owner *process) { owner.ingest.handleDatagram(from, data) })
	}
}

func (i *ingest) sendReply(to route, path wire.PathID, data []byte) {
	switch {
	case to.agent == nil:
	case to.edge == i.process.self.Node:
		to.agent.receiveDatagram(path, to.port, data)
	default:
		i.process.sendInput(to.edge, mesh.KindDownlink, len(data), func(*process) { to.agent.receiveDatagram(path, to.port, data) })
	}
}

func (i *ingest) handleData(from route, header wire.Header, data []byte) {
	for _, s := range i.sessions[header.Camera] {
		if s.keys == nil {
			continue
		}
		packet, err := s.keys.Open(make([]byte, len(data)), data)
		if errors.Is(err, wire.ErrReplayed) {
			return
		}
		if err == nil {
			if !s.isConfirmed {
				i.closeSessions(header.Camera, func(other *session) bool { return other != s })
				i.process.hub.SetConnected(header.Camera, true)
			}
			s.handlePacket(from, packet)
			return
		}
	}
	i.sendReply(from, header.Path, wire.AppendReset(nil, header, wire.ResetUnknownSession, 0))
}

func (i *ingest) handleHello(from route, header wire.Header, data []byte) {
	sessions := i.sessions[header.Camera]
	if index := slices.IndexFunc(sessions, func(s *session) bool { return s.handshake.Matches(data) }); index >= 0 {
		sessions[index].routes[header.Path] = from
		if sessions[index].isAnswered {
			i.sendReply(from, header.Path, sessions[index].handshake.AppendWelcome(nil, header.Path))
		}
		return
	}
	handshake, err := i.responder.ReadHello(data)
	if !i.process.sim.requireSuccess(err) {
		return
	}
	if len(sessions) > maxHandshakes {
		oldest := sessions[1]
		i.closeSessions(header.Camera, func(s *session) bool { return s == oldest })
	}
	s := &session{ingest: i, camera: header.Camera, handshake: handshake, lastPacketAt: i.process.getNow(), timerAt: media.Never}
	s.routes[header.Path] = from
	i.sessions[header.Camera], i.unanswered = append(i.sessions[header.Camera], s), append(i.unanswered, s)
	i.answerHellos()
}

func (i *ingest) answerHellos() {
	i.unanswered = slices.DeleteFunc(i.unanswered, func(s *session) bool { return s.isClosed || i.answerHello(s) })
}

// answerHello reports whether it granted, refused or discarded the handshake.
func (i *ingest) answerHello(s *session) bool {
	p, hello := i.process, s.handshake.Hello
	if p.getNow().Sub(s.lastPacketAt) > helloTimeout {
		i.closeSessions(s.camera, func(other *session) bool { return other == s })
		return true
	}
	isOtherConnected := slices.ContainsFunc(i.sessions[s.camera], func(other *session) bool {
		return other.isConfirmed && other.handshake.Hello.Spool != hello.Spool && p.getNow().Sub(other.lastPacketAt) < connectedTimeout
	})
	if isOtherConnected && hello.Spool != p.records[s.camera].EnrolledSpool {
		s.sendWelcome(wire.Welcome{Refusal: wire.RefusalAlreadyConnected})
		return true
	}
	switch grant, err := p.coordinator.Admit(p.getNow(), s.camera, s.handshake.PublicKey, hello); {
	case errors.Is(err, record.ErrRevoked):
		s.sendWelcome(wire.Welcome{Refusal: wire.RefusalRevoked})
	case errors.Is(err, coordinator.ErrWrongKey):
		s.sendWelcome(wire.Welcome{Refusal: wire.RefusalWrongKey})
	case err == nil:
		s.sendWelcome(wire.Welcome{
			Epoch: grant.Epoch, Incarnation: grant.Incarnation, Provisional: grant.Provisional, LastLive: grant.LastLive[media.SeriesMain],
			Held: grant.Held, Withheld: grant.Withheld, ClusterTime: p.sim.getClusterTime(),
			OwnerNode: uint16(p.self.Node), OwnerProcess: uint64(p.self.Process),
		})
	}
	return s.isAnswered
}

func (i *ingest) closeSessions(camera media.CameraID, isSelected func(*session) bool) {
	var remaining []*session
	for _, s := range i.sessions[camera] {
		if s.isClosed = isSelected(s); !s.isClosed {
			remaining = append(remaining, s)
		} else if s.receiver != nil {
			s.receiver.Close()
		}
	}
	i.sessions[camera] = remaining
}

func (i *ingest) handleEpochEnd(camera media.CameraID, epoch media.Epoch) {
	i.closeSessions(camera, func(s *session) bool { return s.epoch == epoch })
}

func (i *ingest) handleDurable(camera media.CameraID, epoch media.Epoch, sequences media.SequenceRange) {
	i.reportOutcome(camera, epoch, sequences, (*bond.Receiver).MarkDurable)
}

func (i *ingest) handleDropped(camera media.CameraID, epoch media.Epoch, sequences media.SequenceRange) {
	i.reportOutcome(camera, epoch, sequences, (*bond.Receiver).MarkDropped)
}

func (i *ingest) reportOutcome(camera media.CameraID, epoch media.Epoch, sequences media.SequenceRange, mark func(*bond.Receiver, media.Instant, media.SequenceRange)) {
	for _, s := range i.sessions[camera] {
		if s.epoch == epoch {
			mark(s.receiver, i.process.getNow(), sequences)
			s.scheduleTimer(s.receiver.Deadline())
		}
	}
}

package deterministic

import (
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// pollInterval is the least time between two polls of a bond state machine by its timer.
const pollInterval = 4 * time.Millisecond

// session is the owner's end of one handshake.
type session struct {
	ingest    *ingest
	camera    media.CameraID
	handshake *wire.Handshake
	routes    [pathCount]route

	isAnswered, isConfirmed, isClosed bool
	// epoch, keys and receiver are set if the answer granted a session.
	epoch    media.Epoch
	keys     *wire.Session
	receiver *bond.Receiver
	// refused holds the frames that Submit refused during the receiver's current call.
	refused               media.SequenceSet
	lastPacketAt, timerAt media.Instant
}

func (s *session) sendWelcome(welcome wire.Welcome) {
	p := s.ingest.process
	keys, err := s.handshake.Answer(welcome)
	if !p.sim.requireSuccess(err) {
		return
	}
	s.isAnswered, s.epoch, s.keys = true, welcome.Epoch, keys
	if keys != nil {
		s.receiver = bond.NewReceiver(p.getNow(), bond.ReceiverConfig{Camera: s.camera, Budget: s.ingest.budget, LastLive: welcome.LastLive, Deliver: s.submitFrame})
	}
	for path := range wire.PathID(pathCount) {
		s.ingest.sendReply(s.routes[path], path, s.handshake.AppendWelcome(nil, path))
	}
}

func (s *session) submitFrame(delivery media.Delivery) {
	p := s.ingest.process
	if delivery.Flags&media.FlagEncrypted != 0 {
		payload, err := p.sim.getCamera(s.camera).decrypter.Decrypt(delivery.Payload)
		p.sim.requireSuccess(err)
		delivery.Payload, delivery.Flags = payload, delivery.Flags&^media.FlagEncrypted
	}
	if p.coordinator.Replicator().Submit(p.getNow(), s.epoch, delivery) != nil {
		s.refused.AddSequence(delivery.Sequence)
	}
}

func (s *session) handlePacket(from route, packet wire.Packet) {
	p := s.ingest.process
	s.isConfirmed, s.lastPacketAt = true, p.getNow()
	if s.keys.IsNewest(packet) {
		s.routes[packet.Path] = from
	}
	p.sim.requireSuccess(s.receiver.HandlePacket(p.getNow(), packet))
	for _, refused := range s.refused {
		s.receiver.MarkDropped(p.getNow(), refused)
	}
	s.refused = nil
	s.receiver.SetWatched(p.hub.IsWatched(s.camera))
	s.receiver.SetBackfillPaused(!p.coordinator.AcceptsBackfill(s.camera))
	s.sendPackets()
}

func (s *session) sendPackets() {
	p := s.ingest.process
	for !s.isClosed {
		packet, isDue := s.receiver.NextPacket(p.getNow(), p.sim.packetBuffer[:0:wire.MaxPlaintextSize])
		if !isDue {
			s.scheduleTimer(s.receiver.Deadline())
			return
		}
		if data, err := s.keys.Seal(nil, packet); p.sim.requireSuccess(err) {
			s.ingest.sendReply(s.routes[packet.Path], packet.Path, data)
		}
	}
}

// scheduleTimer takes a deadline on the process's clock.
func (s *session) scheduleTimer(deadline media.Instant) {
	p := s.ingest.process
	if deadline = max(deadline, p.getNow().Add(pollInterval)); deadline >= s.timerAt {
		return
	}
	s.timerAt = deadline
	p.sim.scheduleAt(deadline+p.startedAt, func() {
		if s.timerAt == deadline {
			s.timerAt = media.Never
			p.deliverInput(s.sendPackets)
		}
	})
}

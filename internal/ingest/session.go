package ingest

import (
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

const noticeInterval = 10 * time.Second

// session is the owner's end of one handshake: its keys, its reply routes and its reassembly.
type session struct {
	camera       *camera
	hello        wire.Hello
	grant        ownership.Grant
	keys         *wire.Session
	routes       [wire.MaxPaths]route
	receiver     *bond.Receiver
	decrypter    wire.BacklogDecrypter
	createdAt    media.Instant
	nextNoticeAt media.Instant
	// loggedRefusals has a bit for each media.FrameRefusal that this session has logged.
	loggedRefusals uint16
}

// newSession allocates no reorder memory, so a session that never gets a packet needs no Close.
func newSession(c *camera, keys *wire.Session, hello wire.Hello, grant ownership.Grant) *session {
	s := &session{
		camera: c, hello: hello, grant: grant, keys: keys, createdAt: c.shard.now,
		decrypter: wire.BacklogDecrypter{Camera: c.id, ClusterKey: c.shard.config.ClusterKey},
	}
	s.receiver = bond.NewReceiver(c.shard.now, bond.ReceiverConfig{Camera: c.id, Budget: c.shard.budget, ResumeAfter: grant.LastLive, Deliver: s.submitFrame})
	return s
}

func (s *session) matchesRecord(record *ownership.Record) bool {
	return record != nil && record.Epoch == s.grant.Epoch && slices.Equal(record.Withheld, s.grant.Withheld) &&
		s.grant.Provisional == (record.EnrolledSpool != s.hello.Spool)
}

func (s *session) handlePacket(d *datagram, packet wire.Packet) {
	c := s.camera
	if s.keys.IsNewest(packet) {
		s.routes[packet.Path] = d.route
	}
	c.lastContactAt, c.deadline = c.shard.now, c.shard.now
	s.receiver.SetAckTime(c.shard.now.Add(-c.shard.ackClock.lag))
	if err := s.receiver.HandlePacket(d.arrivedAt, packet); err != nil {
		c.shard.metrics.countDrops(dropMalformed, 1)
	}
	if message := s.receiver.Message(); message != nil {
		s.handleAgentStatus(message)
	}
}

func (s *session) handleAgentStatus(message []byte) {
	sh := s.camera.shard
	status, err := wire.ParseAgentStatus(message)
	if err != nil {
		sh.metrics.countDrops(dropMalformed, 1)
		return
	}
	clusterTime, uncertainty := sh.config.Mesh.ClusterTime()
	s.camera.status.Agent, s.camera.status.AgentReportedAt = status, clusterTime
	if sh.now < s.nextNoticeAt {
		return
	}
	s.nextNoticeAt = sh.now.Add(noticeInterval)
	notice := wire.Notice{StatusSentAt: status.SentAt, ClusterTime: clusterTime, TimeUncertainty: uncertainty, Addresses: sh.config.GetAddresses()}
	for len(notice.Encode()) > bond.MaxMessageSize {
		notice.Addresses = notice.Addresses[1:]
	}
	s.receiver.SendMessage(notice.Encode())
}

// submitFrame is called by the receiver, so it reports a failure through the inbox.
func (s *session) submitFrame(delivery media.Delivery) {
	c := s.camera
	if reason := s.prepareFrame(&delivery); reason != 0 {
		s.refuseFrame(delivery.Sequence, reason)
		return
	}
	switch err := c.shard.ownership.Submit(s.grant.Epoch, delivery); {
	case err == nil:
		now, _ := c.shard.config.Mesh.ClusterTime()
		c.status.observeFrame(now, &delivery.Frame)
	case errors.Is(err, ownership.ErrUnissuedSequence):
		s.refuseFrame(delivery.Sequence, media.RefusedMalformed)
	case errors.Is(err, ownership.ErrStaleEpoch):
		c.shard.HandleEpochEnd(c.id, s.grant.Epoch)
	default:
		c.shard.metrics.refusedFrames.Inc()
		c.shard.HandleDropped(c.id, s.grant.Epoch, delivery.Sequence.ToRange())
	}
}

// refuseFrame reports a frame that no resend can make acceptable. A session logs each reason once.
func (s *session) refuseFrame(sequence media.Sequence, reason media.FrameRefusal) {
	c := s.camera
	c.shard.metrics.invalidFrames.Inc()
	c.shard.inbox.pushEvent(event{kind: eventRefused, camera: c.id, epoch: s.grant.Epoch, frames: sequence.ToRange(), refusal: reason})
	if s.loggedRefusals&(1<<reason) == 0 {
		s.loggedRefusals |= 1 << reason
		c.shard.config.Logger.Warn("refusing frames permanently", "camera", c.id, "first_sequence", sequence, "reason", reason.String())
	}
}

// prepareFrame decrypts the payload and sets the fields that the cluster, not the agent, decides. It
// returns zero, or the reason for which the frame can never be stored.
func (s *session) prepareFrame(delivery *media.Delivery) media.FrameRefusal {
	if !delivery.HasValidTrack() {
		return media.RefusedInvalidTrack
	}
	if !delivery.CaptureTime.HasTextForm() {
		return media.RefusedInvalidTime
	}
	if delivery.Flags&media.FlagEncrypted != 0 {
		var err error
		if delivery.Payload, err = s.decrypter.Decrypt(delivery.Payload); err != nil {
			return media.RefusedUndecryptable
		}
	}
	delivery.Flags &^= media.FlagEncrypted | media.FlagProvisional | media.FlagContinuous
	if s.grant.Provisional {
		delivery.Flags |= media.FlagProvisional
	}
	return 0
}

func (s *session) reportOutcome(e event) {
	switch now := s.camera.shard.ackClock.getTime(); e.kind {
	case eventDurable:
		s.receiver.MarkDurable(now, e.frames)
	case eventRefused:
		s.receiver.MarkRefused(now, e.frames, e.refusal)
	default:
		s.receiver.MarkDropped(now, e.frames)
	}
}

// sendPackets sends what the receiver has for the agent, and returns when to call it again.
func (s *session) sendPackets() media.Instant {
	sh := s.camera.shard
	for {
		packet, ok := s.receiver.NextPacket(sh.ackClock.getTime(), sh.plaintext[:0])
		if !ok {
			return min(s.receiver.Deadline(), media.Never.Add(-sh.ackClock.lag)).Add(sh.ackClock.lag)
		}
		if data, err := s.keys.Seal(sh.datagram[:0], packet); err == nil && s.routes[packet.Path].edge != 0 {
			sh.sendReply(&s.routes[packet.Path], data)
		} else {
			sh.metrics.countDrops(dropSendError, 1)
		}
	}
}

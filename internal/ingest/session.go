package ingest

import (
	"errors"
	"fmt"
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
}

// newSession allocates no reorder memory, so a session that never gets a packet needs no Close.
func newSession(c *camera, keys *wire.Session, hello wire.Hello, grant ownership.Grant) *session {
	s := &session{
		camera: c, hello: hello, grant: grant, keys: keys, createdAt: c.shard.now,
		decrypter: wire.BacklogDecrypter{Camera: c.id, ClusterKey: c.shard.config.ClusterKey},
	}
	s.receiver = bond.NewReceiver(c.shard.now, bond.ReceiverConfig{Camera: c.id, Budget: c.shard.budget, LastLive: grant.LastLive[media.SeriesMain], Deliver: s.submitFrame})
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
	err := s.prepareFrame(&delivery)
	if err == nil {
		err = c.shard.ownership.Submit(s.grant.Epoch, delivery)
	}
	switch {
	case err == nil:
		now, _ := c.shard.config.Mesh.ClusterTime()
		c.status.observeFrame(now, &delivery.Frame)
	case errors.Is(err, ownership.ErrStaleEpoch):
		c.shard.HandleEpochEnd(c.id, s.grant.Epoch)
	default:
		c.shard.metrics.refusedFrames.Inc()
		c.shard.HandleDropped(c.id, s.grant.Epoch, delivery.Sequence.ToRange())
	}
}

// prepareFrame sets the fields that the cluster, not the agent, decides, and decrypts the payload.
func (s *session) prepareFrame(delivery *media.Delivery) (err error) {
	c := s.camera
	if !delivery.CaptureTime.HasTextForm() {
		return fmt.Errorf("capture time of %d microseconds is outside the years 0 to 9999", int64(delivery.CaptureTime))
	}
	// A session that replaces another within an epoch can repeat that one's last frames.
	delivery.Live = delivery.Live && (c.lastLiveEpoch != s.grant.Epoch || delivery.Sequence > c.lastLive)
	if delivery.Live {
		c.lastLive, c.lastLiveEpoch = delivery.Sequence, s.grant.Epoch
	}
	if delivery.Flags&media.FlagEncrypted != 0 {
		delivery.Payload, err = s.decrypter.Decrypt(delivery.Payload)
	}
	delivery.Flags &^= media.FlagEncrypted | media.FlagProvisional
	if s.grant.Provisional {
		delivery.Flags |= media.FlagProvisional
	}
	return err
}

func (s *session) reportOutcome(e event) {
	if now := s.camera.shard.ackClock.getTime(); e.kind == eventDurable {
		s.receiver.MarkDurable(now, e.frames)
	} else {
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

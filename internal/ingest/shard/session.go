package shard

import (
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

const noticeInterval = 10 * time.Second

// negotiatedParameters are what a handshake has settled.
type negotiatedParameters struct {
	hello     wire.Hello
	grant     replication.Grant
	format    uint8
	publicKey wire.PublicKey
}

// session is the owner's end of one handshake: its keys, its reply routes and its reassembly.
type session struct {
	negotiatedParameters
	continuation
	uploadState
	camera    *camera
	keys      *wire.Session
	routes    [wire.MaxPaths]route
	receiver  *receiver.Receiver
	decrypter wire.BacklogDecrypter
	// startedAt is when the first packet arrived, or when the session continued in its epoch.
	startedAt     media.Instant
	hasSentPacket bool
	nextNoticeAt  media.Instant
	statusClock   statusClock
	// loggedRefusals has a bit for each media.FrameRefusal that this session has logged.
	loggedRefusals uint16
	talkState
	// management is nil while neither side has anything to manage.
	management *managementState
}

// newSession allocates no reorder memory, so a session that never gets a packet needs no Close.
func newSession(c *camera, keys *wire.Session, t negotiatedParameters) *session {
	sh := c.shard
	return &session{
		camera:               c,
		negotiatedParameters: t,
		keys:                 keys,
		decrypter:            wire.BacklogDecrypter{Camera: c.id, ClusterKey: sh.config.ClusterKey},
		receiver: receiver.New(sh.now, receiver.Config{
			Camera:      c.id,
			Budget:      sh.group.reorderBudget,
			ResumeAfter: t.grant.LastLive,
			Deliver:     func(delivery media.Delivery) { sh.deliveries = append(sh.deliveries, delivery) },
		}),
	}
}

func (s *session) receiveFrames(d *datagram, packet wire.Packet) {
	c := s.camera
	if s.keys.IsNewest(packet) {
		s.routes[packet.Path] = d.route
	}
	c.scheduleTimers()
	if err := s.receiver.HandlePacket(d.arrivedAt, packet); err != nil {
		c.shard.group.CountDrops(DropMalformed, 1)
	}
	for index := range c.shard.deliveries {
		s.setIdle(false)
		c.shard.deliveries[index].Live = c.shard.deliveries[index].Live && s != c.uploader
		s.submitFrame(&c.shard.deliveries[index])
		c.shard.deliveries[index].ReleasePayload()
	}
	c.shard.deliveries = truncate(c.shard.deliveries)
}

func (s *session) handlePacket(d *datagram, packet wire.Packet) {
	s.camera.lastContactAt = s.camera.shard.now
	s.receiveFrames(d, packet)
	message := s.receiver.Message()
	switch heartbeat, isHeartbeat := wire.ParseHeartbeat(message); {
	case isHeartbeat:
		s.handleHeartbeat(heartbeat)
	case wire.IsTalkMessage(message):
		s.handleTalkMessage(message)
	case wire.IsManagementMessage(message):
		s.handleManagementMessage(packet.Path, message)
	case message != nil:
		s.handleAgentStatus(d.arrivedAt, message)
	}
}

func (s *session) handleAgentStatus(arrivedAt media.Instant, message []byte) {
	sh := s.camera.shard
	status, err := wire.ParseAgentStatus(message)
	if err != nil {
		sh.group.CountDrops(DropMalformed, 1)
		return
	}
	clusterTime, uncertainty := sh.config.Network.ClusterTime()
	s.attachReport(&status)
	reportedAt := clusterTime.Add(-s.statusClock.estimateAge(sh.now, arrivedAt, status.SentAt))
	s.camera.status.observeAgent(reportedAt, status)
	s.observeAgentEpoch(status.Epoch)
	s.observeUpload(reportedAt, &status)
	// An agent with nothing left to upload may be waiting for this answer before it exits, and an idle one repeats its status until it has it.
	if sh.now < s.nextNoticeAt && status.BacklogFrames > 0 && !s.isIdle && !s.isAgentBehind() && !s.isDirectiveOutdated() && !sh.lacksQuorum {
		return
	}
	s.readDirective()
	s.nextNoticeAt = sh.now.Add(noticeInterval)
	s.sendNotice(wire.Notice{
		StatusSentAt:    status.SentAt,
		ClusterTime:     clusterTime,
		TimeUncertainty: uncertainty,
		Addresses:       sh.config.ListAddresses(s.camera.id),
		NoQuorum:        sh.lacksQuorum,
	})
}

func (s *session) sendNotice(notice wire.Notice) {
	if s.isAgentBehind() {
		notice.Epoch = s.grant.Epoch
	}
	if s.isDirectiveOutdated() {
		notice.Upload = &s.directive
	}
	s.receiver.SendMessage(s.camera.shard.encodeNotice(notice))
	s.camera.scheduleTimers()
}

func (s *session) reportOutcome(event replication.Event) {
	if event.Kind == replication.EventDurable {
		s.acknowledgeFrames(event.Sequences)
	} else {
		s.receiver.MarkDropped(s.camera.shard.now, event.Sequences)
	}
}

// sendPackets sends what the receiver has for the agent at now, and returns when to call it again.
func (s *session) sendPackets(now media.Instant) media.Instant {
	sh := s.camera.shard
	for {
		packet, ok := s.receiver.NextPacket(now, sh.plaintext[:0])
		if !ok {
			return s.receiver.Deadline()
		}
		s.hasSentPacket = true
		s.sendPacket(packet)
	}
}

func (s *session) sendPacket(packet wire.Packet) {
	sh := s.camera.shard
	if data, err := s.keys.Encrypt(sh.datagram[:0], packet); err == nil && s.routes[packet.Path].edge != 0 {
		sh.sendReply(&s.routes[packet.Path], data)
	} else {
		sh.group.CountDrops(DropSendError, 1)
	}
}

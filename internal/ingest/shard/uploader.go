package shard

import (
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

// A gateway that has lost a camera to another uploads its backlog in a second session, camera.uploader. That session sends
// nothing live, reports no status, and ends with its epoch. See journal/gateway.md.

// uploaderTimeout is the silence after which that session ends. An uploader sends a status every second.
const uploaderTimeout = 10 * time.Second

// verifyHelloMAC reports whether hello is for a key that the record of e admits.
func (e *entry) verifyHelloMAC(hello []byte) bool {
	if wire.VerifyHelloMAC(hello, e.record.GetSessionKey()) {
		return true
	}
	key, exists := e.record.GetUploaderKey()
	return exists && wire.VerifyHelloMAC(hello, key)
}

func (e *entry) isUploaderKey(key wire.PublicKey) bool {
	admitted, exists := e.record.GetUploaderKey()
	return exists && key == admitted
}

// startUploader leaves the camera's live session and its other attempts alone.
func (c *camera) startUploader(a *attempt) {
	c.endUploader()
	c.uploader, c.attempts = a.session, slices.DeleteFunc(c.attempts, func(other *attempt) bool { return other == a })
	c.entry.sessionCount++
	c.uploader.startedAt = c.shard.now
	c.shard.statistics.StartedSessions++
}

func (c *camera) endUploader() {
	if c.uploader != nil {
		c.uploader.receiver.Close()
		c.uploader = nil
	}
}

// reviewUploader ends an uploader's session that is outdated or silent. Otherwise it sets the session's credit from the load.
func (c *camera) reviewUploader() {
	s, sh := c.uploader, c.shard
	switch {
	case s == nil:
	case s.grant.Epoch != c.entry.Epoch || !c.entry.isUploaderKey(s.publicKey) || !sh.replicator.CanSubmit(c.id, s.grant.Epoch) ||
		sh.now.Sub(s.startedAt) > uploaderTimeout:
		c.endUploader()
	default:
		s.receiver.SetBackfillPaused(!sh.health.IsWritable() || !sh.replicator.AcceptsBackfill(sh.now, c.id))
	}
}

// handleUploaderData passes d to the uploader's session, or returns false if it is not that session's.
func (c *camera) handleUploaderData(d *datagram) bool {
	if c.reviewUploader(); c.uploader == nil {
		return false
	}
	packet, err := c.uploader.keys.Decrypt(c.shard.plaintext[:], d.data)
	if err == nil {
		c.uploader.handleUploaderPacket(d, packet)
	}
	return err == nil || errors.Is(err, wire.ErrReplayed)
}

// handleUploaderPacket keeps the time of the latest packet in startedAt.
func (s *session) handleUploaderPacket(d *datagram, packet wire.Packet) {
	sh := s.camera.shard
	s.startedAt = sh.now
	s.receiveFrames(d, packet)
	message := s.receiver.Message()
	if message == nil {
		return
	}
	// The answer measures the uploader's clock, and tells it that it may close its spool.
	if status, err := wire.ParseAgentStatus(message); err == nil {
		notice := wire.Notice{StatusSentAt: status.SentAt}
		notice.ClusterTime, notice.TimeUncertainty = sh.config.Network.ClusterTime()
		s.receiver.SendMessage(sh.encodeNotice(notice))
	}
}

func (c *camera) reportToUploader(event replication.Event) {
	if s := c.uploader; s != nil && s.grant.Epoch == event.Epoch {
		s.reportOutcome(event)
	}
}

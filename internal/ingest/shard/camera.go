package shard

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

const (
	// ConnectedTimeout is the silence after which a camera counts as disconnected. Its session stays.
	ConnectedTimeout = 3 * time.Second
	// unusedTimeout is how long a camera with no session keeps its status, for every node's directory to fetch.
	unusedTimeout = time.Minute
)

// camera holds the handshakes and the session of one camera on this node.
type camera struct {
	// deadline is when runTimers is due.
	deadline media.Instant
	// isDeferred is set while the camera's datagrams and timers are handled in batches.
	isDeferred  bool
	isConnected bool
	// isActive says that Shard.activeCameras has the camera.
	isActive bool
	id       media.CameraID
	attempts []*attempt
	session  *session
	// uploader is nil unless a gateway that has lost the camera is sending its backlog.
	uploader *session
	shard    *Shard
	entry    *entry

	helloLimit *rate.Limiter
	wait       waitPeriod
	// lastContactAt is the time of the last authenticated data packet.
	lastContactAt, lastHelloAt media.Instant
	// status lacks the fields that AppendStatuses computes.
	status CameraStatus
}

func (s *Shard) getOrCreateCamera(e *entry) *camera {
	if e.camera == nil {
		e.camera = &camera{
			shard:      s,
			entry:      e,
			id:         e.record.Camera,
			helloLimit: rate.NewLimiter(cameraHellosPerSecond, cameraHellosPerSecond),
		}
		s.cameras = insertCamera(s.cameras, e.camera)
	}
	e.camera.activate()
	return e.camera
}

func (c *camera) isUnused() bool {
	return c.session == nil && c.uploader == nil && len(c.attempts) == 0 && c.shard.now.Sub(max(c.lastContactAt, c.lastHelloAt)) > unusedTimeout
}

func (s *Shard) removeCamera(c *camera) {
	c.endSession()
	c.endUploader()
	c.setConnected(false)
	c.entry.camera = nil
	c.deactivate()
	s.cameras = deleteCamera(s.cameras, c)
}

// handleData passes d to the session that it belongs to, or returns false if there is none.
func (c *camera) handleData(d *datagram) bool {
	s := c.shard
	if c.session != nil {
		packet, err := c.session.keys.Decrypt(s.plaintext[:], d.data)
		if err == nil {
			c.session.handlePacket(d, packet)
			return true
		}
		if errors.Is(err, wire.ErrReplayed) {
			s.group.CountDrops(DropReplayed, 1)
			return true
		}
	}
	for _, a := range c.attempts {
		if a.session == nil {
			continue
		}
		if packet, err := a.session.keys.Decrypt(s.plaintext[:], d.data); err == nil && a.isUploader {
			c.startUploader(a)
			if c.reviewUploader(); c.uploader != nil { // The record may have changed since the grant.
				c.uploader.handleUploaderPacket(d, packet)
			}
			return true
		} else if err == nil {
			c.startSession(a.session)
			a.session.handlePacket(d, packet)
			c.applyPolicy()
			return true
		}
	}
	return c.handleUploaderData(d)
}

func (c *camera) startSession(next *session) {
	c.endSession()
	c.session, c.attempts = next, nil
	next.startedAt = c.shard.now
	next.readDirective()
	c.entry.sessionCount++
	c.status.Camera = c.id
	c.status.Spool, c.status.Run = next.hello.Spool, next.hello.Run
	c.status.Provisional = next.grant.Provisional
	c.setConnected(true)
	c.shard.statistics.StartedSessions++
	c.shard.config.Logger.Debug("session started", "camera", c.id, "epoch", next.grant.Epoch, "incarnation", next.grant.Incarnation)
}

func (c *camera) endSession() {
	if c.session != nil {
		c.extendIdleStatus()
		c.session.receiver.Close()
		c.session.publishCompletions(nil)
		c.session.setIdle(false)
		c.session, c.isDeferred = nil, false
	}
}

func (c *camera) handleEvent(event replication.Event) {
	c.scheduleTimers()
	isAffected := func(s *session) bool { return s != nil && s.grant.Epoch <= event.Epoch }
	if event.Kind == replication.EventEpochStarted {
		if c.session != nil && c.session.grant.Epoch < event.Epoch {
			c.continueSession(event.Epoch)
		}
		return
	}
	if event.Kind == replication.EventEpochEnded {
		c.attempts = slices.DeleteFunc(c.attempts, func(a *attempt) bool { return isAffected(a.session) })
		c.endOutdatedSession()
		return
	}
	if isAffected(c.session) {
		c.session.reportOutcome(event)
	}
	c.reportToUploader(event)
	// A Welcome promised acknowledgements for the frames that it listed as held.
	for _, a := range c.attempts {
		if isAffected(a.session) {
			a.session.reportOutcome(event)
		}
	}
}

func (c *camera) runTimers() {
	c.deadline = c.advanceAttempts()
	c.sendSessionPackets(c.session)
	c.sendSessionPackets(c.uploader)
}

func (c *camera) sendSessionPackets(session *session) {
	if session == nil {
		return
	}
	// An ack must cover every datagram that arrived before its time, or the agent takes the rest for lost.
	switch s := c.shard; {
	case s.isPartitioned: // An ack would keep the agent from a node that can serve it.
		c.deadline = s.now
	case !c.isDeferred:
		c.deadline = min(c.deadline, session.sendPackets(s.now))
	case s.batch.hasPassed(c.id):
		c.deadline = min(c.deadline, session.sendPackets(s.batch.closedAt))
	default:
		c.deadline = s.now
	}
}

func (c *camera) updateConnected() {
	c.setConnected(c.hasHadSession() && c.shard.now.Sub(c.lastContactAt) < ConnectedTimeout)
}

func (c *camera) hasHadSession() bool { return c.status.Camera != 0 }

func (c *camera) setConnected(isConnected bool) {
	if isConnected != c.isConnected {
		if c.isConnected = isConnected; !isConnected {
			c.extendIdleStatus()
		}
		c.shard.effects.connections = append(c.shard.effects.connections, connection{c.id, isConnected})
	}
}

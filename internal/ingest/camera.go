package ingest

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// connectedTimeout is the silence after which a camera counts as disconnected. Its session stays.
	connectedTimeout = 3 * time.Second
	// policyInterval is how often a session is checked against its record, its viewers and the load.
	policyInterval = 200 * time.Millisecond
	// viewerArrivalTimeout is how long after a failover the camera's viewers may take to reach its new owner.
	viewerArrivalTimeout = time.Second
)

// camera is this node's state for one camera. It exists only after a Hello with that camera's MAC.
type camera struct {
	// deadline is when runTimers is due.
	deadline media.Instant
	shard    *shard
	id       media.CameraID
	// While isQueueing is set, the datagrams of sessionID wait in queue.
	isQueueing bool
	sessionID  wire.SessionID
	queue      datagramQueue

	helloLimit   *rate.Limiter
	attempts     []*attempt
	wait         waitPeriod
	session      *session
	sessionCount uint64
	nextPolicyAt media.Instant
	isConnected  bool

	lastContactAt media.Instant
	// status lacks the fields that getStatus computes.
	status CameraStatus
}

func (s *shard) getOrAddCamera(id media.CameraID) *camera {
	c := s.cameras[id]
	if c == nil {
		c = &camera{shard: s, id: id, helloLimit: rate.NewLimiter(cameraHellosPerSecond, cameraHellosPerSecond)}
		s.cameras[id], s.cameraList = c, append(s.cameraList, c)
		s.locateRouteEntry(id).isValid = false
	}
	return c
}

// handleData passes d to the session that it belongs to, or returns false if there is none.
func (c *camera) handleData(d *datagram) bool {
	s := c.shard
	if c.session != nil {
		packet, err := c.session.keys.Open(s.plaintext[:], d.data)
		if err == nil {
			c.session.handlePacket(d, packet)
			return true
		}
		if errors.Is(err, wire.ErrReplayed) {
			s.metrics.countDrops(dropReplayed, 1)
			return true
		}
	}
	for _, a := range c.attempts {
		if a.session == nil {
			continue
		}
		if packet, err := a.session.keys.Open(s.plaintext[:], d.data); err == nil {
			c.startSession(a.session)
			c.session.handlePacket(d, packet)
			return true
		}
	}
	return false
}

func (c *camera) startSession(next *session) {
	c.endSession()
	c.session, c.attempts, c.nextPolicyAt = next, nil, c.shard.now
	c.sessionID = next.keys.ID()
	c.sessionCount++
	c.status.Spool, c.status.Provisional = next.hello.Spool, next.grant.Provisional
	c.shard.metrics.startedSessions.Inc()
	c.shard.config.Logger.Debug("session started", "camera", c.id, "epoch", next.grant.Epoch, "incarnation", next.grant.Incarnation)
}

func (c *camera) endSession() {
	if c.session != nil {
		c.session.receiver.Close()
		c.session, c.isQueueing = nil, false
	}
}

func (c *camera) handleEvent(e event) {
	c.deadline = c.shard.now
	isAffected := func(s *session) bool { return s != nil && s.grant.Epoch == e.epoch }
	if e.kind == eventEpochEnd {
		c.attempts = slices.DeleteFunc(c.attempts, func(a *attempt) bool { return isAffected(a.session) })
		if isAffected(c.session) {
			c.endSession()
		}
		return
	}
	if isAffected(c.session) {
		c.session.reportOutcome(e)
	}
	// A Welcome promised acknowledgements for the frames that it listed as held.
	for _, a := range c.attempts {
		if isAffected(a.session) {
			a.session.reportOutcome(e)
		}
	}
}

func (c *camera) runTimers() {
	// An ack must cover every datagram that has arrived, or the agent takes the rest for lost.
	c.handleQueue()
	c.deadline = c.advanceAttempts()
	if c.nextPolicyAt <= c.shard.now {
		c.nextPolicyAt = c.shard.now.Add(policyInterval)
		c.updateConnected()
		c.applyPolicy()
	}
	if c.session != nil {
		c.deadline = min(c.deadline, c.session.sendPackets())
	}
	if c.isConnected {
		c.deadline = min(c.deadline, c.nextPolicyAt)
	}
}

func (c *camera) updateConnected() {
	isConnected := c.sessionCount > 0 && c.shard.now.Sub(c.lastContactAt) < connectedTimeout
	if isConnected && !c.isConnected {
		c.shard.metrics.connectedCameras.Inc()
	} else if !isConnected && c.isConnected {
		c.shard.metrics.connectedCameras.Dec()
		c.queue = datagramQueue{}
	}
	c.isConnected = isConnected
	c.shard.config.Viewers.SetConnected(c.id, isConnected)
}

// applyPolicy ends a session whose grant is outdated, so that the agent handshakes for a new one, and
// otherwise sets the session's priority.
func (c *camera) applyPolicy() {
	if c.session == nil {
		return
	}
	s := c.shard
	if record, _ := s.ownership.Lookup(c.id); !c.session.matchesRecord(record) {
		c.endSession()
		return
	}
	sessionAge := s.now.Sub(c.session.createdAt)
	isWatched := s.config.Viewers.IsWatched(c.id) || c.session.grant.WasWatched && sessionAge < viewerArrivalTimeout
	c.isQueueing = !isWatched && c.isConnected && sessionAge > viewerArrivalTimeout/2
	c.session.receiver.SetLivePaused(!isWatched && s.shedder.shedsLive(s.now, c.id, sessionAge))
	c.session.receiver.SetWatched(isWatched)
	c.session.receiver.SetBackfillPaused(s.shedder.shedsBackfill(s.now, c.id) || !s.ownership.AcceptsBackfill(c.id))
}

package core

import (
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// A Hello is repeated on every path at an interval that grows with its age, between these limits.
	// The first repeats are quick because a takeover ends within a few hundred milliseconds.
	minHelloInterval     = 50 * time.Millisecond
	maxHelloInterval     = 500 * time.Millisecond
	helloIntervalDivisor = 10

	// The first retry after a refusal is quick, because a node may not yet have learned a new key.
	minRefusalDelay = 125 * time.Millisecond
	maxRefusalDelay = 8 * time.Second

	// stateSaveTimeout is how long a granted session waits for its epoch and its binding to reach the
	// disk. After that live video goes first: a crash before the save ends can then record frames
	// twice, but cannot lose one or reuse a sequence.
	stateSaveTimeout = 150 * time.Millisecond
)

// RefusalError is the cluster's reason for granting no session.
type RefusalError struct {
	// Refusal is zero if the nodes could not decrypt the Hello.
	Refusal wire.Refusal
}

func (e RefusalError) Error() string {
	if e.Refusal == 0 {
		return "the stream key belongs to another cluster"
	}
	return e.Refusal.String()
}

// handshake is in one of four states: idle, scheduled (startAt), waiting for a Welcome (initiator),
// or waiting for the disk (grant).
type handshake struct {
	startAt   media.Instant // media.Never unless a handshake is scheduled
	initiator *wire.Initiator
	grant     *grant

	sessionID    wire.SessionID
	token        wire.Token
	firstHelloAt media.Instant
	nextHelloAt  media.Instant
	refusal      error // of the latest answer
	refusalDelay time.Duration
	// previousRoundTrip is how long the previous Hello waited for its answer.
	previousRoundTrip time.Duration
	// isSpeculative says that the latest Reset was a wire.ResetOwnerLate, so the session may still be valid.
	isSpeculative bool
}

type grant struct {
	welcome  wire.Welcome
	session  *wire.Session
	deadline media.Instant
}

func (h *handshake) getDeadline() media.Instant {
	switch {
	case h.initiator != nil:
		return h.nextHelloAt
	case h.grant != nil:
		return h.grant.deadline
	default:
		return h.startAt
	}
}

// wasInterrupted reports whether the Hello waited much longer than the link takes, as in an outage.
func (h *handshake) wasInterrupted(now media.Instant) bool {
	return now.Sub(h.firstHelloAt) > 2*max(media.SettledUncertainty, h.previousRoundTrip)
}

// replaceHello schedules a new Hello in response to the answer to the current one.
func (h *handshake) replaceHello(now media.Instant) {
	h.previousRoundTrip = now.Sub(h.firstHelloAt)
	h.initiator, h.startAt = nil, now
}

// requestHandshake schedules a handshake unless one is under way. A session goes on until it ends.
func (c *Core) requestHandshake(now media.Instant) {
	if c.handshake.getDeadline() == media.Never {
		c.handshake.startAt = now
	}
}

// cancelSpeculativeHandshake stops the Hellos for a takeover once the late owner acks again.
func (c *Core) cancelSpeculativeHandshake(now media.Instant) {
	if h := &c.handshake; h.isSpeculative && h.initiator != nil && !c.sender.SuspectsNodeFault(now) {
		h.initiator, h.isSpeculative = nil, false
	}
}

func (c *Core) advanceHandshake(now media.Instant) {
	h := &c.handshake
	if now >= h.startAt {
		c.startHandshake(now)
	}
	if h.initiator != nil && now >= h.nextHelloAt {
		h.nextHelloAt = now.Add(min(max(now.Sub(h.firstHelloAt)/helloIntervalDivisor, minHelloInterval), maxHelloInterval))
		for i := range c.paths {
			c.paths[i].helloDue = true
		}
	}
	if h.grant != nil && (c.spool.IsStateSaved() || now >= h.grant.deadline) {
		c.startSession(now, h.grant)
		h.grant = nil
	}
}

func (c *Core) startHandshake(now media.Instant) {
	h := &c.handshake
	if h.sessionID++; c.session != nil && h.sessionID == c.session.ID() {
		h.sessionID++
	}
	hello := wire.Hello{
		Spool:        c.spool.ID(),
		Run:          c.run,
		Incarnation:  c.spool.Incarnation(),
		HighestEpoch: c.spool.Metadata().HighestEpoch,
		Format:       wire.LatestFormat,
		MinFormat:    wire.MinFormat,
		SourceDelay:  c.config.SourceDelay,
	}
	var err error
	if h.initiator, err = wire.NewInitiator(c.key, h.sessionID, h.token, hello, c.config.Random); err != nil {
		c.postponeHandshake(now, err)
		return
	}
	h.startAt, h.firstHelloAt, h.nextHelloAt = media.Never, now, now
	for i := range c.paths {
		c.paths[i].restartRebindTimer(now)
	}
}

// postponeHandshake reports reason and tries again after a growing delay.
func (c *Core) postponeHandshake(now media.Instant, reason error) {
	h := &c.handshake
	h.refusalDelay = min(max(2*h.refusalDelay, minRefusalDelay), maxRefusalDelay)
	h.initiator, h.refusal, h.startAt = nil, reason, now.Add(h.refusalDelay)
	if report := c.config.Observer.OnRefusal; report != nil {
		report(now, reason)
	}
}

func (c *Core) handleReset(now media.Instant, path int, port bond.PortIndex, datagram []byte) {
	h := &c.handshake
	reset, err := wire.ParseReset(datagram)
	if reset.Reason == wire.ResetPartitioned {
		if c.session != nil && reset.Session == c.session.ID() {
			c.sender.AbandonPort(now, wire.PathID(path), port)
		}
		return
	}
	answersHello := h.initiator != nil && reset.Session == h.initiator.ID()
	// A Hello that a slow path delivers after its session began gets a Reset with the session's ID.
	answersData := c.session != nil && reset.Session == c.session.ID() &&
		(reset.Reason == wire.ResetUnknownSession || reset.Reason == wire.ResetOwnerLate && c.sender.SuspectsNodeFault(now))
	answersEndedSession := reset.Session == c.endedSessionID && reset.Reason == wire.ResetUnknownSession
	if err != nil || !answersHello && !answersData && !answersEndedSession {
		return
	}
	c.notePathAlive(now, path, port)
	switch {
	case answersData:
		h.token, h.isSpeculative = reset.Token, reset.Reason == wire.ResetOwnerLate
		c.requestHandshake(now)
	case !answersHello:
		// The answer to a probe of the ended session shows only that its port works.
	case reset.Reason == wire.ResetUnknownKey:
		// A Reset is not authenticated, so it never ends a session. One address may also have been
		// given to another cluster.
		c.sender.RebindPath(wire.PathID(path))
		c.postponeHandshake(now, RefusalError{})
	case reset.Token != h.initiator.Token():
		h.token = reset.Token
		h.replaceHello(now)
	}
}

func (c *Core) handleWelcome(now media.Instant, path int, port bond.PortIndex, datagram []byte) {
	h := &c.handshake
	if h.initiator == nil {
		return
	}
	welcome, session, err := h.initiator.ReadWelcome(datagram)
	if err != nil {
		return
	}
	h.initiator, h.isSpeculative = nil, false
	c.notePathAlive(now, path, port)
	if welcome.Refusal == 0 && welcome.Format < wire.MinFormat {
		// A node that speaks only format 0 ignores Hello.MinFormat.
		welcome.Refusal = wire.RefusalUnsupportedVersion
	}
	switch {
	case welcome.Refusal != 0:
		c.endSession()
		c.onlineUntil = now
		c.postponeHandshake(now, RefusalError{welcome.Refusal})
		return
	case welcome.Epoch < c.spool.Metadata().HighestEpoch:
		// This path's edge routes to a stale owner.
		c.sender.RebindPath(wire.PathID(path))
		h.startAt = now.Add(minHelloInterval)
		return
	case !c.clock.isMeasured && h.wasInterrupted(now):
		// The first measurement dates the whole backlog. This link answers a new Hello at once.
		h.replaceHello(now)
		return
	}
	c.endSession()
	c.onlineUntil = now.Add(offlineTimeout)
	c.raiseHighestEpoch(welcome.Epoch)
	if welcome.Incarnation != c.spool.Incarnation() {
		c.spool.Bind(welcome.Incarnation, c.firstUnsent)
	}
	c.clock.addMeasurement(h.firstHelloAt, now, welcome.ClusterTime, welcome.TimeUncertainty)
	c.spool.SetWithheld(welcome.Withheld)
	h.refusal, h.refusalDelay, h.grant = nil, 0, &grant{welcome, session, now.Add(stateSaveTimeout)}
}

func (c *Core) startSession(now media.Instant, granted *grant) {
	welcome := &granted.welcome
	c.session, c.nextStatusAt = granted.session, now
	c.report.statusCount = 0
	c.info = SessionInfo{welcome.Epoch, welcome.Incarnation, welcome.OwnerNode, welcome.OwnerProcess, welcome.Provisional}
	c.startOwnerSearches(now, welcome)
	c.sender.StartSession(now, bond.Session{
		ResumeAfter:        welcome.ResumeAfter(),
		Held:               media.NewSequenceSet(welcome.Held...),
		Unacknowledged:     c.spool.Sendable(),
		AllowsLargePackets: welcome.AllowsLargePackets,
		Stamp: func(index uint64, frame *media.Frame) {
			// Only a frame that was captured before the first Welcome lacks its time correction.
			if frame.Sequence == 0 {
				*frame = c.spool.Resolve(spool.Record{Frame: *frame, Index: uint32(index)})
			}
			frame.Sequence = c.spool.FindSequence(frame.Track.Series(), uint32(index))
		},
	})
	c.reportSession(now)
}

func (c *Core) raiseHighestEpoch(epoch media.Epoch) {
	if metadata := c.spool.Metadata(); epoch > metadata.HighestEpoch {
		metadata.HighestEpoch = epoch
		c.spool.SetMetadata(metadata)
	}
}

func (c *Core) reportSession(now media.Instant) {
	if report := c.config.Observer.OnSession; report != nil {
		report(now, c.info)
	}
}

func (c *Core) endSession() {
	if c.session != nil {
		c.endedSessionID, c.session = c.session.ID(), nil
	}
	c.sender.EndSession()
}

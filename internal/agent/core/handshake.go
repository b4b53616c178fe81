package core

import (
	"slices"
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
	// idleHelloFactor lengthens that interval for an idle camera, for which nobody waits.
	idleHelloFactor = 5

	// maxPendingHellos is the number of attempts that an owner keeps for a camera.
	maxPendingHellos = 4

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

// handshake is in one of four states: idle, scheduled (startAt), waiting for a Welcome (hellos),
// or waiting for the disk (grant).
type handshake struct {
	startAt media.Instant // media.Never unless a handshake is scheduled
	// hellos has one Hello for each token, oldest first. Nodes that are cut off from each other issue different tokens.
	hellos []pendingHello
	grant  *grant

	sessionID    wire.SessionID
	token        wire.Token
	nextHelloAt  media.Instant
	refusal      error // of the latest answer
	refusalDelay time.Duration
	// previousRoundTrip is how long the previous Hello waited for its answer.
	previousRoundTrip time.Duration
	// isSpeculative says that the latest Reset was a wire.ResetOwnerLate, so the session may still be valid.
	isSpeculative bool
}

type pendingHello struct {
	*wire.Initiator
	firstSentAt media.Instant
	key         wire.PrivateKey
}

type grant struct {
	welcome  wire.Welcome
	session  *wire.Session
	deadline media.Instant
}

func (h *handshake) getDeadline() media.Instant {
	switch {
	case h.hellos != nil:
		return h.nextHelloAt
	case h.grant != nil:
		return h.grant.deadline
	default:
		return h.startAt
	}
}

// wasInterrupted reports whether the Hello waited much longer than the link takes, as in an outage.
func (h *handshake) wasInterrupted(now media.Instant, hello pendingHello) bool {
	return now.Sub(hello.firstSentAt) > 2*max(media.SettledUncertainty, h.previousRoundTrip)
}

// scheduleHello schedules a new Hello in response to the answer to previous.
func (h *handshake) scheduleHello(now media.Instant, previous pendingHello) {
	h.previousRoundTrip, h.startAt = now.Sub(previous.firstSentAt), now
}

func (h *handshake) findHello(isMatch func(pendingHello) bool) (hello pendingHello, isFound bool) {
	if index := slices.IndexFunc(h.hellos, isMatch); index >= 0 {
		return h.hellos[index], true
	}
	return pendingHello{}, false
}

func (h *handshake) findHelloByID(id wire.SessionID) (pendingHello, bool) {
	return h.findHello(func(hello pendingHello) bool { return hello.ID() == id })
}

// selectHello returns the Hello with token, or else the newest. There must be one.
func (h *handshake) selectHello(token wire.Token) pendingHello {
	if hello, isFound := h.findHello(func(hello pendingHello) bool { return hello.Token() == token }); isFound {
		return hello
	}
	return h.hellos[len(h.hellos)-1]
}

// requestHandshake schedules a handshake unless one is under way. A session goes on until it ends.
func (c *Core) requestHandshake(now media.Instant) {
	if c.handshake.getDeadline() == media.Never {
		c.handshake.startAt = now
	}
}

// cancelSpeculativeHandshake stops the Hellos for a takeover once the late owner acks again.
func (c *Core) cancelSpeculativeHandshake(now media.Instant) {
	if h := &c.handshake; h.isSpeculative && h.hellos != nil && !c.sender.SuspectsNodeFault(now) {
		h.hellos, h.isSpeculative = nil, false
	}
}

func (c *Core) advanceHandshake(now media.Instant) {
	h := &c.handshake
	if now >= h.startAt {
		c.startHandshake(now)
	}
	if h.hellos != nil && now >= h.nextHelloAt {
		c.alternateSilentKey(now)
		interval := min(max(now.Sub(h.hellos[len(h.hellos)-1].firstSentAt)/helloIntervalDivisor, minHelloInterval), maxHelloInterval)
		if c.sender.IsIdle() {
			interval *= idleHelloFactor
		}
		h.nextHelloAt = now.Add(interval)
		for i := range c.paths {
			c.paths[i].helloDue = true
		}
	}
	if h.grant != nil && (c.spool.IsStateSaved() || now >= h.grant.deadline) {
		c.startSession(now, h.grant)
		h.grant = nil
	}
}

func (c *Core) newHello(now media.Instant, token wire.Token) (pendingHello, error) {
	h := &c.handshake
	if h.sessionID++; c.session != nil && h.sessionID == c.session.ID() {
		h.sessionID++
	}
	hello := wire.Hello{
		Spool:             c.spool.ID(),
		Run:               c.run,
		Incarnation:       c.spool.Incarnation(),
		HighestEpoch:      c.spool.Metadata().HighestEpoch,
		Format:            wire.LatestFormat,
		MinFormat:         wire.MinFormat,
		SourceDelay:       c.config.SourceDelay,
		AcceptsSpeech:     true,
		AcceptsManagement: c.config.Manager != nil,
	}
	key := c.key
	key.Private = c.keys.selected
	initiator, err := wire.NewInitiator(key, h.sessionID, token, hello, c.config.Random)
	return pendingHello{initiator, now, key.Private}, err
}

func (c *Core) startHandshake(now media.Instant) {
	h := &c.handshake
	// The Hello that may already wait at the successor saves that node a second one.
	hello := c.successor.hello
	if !c.successor.hasCurrentHello(now) || hello.Token() != h.token || hello.key != c.keys.selected {
		var err error
		if hello, err = c.newHello(now, h.token); err != nil {
			c.postponeHandshake(now, err)
			return
		}
	}
	h.hellos = append(h.hellos[max(0, len(h.hellos)+1-maxPendingHellos):], hello)
	h.startAt, h.nextHelloAt = media.Never, now
	for i := range c.paths {
		c.paths[i].token = h.token
		c.paths[i].restartRebindTimer(now)
	}
}

// postponeHandshake reports reason and tries again after a growing delay.
func (c *Core) postponeHandshake(now media.Instant, reason error) {
	h := &c.handshake
	h.refusalDelay = min(max(2*h.refusalDelay, minRefusalDelay), maxRefusalDelay)
	h.hellos, h.refusal, h.startAt = nil, reason, now.Add(h.refusalDelay)
	if report := c.config.Observer.OnRefusal; report != nil {
		report(now, reason)
	}
}

func (c *Core) handleReset(now media.Instant, path int, port bond.PortIndex, datagram []byte) {
	h := &c.handshake
	reset, err := wire.ParseReset(datagram)
	if reset.Reason == wire.ResetStandby {
		c.handleStandbyReply(now, path, port, &reset)
		return
	}
	if reset.Reason == wire.ResetPartitioned {
		if c.session != nil && reset.Session == c.session.ID() {
			c.sender.AbandonPort(now, wire.PathID(path), port)
		}
		return
	}
	hello, answersHello := h.findHelloByID(reset.Session)
	// A Hello that a slow path delivers after its session began gets a Reset with the session's ID.
	answersData := c.session != nil && reset.Session == c.session.ID() &&
		(reset.Reason == wire.ResetUnknownSession || reset.Reason == wire.ResetOwnerLate && c.sender.SuspectsNodeFault(now))
	answersEndedSession := reset.Session == c.endedSessionID && reset.Reason == wire.ResetUnknownSession
	if err != nil || !answersHello && !answersData && !answersEndedSession {
		return
	}
	if !answersData || !c.moveToStandbyPort(now, path, reset.Token) {
		c.notePathAlive(now, path, port)
	}
	switch {
	case answersData:
		h.token, h.isSpeculative = reset.Token, reset.Reason == wire.ResetOwnerLate
		if !h.isSpeculative && h.getDeadline() == media.Never {
			c.selectLikelyKey(now)
		}
		c.requestHandshake(now)
	case !answersHello:
		// The answer to a probe of the ended session shows only that its port works.
	case reset.Reason == wire.ResetUnknownKey:
		// A Reset is not authenticated, so it never ends a session. One address may also have been
		// given to another cluster.
		c.sender.RebindPath(wire.PathID(path))
		c.postponeHandshake(now, RefusalError{})
	case reset.Token != h.selectHello(reset.Token).Token():
		h.token = reset.Token
		h.scheduleHello(now, hello)
	case reset.Token != c.paths[path].token:
		c.paths[path].token, c.paths[path].helloDue = reset.Token, true
	}
}

func (c *Core) handleWelcome(now media.Instant, path int, port bond.PortIndex, id wire.SessionID, datagram []byte) {
	h := &c.handshake
	hello, isPending := h.findHelloByID(id)
	if waiting := c.successor.hello; waiting.Initiator != nil && waiting.ID() == id {
		hello, isPending = waiting, true
	}
	if !isPending {
		return
	}
	welcome, session, err := hello.ReadWelcome(datagram)
	if err != nil {
		return
	}
	h.hellos, h.startAt, h.isSpeculative = nil, media.Never, false
	if c.successor.hello = (pendingHello{}); !c.moveToStandbyPort(now, path, hello.Token()) {
		c.notePathAlive(now, path, port)
	}
	if welcome.Refusal == 0 && welcome.Format < wire.MinFormat {
		// A node that speaks only format 0 ignores Hello.MinFormat.
		welcome.Refusal = wire.RefusalUnsupportedVersion
	}
	switch {
	case welcome.Refusal == wire.RefusalWrongKey && c.selectNextKey(now, hello.key):
		h.scheduleHello(now, hello)
		return
	case welcome.Refusal != 0:
		c.endSession()
		c.onlineUntil = now
		c.sender.RebindPath(wire.PathID(path)) // This path's edge may have stale records.
		c.postponeHandshake(now, RefusalError{welcome.Refusal})
		return
	case welcome.Epoch < c.spool.Metadata().HighestEpoch:
		// This path's edge routes to a stale owner.
		c.sender.RebindPath(wire.PathID(path))
		h.startAt = now.Add(minHelloInterval)
		return
	case !c.clock.isMeasured && h.wasInterrupted(now, hello):
		// The first measurement dates the whole backlog. This link answers a new Hello at once.
		h.scheduleHello(now, hello)
		return
	}
	c.acceptKey(hello.key)
	c.moveToSuccessor(now, hello.Token())
	c.endSession()
	c.onlineUntil = now.Add(offlineTimeout)
	c.RaiseHighestEpoch(welcome.Epoch)
	if welcome.Incarnation != c.spool.Incarnation() {
		c.spool.Bind(welcome.Incarnation, c.firstUnsent)
	}
	c.clock.addMeasurement(hello.firstSentAt, now, welcome.ClusterTime, welcome.TimeUncertainty)
	c.spool.SetWithheld(welcome.Withheld)
	h.refusal, h.refusalDelay, h.grant = nil, 0, &grant{welcome, session, now.Add(stateSaveTimeout)}
}

func (c *Core) startSession(now media.Instant, granted *grant) {
	welcome := &granted.welcome
	c.session, c.nextStatusAt = granted.session, now
	c.report.statusCount = 0
	c.management.startSession(now)
	c.info = SessionInfo{welcome.Epoch, welcome.Incarnation, welcome.OwnerNode, welcome.OwnerProcess, welcome.Provisional}
	c.startOwnerSearches(now, welcome)
	c.startStandbySearches(now.Add(standbySearchDelay))
	c.sender.StartSession(now, bond.Session{
		ResumeAfter:    welcome.ResumeAfter(),
		Held:           media.NewSequenceSet(welcome.Held...),
		Unacknowledged: c.spool.Sendable(),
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

// RaiseHighestEpoch makes the Core refuse sessions of epochs below epoch.
func (c *Core) RaiseHighestEpoch(epoch media.Epoch) {
	if metadata := c.spool.Metadata(); epoch > metadata.HighestEpoch {
		metadata.HighestEpoch = epoch
		c.spool.SetMetadata(metadata)
	}
}

// SpoolID returns the identity with which the Core connects.
func (c *Core) SpoolID() media.SpoolID { return c.spool.ID() }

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

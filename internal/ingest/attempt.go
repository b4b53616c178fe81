package ingest

import (
	"bytes"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

const (
	maxAttempts = 4
	// attemptTimeout is how long a Hello waits for a decision.
	attemptTimeout = 5 * time.Second
	// maxRoundTrip is how long an answered attempt waits for its session's first packet.
	maxRoundTrip = time.Minute
	// restartTimeout is how long a run must be silent before another run of its spool replaces it.
	// Two runs that both keep sending are copies of one disk.
	restartTimeout = time.Second
)

// attempt is a handshake from its first Hello to its session's first data packet.
type attempt struct {
	helloBody []byte
	routes    [wire.MaxPaths]route
	expiresAt media.Instant
	// handshake is nil while the Hello is queued.
	handshake  *wire.Handshake
	hasClaimed bool
	isAnswered bool
	// session is set if the answer granted one.
	session *session
}

// waitPeriod is an unbroken period, within one epoch, in which Hellos have waited for a decision.
type waitPeriod struct {
	epoch      media.Epoch
	start, end media.Instant
}

// extend starts a new period after an epoch change, or after a break such as a pause of this node.
func (w *waitPeriod) extend(now media.Instant, epoch media.Epoch) {
	if epoch != w.epoch || now.Sub(w.end) > restartTimeout {
		w.epoch, w.start = epoch, now
	}
	w.end = now
}

func (c *camera) findAttempt(hello []byte) *attempt {
	for _, a := range c.attempts {
		if bytes.Equal(a.helloBody, hello[wire.HeaderSize:]) {
			return a
		}
	}
	return nil
}

func (c *camera) addAttempt(a *attempt) {
	if len(c.attempts) == maxAttempts {
		c.attempts = slices.Delete(c.attempts, 0, 1)
	}
	c.attempts = append(c.attempts, a)
	c.deadline = min(c.deadline, a.expiresAt)
}

// advanceAttempts answers the attempts that can be decided, and returns when to call it again.
func (c *camera) advanceAttempts() media.Instant {
	deadline := media.Never
	c.attempts = slices.DeleteFunc(c.attempts, func(a *attempt) bool { return a.expiresAt <= c.shard.now })
	for _, a := range c.attempts {
		deadline = min(deadline, a.expiresAt)
		if a.handshake != nil && !a.isAnswered {
			c.decideAttempt(a)
			deadline = c.shard.now
		}
	}
	return deadline
}

// decideAttempt grants or refuses a, or leaves it waiting.
func (c *camera) decideAttempt(a *attempt) {
	owners, hello := c.shard.ownership, a.handshake.Hello
	record, exists := owners.Lookup(c.id)
	if exists {
		c.wait.extend(c.shard.now, record.Epoch)
	}
	switch {
	case !exists:
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalUnknownCamera})
	case record.PublicKey != a.handshake.PublicKey:
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalWrongKey})
	case record.Revoked:
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalRevoked})
	case !hasOwner(record):
		if !a.hasClaimed {
			a.hasClaimed = true
			owners.Claim(c.id, hello.Spool)
		}
	case a.handshake.Token != c.shard.getToken(record):
		// The Hello arrived before the camera had an owner. Its next copy gets the owner's token.
		a.expiresAt = c.shard.now
	case c.mayReplaceSession(hello, record):
		if grant, err := owners.Admit(c.id, ownership.Request{PublicKey: a.handshake.PublicKey, Hello: hello}); err == nil {
			c.grantAttempt(a, grant)
		}
	case c.isHeldAgainst(hello):
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalAlreadyConnected})
	}
}

// mayReplaceSession decides between agents that hold the same key. The enrolled spool always wins.
func (c *camera) mayReplaceSession(hello wire.Hello, record *ownership.Record) bool {
	isEnrolled := hello.Spool == record.EnrolledSpool || record.EnrolledSpool == 0
	silence := c.shard.now.Sub(c.lastContactAt)
	// The silence may be this node's doing, so the enrolled agent gets time to return.
	hasWaited := c.shard.now.Sub(c.wait.start) > connectedTimeout
	switch {
	case c.session == nil:
		return isEnrolled || hasWaited
	case c.session.hello.Run == hello.Run:
		return true
	case c.session.hello.Spool == hello.Spool:
		return silence > restartTimeout
	default:
		return isEnrolled || silence > connectedTimeout && hasWaited
	}
}

// isHeldAgainst reports whether the current session is active enough to refuse hello.
func (c *camera) isHeldAgainst(hello wire.Hello) bool {
	switch {
	case c.session == nil:
		return false
	case c.session.hello.Spool == hello.Spool:
		return c.lastContactAt.Sub(c.wait.start) > restartTimeout
	default:
		return c.shard.now.Sub(c.lastContactAt) <= connectedTimeout
	}
}

func (c *camera) grantAttempt(a *attempt, grant ownership.Grant) {
	self := c.shard.peers.self
	welcome := wire.Welcome{
		Epoch: grant.Epoch, Incarnation: grant.Incarnation, Provisional: grant.Provisional, LastLive: grant.LastLive[media.SeriesMain],
		Held: limitRanges(grant.Held), Withheld: limitRanges(grant.Withheld), OwnerNode: uint16(self.Node), OwnerProcess: uint64(self.Process),
	}
	welcome.ClusterTime, welcome.TimeUncertainty = c.shard.config.Mesh.ClusterTime()
	if keys := c.answerAttempt(a, welcome); keys != nil {
		a.session = newSession(c, keys, a.handshake.Hello, grant)
	}
}

// limitRanges returns the last ranges that fit a Welcome.
func limitRanges[Range any](ranges []Range) []Range {
	return ranges[max(0, len(ranges)-wire.MaxRanges):]
}

// answerAttempt sends welcome on every path from which the Hello came.
func (c *camera) answerAttempt(a *attempt, welcome wire.Welcome) *wire.Session {
	s := c.shard
	keys, err := a.handshake.Answer(welcome)
	if err != nil {
		s.config.Logger.Warn("handshake failed", "camera", c.id, "error", err)
		a.expiresAt = s.now
		return nil
	}
	if welcome.Refusal != 0 {
		s.metrics.refusedHandshakes.Inc()
	}
	a.isAnswered, a.expiresAt = true, s.now.Add(maxRoundTrip)
	for path := range a.routes {
		if a.routes[path].edge != 0 {
			s.sendReply(&a.routes[path], a.handshake.AppendWelcome(s.datagram[:0], wire.PathID(path)))
		}
	}
	return keys
}

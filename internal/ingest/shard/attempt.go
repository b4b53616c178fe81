package shard

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

const (
	maxAttempts = 4
	// attemptTimeout is how long a Hello waits for a decision.
	attemptTimeout = 5 * time.Second
	// recentHelloAge is the age up to which a waiting Hello shows that the agent misses its owner.
	recentHelloAge = time.Second
	// maxRoundTrip is how long an answered attempt waits for its session's first packet.
	maxRoundTrip = time.Minute
)

// attempt is a handshake from its first Hello to its session's first data packet.
type attempt struct {
	camera    *camera
	helloBody []byte
	routes    [wire.MaxPaths]route
	expiresAt media.Instant
	// handshake is nil while the Hello is queued.
	handshake *wire.Handshake
	// reportedRecord is the last record that the attempt asked the coordinator to change.
	reportedRecord *record.Record
	isAnswered     bool
	isUploader     bool
	// session is set if the answer granted one.
	session *session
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
			// A Hello at another member than the owner waits for a record or a late node, and Poll notices both.
			if c.decideAttempt(a); !c.entry.hasOwner() || c.entry.Owner == c.shard.self {
				deadline = c.shard.now
			}
		}
	}
	return deadline
}

// decideAttempt grants or refuses a, or leaves it waiting.
func (c *camera) decideAttempt(a *attempt) {
	record, hello := c.entry.record, a.handshake.Hello
	c.wait.extend(c.shard.now, record.Epoch)
	c.entry.agentEpoch = hello.HighestEpoch
	format, hasCommonFormat := hello.SelectFormat()
	a.isUploader = c.entry.isUploaderKey(a.handshake.PublicKey)
	switch {
	case record.GetSessionKey() != a.handshake.PublicKey && !a.isUploader:
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalWrongKey})
	case record.Revoked:
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalRevoked})
	case !hasCommonFormat:
		if !c.entry.hasLoggedFormat {
			c.entry.hasLoggedFormat = true
			c.shard.config.Logger.Warn("refused an agent with an unsupported transport format; install this node's release on the device, "+
				"which then uploads its spool", "camera", c.id, "agent_format", hello.Format, "min_format", wire.MinFormat)
		}
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalUnsupportedVersion})
	case !record.IsAssigned():
		c.requestChange(a, coordinator.Report{Spool: hello.Spool})
	case a.handshake.Token != c.shard.computeToken(c.entry):
		// The Hello arrived before the camera had an owner. Its next copy gets the owner's token.
		a.expiresAt = c.shard.now
	case record.Owner != c.shard.self:
		if c.shard.isOwnerLate(c.entry) && c.shard.now.Sub(c.lastHelloAt) < recentHelloAge {
			c.requestChange(a, coordinator.Report{IsOwnerMissed: true})
		}
	case a.isUploader:
		c.admitAttempt(a, format)
	case c.mayReplaceSession(hello) && c.isFenced(hello.Spool):
		if !record.KnowsSpool(hello.Spool) { // Only a listed spool can be approved.
			c.requestChange(a, coordinator.Report{Spool: hello.Spool})
		}
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalNotEnrolled})
	case c.mayReplaceSession(hello):
		c.admitAttempt(a, format)
	case c.shouldRejectHello(hello):
		if hello.Spool == c.session.hello.Spool && !record.HasReplacedSpool {
			c.shard.config.Logger.Warn("two devices use copies of one spool; rotate the camera's key", "camera", c.id)
			c.requestChange(a, coordinator.Report{HasCopiedSpool: true})
		}
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalAlreadyConnected})
	}
}

// admitAttempt grants a if the current epoch can, and otherwise asks for one that can.
func (c *camera) admitAttempt(a *attempt, format uint8) {
	record, hello := c.entry.record, a.handshake.Hello
	grantSession := c.shard.replicator.GrantSession
	if a.isUploader {
		grantSession = c.shard.replicator.GrantUpload
	}
	grant, err := grantSession(c.id, hello)
	if required, ok := errors.AsType[replication.EpochTooLowError](err); ok {
		c.requestChange(a, coordinator.Report{MinEpoch: required.MinEpoch})
	}
	if errors.Is(err, replication.ErrEpochLimit) {
		c.shard.config.Logger.Error("refusing a camera", "camera", c.id, "error", err)
		c.answerAttempt(a, wire.Welcome{Refusal: wire.RefusalEpochLimit})
	}
	if err != nil {
		return
	}
	if !record.KnowsSpool(hello.Spool) && !a.isUploader {
		c.requestChange(a, coordinator.Report{Spool: hello.Spool})
	}
	c.grantAttempt(a, negotiatedParameters{hello, grant, format, a.handshake.PublicKey})
}

// requestChange sends report once per attempt and record.
func (c *camera) requestChange(a *attempt, report coordinator.Report) {
	if a.reportedRecord != c.entry.record {
		a.reportedRecord = c.entry.record
		c.shard.sendReport(c.entry, report)
	}
}

func (c *camera) grantAttempt(a *attempt, t negotiatedParameters) {
	s := c.shard
	welcome := wire.Welcome{
		Format:       t.format,
		Epoch:        t.grant.Epoch,
		Incarnation:  t.grant.Incarnation,
		Provisional:  t.grant.Provisional,
		Held:         t.grant.Held,
		Withheld:     t.grant.Withheld,
		OwnerNode:    uint16(s.self.Node),
		OwnerProcess: uint64(s.self.Process),
		OwnerAddress: s.config.OwnAddress,
		NodeCount:    s.countSearchedNodes(),
	}
	welcome.AllowsLargePackets = true
	welcome.SetResumeAfter(t.grant.LastLive)
	welcome.ClusterTime, welcome.TimeUncertainty = s.config.Network.ClusterTime()
	if keys := c.answerAttempt(a, welcome); keys != nil {
		a.session = newSession(c, keys, t)
		a.session.agentEpoch = t.grant.Epoch
	}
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
		s.statistics.RefusedHandshakes++
	}
	a.isAnswered, a.expiresAt = true, s.now.Add(maxRoundTrip)
	for path := range a.routes {
		if a.routes[path].edge != 0 {
			s.sendReply(&a.routes[path], a.handshake.AppendWelcome(s.datagram[:0], wire.PathID(path)))
		}
	}
	return keys
}

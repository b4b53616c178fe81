package shard

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Limits, per shard or per camera, on Hellos that need public-key operations. Agents retry.
const (
	maxQueuedHellos = 2048
	// maxHellosPerPoll keeps a reconnect storm from delaying the cameras that are streaming.
	maxHellosPerPoll          = 8
	unknownKeyHellosPerSecond = 50
	cameraHellosPerSecond     = 8
)

// queuedHello waits for its public-key operations.
type queuedHello struct {
	datagram
	// attempt is nil if the Hello's MAC is not that of the camera's current key.
	attempt *attempt
	// isWatched puts the Hello ahead of those without it.
	isWatched bool
}

// computeToken returns the token that a Hello must carry. It changes with every session and process, so
// a Hello that led to a session cannot be replayed. A camera without an owner needs none, since its
// Hello leads only to a claim or a refusal.
func (s *Shard) computeToken(e *entry) wire.Token {
	if !e.hasOwner() {
		return 0
	}
	var input [len(s.tokenKey) + 12]byte
	binary.BigEndian.PutUint32(input[:], uint32(e.record.Camera))
	binary.BigEndian.PutUint64(input[4:], e.sessionCount)
	copy(input[12:], s.tokenKey[:])
	digest := sha256.Sum256(input[:])
	return wire.Token(binary.BigEndian.Uint64(digest[:]))
}

// takeRateToken runs limiter on the shard's time.
func (s *Shard) takeRateToken(limiter *rate.Limiter) bool {
	return limiter.AllowN(time.Unix(0, int64(s.now)), 1)
}

// handleHello does the checks that need no public-key operation, and queues the Hello for the rest.
func (s *Shard) handleHello(e *entry, d *datagram) {
	if e == nil || !e.verifyHelloMAC(d.data) {
		s.queueHello(d, nil, s.takeRateToken(s.unknownKeyLimit))
		return
	}
	if token, _ := wire.ParseHelloToken(d.data); e.hasOwner() && token != s.computeToken(e) {
		s.group.CountDrops(DropStaleToken, 1)
		s.sendReset(d, wire.ResetStaleToken, s.computeToken(e))
		return
	}
	c := s.getOrCreateCamera(e)
	c.lastHelloAt = s.now
	a := c.findAttempt(d.data)
	if a == nil {
		a = &attempt{camera: c, helloBody: bytes.Clone(d.data[wire.HeaderSize:]), expiresAt: s.now.Add(attemptTimeout)}
		if !s.queueHello(d, a, s.takeRateToken(c.helloLimit)) {
			return
		}
		c.addAttempt(a)
	}
	a.routes[d.header.Path] = d.route
	switch {
	case a.isAnswered:
		s.sendReply(&d.route, a.handshake.AppendWelcome(s.datagram[:0], d.header.Path))
	case a.handshake != nil && c.session != nil && !c.mayReplaceSession(a.handshake.Hello):
		// The Hello waits for the silence of that session. With no answer, the agent would give up a port that works.
		s.sendReset(d, wire.ResetStaleToken, s.computeToken(e))
	}
}

func (s *Shard) queueHello(d *datagram, a *attempt, isWithinRate bool) bool {
	if !isWithinRate || len(s.queuedHellos) == maxQueuedHellos {
		s.group.CountDrops(DropRateLimited, 1)
		return false
	}
	demand := s.config.Demand(d.header.Camera) | s.replicator.Status(d.header.Camera).Demand
	queued := queuedHello{*d, a, a != nil && demand.Has(media.DemandWatched)}
	queued.data = bytes.Clone(d.data)
	index := len(s.queuedHellos)
	if queued.isWatched {
		index = sort.Search(index, func(i int) bool { return !s.queuedHellos[i].isWatched })
	}
	s.queuedHellos = slices.Insert(s.queuedHellos, index, queued)
	return true
}

func (s *Shard) readQueuedHellos() {
	count := min(len(s.queuedHellos), maxHellosPerPoll)
	for _, hello := range s.queuedHellos[:count] {
		switch handshake, err := s.group.responder.ReadHello(hello.data); {
		case err != nil:
			s.group.CountDrops(DropUnauthenticated, 1)
			s.sendReset(&hello.datagram, wire.ResetUnknownKey, 0)
		case hello.attempt != nil:
			hello.attempt.handshake = handshake
			hello.attempt.camera.deadline = s.now
		default:
			s.refuseUnknownKey(&hello.datagram, handshake)
		}
	}
	s.queuedHellos = slices.Delete(s.queuedHellos, 0, count)
}

// refuseUnknownKey tells an agent with another key than the camera's why it is refused. It keeps no state.
func (s *Shard) refuseUnknownKey(hello *datagram, handshake *wire.Handshake) {
	if s.lacksQuorum { // The key may be newer than the record.
		s.group.CountDrops(DropUnauthenticated, 1)
		return
	}
	refusal := wire.RefusalWrongKey
	if e := s.findEntry(hello.header.Camera); e == nil {
		refusal = wire.RefusalUnknownCamera
	} else if e.record.GetSessionKey() == handshake.PublicKey || e.isUploaderKey(handshake.PublicKey) {
		s.group.CountDrops(DropUnauthenticated, 1)
		return
	}
	if _, err := handshake.Answer(wire.Welcome{Refusal: refusal}); err == nil {
		s.statistics.RefusedHandshakes++
		s.sendReply(&hello.route, handshake.AppendWelcome(s.datagram[:0], hello.header.Path))
	}
}

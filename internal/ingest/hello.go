package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

// Limits, per shard or per camera, on Hellos that need public-key operations. Agents retry.
const (
	maxQueuedHellos = 2048
	// maxHellosPerPoll keeps a reconnect storm from delaying the cameras that are streaming.
	maxHellosPerPoll          = 4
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

// getToken returns the token that a Hello must carry. It changes with every session and process, so
// a Hello that led to a session cannot be replayed. A camera without an owner needs none, since its
// Hello leads only to a claim or a refusal.
func (s *shard) getToken(record *ownership.Record) wire.Token {
	if !hasOwner(record) {
		return 0
	}
	var input [len(s.tokenKey) + 12]byte
	copy(input[12:], s.tokenKey[:])
	binary.BigEndian.PutUint32(input[:], uint32(record.Camera))
	if c := s.cameras[record.Camera]; c != nil {
		binary.BigEndian.PutUint64(input[4:], c.sessionCount)
	}
	digest := sha256.Sum256(input[:])
	return wire.Token(binary.BigEndian.Uint64(digest[:]))
}

// handleHello does the checks that need no public-key operation, and queues the Hello for the rest.
func (s *shard) handleHello(d *datagram) {
	record, _ := s.ownership.Lookup(d.header.Camera)
	if record == nil || !wire.VerifyHelloMAC(d.data, record.PublicKey) {
		s.queueHello(d, nil, s.unknownKeyLimit.Allow())
		return
	}
	if token, _ := wire.ParseHelloToken(d.data); hasOwner(record) && token != s.getToken(record) {
		s.metrics.countDrops(dropStaleToken, 1)
		s.sendReset(d, wire.ResetStaleToken, s.getToken(record))
		return
	}
	c := s.getOrAddCamera(record.Camera)
	a := c.findAttempt(d.data)
	if a == nil {
		a = &attempt{helloBody: bytes.Clone(d.data[wire.HeaderSize:]), expiresAt: s.now.Add(attemptTimeout)}
		if !s.queueHello(d, a, c.helloLimit.Allow()) {
			return
		}
		c.addAttempt(a)
	}
	a.routes[d.header.Path] = d.route
	if a.isAnswered {
		s.sendReply(&d.route, a.handshake.AppendWelcome(s.datagram[:0], d.header.Path))
	}
}

func (s *shard) queueHello(d *datagram, a *attempt, isWithinRate bool) bool {
	if !isWithinRate || len(s.queuedHellos) == maxQueuedHellos {
		s.metrics.countDrops(dropRateLimited, 1)
		return false
	}
	queued := queuedHello{*d, a, a != nil && s.config.Viewers.IsWatched(d.header.Camera)}
	queued.data = bytes.Clone(d.data)
	index := len(s.queuedHellos)
	if queued.isWatched {
		index = sort.Search(index, func(i int) bool { return !s.queuedHellos[i].isWatched })
	}
	s.queuedHellos = slices.Insert(s.queuedHellos, index, queued)
	return true
}

func (s *shard) readQueuedHellos() {
	count := min(len(s.queuedHellos), maxHellosPerPoll)
	for _, hello := range s.queuedHellos[:count] {
		switch handshake, err := s.responder.ReadHello(hello.data); {
		case err != nil:
			s.metrics.countDrops(dropUnauthenticated, 1)
			s.sendReset(&hello.datagram, wire.ResetUnknownKey, 0)
		case hello.attempt != nil:
			hello.attempt.handshake = handshake
			s.cameras[hello.header.Camera].deadline = s.now
		default:
			s.refuseUnknownKey(&hello.datagram, handshake)
		}
	}
	s.queuedHellos = slices.Delete(s.queuedHellos, 0, count)
}

// refuseUnknownKey tells an agent with another key than the camera's why it is refused. It keeps no state.
func (s *shard) refuseUnknownKey(hello *datagram, handshake *wire.Handshake) {
	refusal := wire.RefusalWrongKey
	if record, exists := s.ownership.Lookup(hello.header.Camera); !exists {
		refusal = wire.RefusalUnknownCamera
	} else if record.PublicKey == handshake.PublicKey {
		s.metrics.countDrops(dropUnauthenticated, 1)
		return
	}
	if _, err := handshake.Answer(wire.Welcome{Refusal: refusal}); err == nil {
		s.metrics.refusedHandshakes.Inc()
		s.sendReply(&hello.route, handshake.AppendWelcome(s.datagram[:0], hello.header.Path))
	}
}

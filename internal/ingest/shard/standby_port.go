package shard

import (
	"example.com/fieldcam/internal/wire"
)

// isSuccessor reports whether this node takes the camera of e, which may be nil, over when its owner fails.
func (s *Shard) isSuccessor(e *entry) bool {
	return e.hasOwner() && e.Replica == s.self && !s.isPartitioned
}

// answerStandbyQuery gives the agent of a watched camera the token for its next Hello, which saves a round trip at a takeover.
func (s *Shard) answerStandbyQuery(e *entry, d *datagram) {
	if s.isSuccessor(e) {
		s.sendReset(d, wire.ResetStandby, s.computeToken(e))
		e.wakeRoute = &wakeRoute{route: d.route, keepalive: d.header, isRepeated: true}
	}
}

// isStandbyHello reports whether d is a Hello with this node's token, although another node owns the camera. Its agent misses
// the owner, so a copy waits here for a takeover, also if the owner's heartbeats are not late yet. The owner still gets it,
// because the agent may have the token from an earlier suspicion, and then needs the owner's.
func (s *Shard) isStandbyHello(e *entry, d *datagram) bool {
	if d.header.Type != wire.TypeHello || !s.isSuccessor(e) {
		return false
	}
	token, err := wire.ParseHelloToken(d.data)
	return err == nil && token == s.computeToken(e)
}

// answerUnknownSession asks the agent of e, which may be nil, for a handshake. An owner that is cut off from the other members and from
// most nodes sends it to another node instead: the session is probably its successor's, which a handshake would end.
func (s *Shard) answerUnknownSession(e *entry, d *datagram) {
	if s.missesMostNodes && e.hasOwner() && e.Owner == s.self && s.findHealth(e.Replica) == nil && s.findHealth(e.Standby) == nil {
		s.sendReset(d, wire.ResetPartitioned, 0)
	} else {
		s.sendReset(d, wire.ResetUnknownSession, s.computeToken(e))
	}
}

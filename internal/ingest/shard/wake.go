package shard

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// wakeRoute is the NAT mapping that an idle agent keeps to a member other than its owner. Nothing authenticates it, so it gets only a Reset,
// which is a hint, and only one.
type wakeRoute struct {
	route route
	// keepalive is the header of the agent's owner query.
	keepalive wire.Header
	// isRepeated says that the route has sent two keepalives, which together are larger than the Reset.
	isRepeated bool
}

// noteKeepalive takes an owner query that this node does not answer.
func (s *Shard) noteKeepalive(e *entry, d *datagram) {
	if e.hasOwner() && e.Owner != s.self && e.HasMember(s.self) {
		if e.wakeRoute == nil {
			e.wakeRoute = &wakeRoute{}
		}
		*e.wakeRoute = wakeRoute{d.route, d.header, e.wakeRoute.route == d.route}
	}
}

// wakeAfterTakeover starts the handshake of a watched camera that was idle at its former owner. Its agent would otherwise need a
// heartbeat and a timeout to miss that owner.
func (s *Shard) wakeAfterTakeover(e *entry) {
	if e.wakeRoute == nil || e.Owner != s.self || !s.config.Demand(e.record.Camera).Has(media.DemandWatched) {
		return
	}
	if e.wakeRoute.isRepeated && (e.camera == nil || e.camera.session == nil) {
		s.sendReset(&datagram{header: e.wakeRoute.keepalive, route: e.wakeRoute.route}, wire.ResetUnknownSession, s.computeToken(e))
	}
	e.wakeRoute = nil
}

package core

import (
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Each path of a watched camera keeps a source port that lands on the owner's successor, and the agent keeps that node's token.
// When an ack is overdue, a Hello leaves from those ports at once. The session goes on meanwhile, and the paths search as usual,
// so a false alarm or an outdated port costs only that datagram. See journal/standby-port.md.
const (
	// standbySearchDelay keeps the search out of a session's first round trips, in which the sender assumes a viewer.
	standbySearchDelay = time.Second
	// standbyHelloLifetime is how long one Hello serves for further alarms. A node keeps it for 5 s.
	standbyHelloLifetime = 4 * time.Second
	// standbyHelloInterval limits each kind of alarm, since a lost ack can cause one. The successor counts one for a second.
	standbyHelloInterval = 700 * time.Millisecond
)

// standbyPort is one path's port to the successor.
type standbyPort struct {
	search            nodeSearch
	port              bond.PortIndex
	isValid, helloDue bool
}

// successor is what the agent knows of the node that would take over.
type successor struct {
	// epoch and address are those for which the searches were started.
	epoch   media.Epoch
	address string
	token   wire.Token
	// hello has a nil Initiator until the first alarm.
	hello pendingHello
	// isMissingAcks is the latest result of bond.Sender.MissesAllAcks.
	isMissingAcks                      bool
	nextEarlyHelloAt, nextStallHelloAt media.Instant
}

func (c *Core) startStandbySearches(startAt media.Instant) {
	c.successor = successor{epoch: c.info.Epoch, address: c.getSuccessorAddress()}
	for index := range c.paths {
		c.paths[index].standby = standbyPort{search: nodeSearch{nextQueryAt: startAt}}
	}
}

// getSuccessorAddress returns the second announced address, or the only one.
func (c *Core) getSuccessorAddress() string {
	addresses := c.listAddresses(true)
	return addresses[min(1, len(addresses)-1)]
}

// followSuccessor starts the searches again if a notice has changed the camera's members. The next change often follows soon.
func (c *Core) followSuccessor(now media.Instant) {
	if c.successor.epoch != c.info.Epoch || c.successor.address != c.getSuccessorAddress() {
		c.startStandbySearches(now)
	}
}

// hasStandbyPort reports whether the path has a validated port to the successor that is still open.
func (c *Core) hasStandbyPort(id wire.PathID) bool {
	p := &c.paths[id]
	return p.isUp && p.standby.isValid && p.ports.GetPort(p.standby.port) != nil
}

// buildStandbyQuery returns a query that is due. It requires a session.
func (c *Core) buildStandbyQuery(now media.Instant, buffer []byte) (Datagram, bool) {
	for index := range c.paths {
		p := &c.paths[index]
		if now < p.standby.search.nextQueryAt || !c.sender.IsWatched() || !c.canSearchNodes(index) {
			continue
		}
		port, isValid := p.standby.port, c.hasStandbyPort(wire.PathID(index))
		switch p.standby.search.advance(now, max(c.owner.nodeCount, 1)) {
		case searchFailed:
			p.standby.isValid = false
			continue
		case queryNewPort:
			isValid = false
		}
		if !isValid {
			port = c.openPort(now, index, c.successor.address, nil)
		}
		return c.routeFromPort(now, index, port, wire.AppendStandbyQuery(buffer[:0], c.key.Camera, c.session.ID(), wire.PathID(index))), true
	}
	return Datagram{}, false
}

// handleStandbyReply ends the path's search. A new token comes from another node or process, which the other paths must find too.
func (c *Core) handleStandbyReply(now media.Instant, path int, port bond.PortIndex, reply *wire.Reset) {
	p := &c.paths[path]
	if c.session == nil || reply.Session != c.session.ID() || p.standby.search.queryCount == 0 {
		return
	}
	if reply.Token != c.successor.token {
		c.successor.token, c.successor.hello = reply.Token, pendingHello{}
		for index := range c.paths {
			if other := &c.paths[index].standby; other.isValid {
				*other = standbyPort{}
			}
		}
	}
	p.standby = standbyPort{search: nodeSearch{nextQueryAt: now.Add(minSearchInterval)}, port: port, isValid: true}
}

// buildStandbyHello returns a Hello for the successor: on one path as soon as an ack is overdue, so that it is there when the
// owner's heartbeats become late, and on each path once all have stalled. It requires a session.
func (c *Core) buildStandbyHello(now media.Instant, buffer []byte) (Datagram, bool) {
	s := &c.successor
	isMissingAcks := c.sender.MissesAllAcks()
	if isMissingAcks && !s.isMissingAcks && now >= s.nextStallHelloAt {
		s.nextStallHelloAt = now.Add(standbyHelloInterval)
		for index := range c.paths {
			c.paths[index].standby.helloDue = true
		}
	}
	s.isMissingAcks = isMissingAcks
	if now >= s.nextEarlyHelloAt && c.sender.IsAckOverdue(now) {
		if id, exists := c.sender.FindEarliestPath(now, c.hasStandbyPort); exists {
			c.paths[id].standby.helloDue, s.nextEarlyHelloAt = true, now.Add(standbyHelloInterval)
		}
	}
	for index := range c.paths {
		p, id := &c.paths[index], wire.PathID(index)
		if !p.standby.helloDue {
			continue
		}
		if p.standby.helloDue = false; !c.hasStandbyPort(id) {
			continue
		}
		if !s.hasCurrentHello(now) {
			hello, err := c.newHello(now, s.token)
			if err != nil {
				return Datagram{}, false
			}
			s.hello = hello
		}
		return c.routeFromPort(now, index, p.standby.port, s.hello.AppendHello(buffer[:0], id)), true
	}
	return Datagram{}, false
}

func (s *successor) hasCurrentHello(now media.Instant) bool {
	return s.hello.Initiator != nil && now.Sub(s.hello.firstSentAt) <= standbyHelloLifetime
}

// moveToSuccessor follows a Welcome. It may have come on one path only, so the others that worked before do not wait for theirs.
func (c *Core) moveToSuccessor(now media.Instant, token wire.Token) {
	for index := range c.paths {
		if c.sender.WorkedUntilLastAck(wire.PathID(index)) {
			c.moveToStandbyPort(now, index, token)
		}
	}
}

// moveToStandbyPort follows a handshake packet with token. If that is the successor's, the path goes on from the port that needs no relay.
func (c *Core) moveToStandbyPort(now media.Instant, path int, token wire.Token) (hasMoved bool) {
	if hasMoved = c.hasStandbyPort(wire.PathID(path)) && token == c.successor.token; hasMoved {
		c.sender.MovePort(now, wire.PathID(path), c.paths[path].standby.port)
		c.paths[path].restartRebindTimer(now)
	}
	return hasMoved
}

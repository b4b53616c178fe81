package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// firstReplyTimeout is the wait for a reply on the port in use, and queryInterval that for each further port.
	firstReplyTimeout = 500 * time.Millisecond
	queryInterval     = 100 * time.Millisecond
	// queriesPerNode lets 98% of searches find their node behind a load balancer that hashes source ports.
	queriesPerNode = 4
	// maxFailedSearchCount consecutive failures end a path's searches for the session.
	maxFailedSearchCount = 3
	// The interval between searches doubles after each one that fails.
	minSearchInterval = 10 * time.Second
)

// nodeSearch finds a source port whose datagrams land on one node, such as the owner, and so need no relay. It queries the port
// in use and then new ones. It repeats, because a NAT or a stall can move the path. See journal/owner-search.md.
//
// It adds nothing to Core.Deadline: a path without traffic has no relay to save.
type nodeSearch struct {
	nextQueryAt media.Instant
	// queryCount is zero between searches.
	queryCount  int
	failedCount int
}

type searchStep int

const (
	queryCurrentPort searchStep = iota
	queryNewPort
	searchFailed
)

// advance takes the step that is due among nodeCount nodes.
func (s *nodeSearch) advance(now media.Instant, nodeCount int) searchStep {
	switch s.queryCount++; {
	case s.queryCount == 1:
		s.nextQueryAt = now.Add(firstReplyTimeout)
		return queryCurrentPort
	case s.queryCount <= 1+queriesPerNode*nodeCount:
		s.nextQueryAt = now.Add(queryInterval)
		return queryNewPort
	}
	if *s = (nodeSearch{nextQueryAt: now.Add(minSearchInterval << s.failedCount), failedCount: s.failedCount + 1}); s.failedCount == maxFailedSearchCount {
		s.nextQueryAt = media.Never
	}
	return searchFailed
}

// canSearchNodes reports whether the path works over UDP. Over TLS each port would cost a connection.
func (c *Core) canSearchNodes(path int) bool {
	if p := &c.paths[path]; !p.isUp || p.anchor.route.GetTransport() == wire.TransportTLS {
		return false
	}
	_, isUsable := c.sender.GetDataPort(wire.PathID(path))
	return isUsable
}

// ownerLocation is what the Welcome says about where the owner is.
type ownerLocation struct {
	address string
	// nodeCount is zero if the owner answers no query.
	nodeCount int
}

func (c *Core) startOwnerSearches(now media.Instant, welcome *wire.Welcome) {
	c.owner = ownerLocation{welcome.OwnerAddress, int(welcome.NodeCount)}
	if c.owner.nodeCount > wire.MaxSearchedNodeCount {
		c.owner.nodeCount = 0
	}
	for index := range c.paths {
		c.paths[index].ownerSearch = nodeSearch{nextQueryAt: now}
	}
}

// buildOwnerQuery returns a query that is due. It requires a session.
func (c *Core) buildOwnerQuery(now media.Instant, buffer []byte) (Datagram, bool) {
	for index := range c.paths {
		p, id := &c.paths[index], wire.PathID(index)
		if now < p.ownerSearch.nextQueryAt || c.owner.nodeCount == 0 || !c.canSearchNodes(index) {
			continue
		}
		port, _ := c.sender.GetDataPort(id)
		switch step := p.ownerSearch.advance(now, c.owner.nodeCount); {
		case step == searchFailed:
			continue
		case (step == queryNewPort || p.anchor.address != c.owner.address) && slices.Contains(c.listAddresses(true), c.owner.address):
			port = c.openPort(now, index, c.owner.address, nil)
		case step == queryNewPort:
			port = c.sender.AllocatePort(id)
		}
		return c.routeFromPort(now, index, port, wire.AppendOwnerQuery(buffer[:0], c.key.Camera, c.session.ID(), id)), true
	}
	return Datagram{}, false
}

// handleOwnerReply ends the path's search. The reply is only a hint: the path moves once a probe from port is acked.
func (c *Core) handleOwnerReply(now media.Instant, path int, port bond.PortIndex, reply wire.Header) {
	p := &c.paths[path]
	if c.session != nil && reply.Session == c.session.ID() && p.isUp && p.ownerSearch.queryCount > 0 {
		p.ownerSearch = nodeSearch{nextQueryAt: now.Add(minSearchInterval)}
		c.sender.TryPort(wire.PathID(path), port)
	}
}

// probeOtherNodes sends each path's next probes to another node. An owner that is cut off and replaced goes on
// acknowledging packets, and only the Reset of another node shows that.
func (c *Core) probeOtherNodes(now media.Instant) {
	for index := range c.paths {
		p, id := &c.paths[index], wire.PathID(index)
		current, isUsable := c.sender.GetDataPort(id)
		if !p.isUp || !isUsable {
			continue
		}
		addresses := c.listAddresses(true)
		next := slices.Index(addresses, c.routeFromPort(now, index, current, nil).Address) + 1 + (p.nodeProbeCount+index)%max(len(addresses)-1, 1)
		p.nodeProbeCount++
		c.sender.TryPort(id, c.openPort(now, index, addresses[next%len(addresses)], nil))
	}
}

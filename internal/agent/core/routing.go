package core

import (
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// queryPort sends all of a path's route queries over UDP.
	queryPort bond.PortIndex = math.MaxUint32
	// defaultAPIPort is where the TLS fallback is tried with a stream key that names no alternatives.
	defaultAPIPort = "8443"
)

// routing connects a path to its sockets and its route search.
type routing struct {
	bind   route.Bind
	search *route.Search
	// needsRoutes says that the nodes or the routes to them have changed.
	needsRoutes bool
}

// SetBind gives a path its sockets, or reports that their network has changed. A driver that calls it uses SendDatagrams
// in place of NextDatagram. Without a Bind, a path has one route to each ingest address.
func (c *Core) SetBind(now media.Instant, path int, bind route.Bind) {
	p := &c.paths[path]
	p.ports.CloseExpired(media.Never)
	p.ports.OnClose = func(closed sourcePort) { bind.ClosePort(closed.index) }
	p.helloDue, p.anchor.route, p.routing = true, nil, &routing{bind: bind, search: route.NewSearch(now, rand.Uint32()), needsRoutes: true}
}

// NoteNewRoutes reports that a lookup has changed the result of the path's route.Bind.ListRoutes.
func (c *Core) NoteNewRoutes(path int) {
	if r := c.paths[path].routing; r != nil {
		r.needsRoutes = true
	}
}

// NotePortFailure reports that the connection of a path's port has ended.
func (c *Core) NotePortFailure(now media.Instant, path int, port bond.PortIndex) {
	c.sender.AbandonPort(now, wire.PathID(path), port)
}

// GetRoute returns the route that last carried the path's data, or nil.
func (c *Core) GetRoute(path int) *route.Route { return c.paths[path].anchor.route }

// SendDatagrams runs due timers and passes every datagram that is due to the route.Bind of its path.
func (c *Core) SendDatagrams(now media.Instant, buffer []byte) {
	for isDue := true; isDue; isDue = c.getRoutingDeadline() <= now {
		for path := range c.paths {
			c.advanceRouteSearch(now, path, buffer)
		}
		for datagram, ok := c.NextDatagram(now, buffer); ok; datagram, ok = c.NextDatagram(now, buffer) {
			if datagram.Route != nil {
				c.paths[datagram.Path].routing.bind.Send(datagram.Port, datagram.Route, datagram.Payload)
			}
		}
		for path := range c.paths {
			c.observePath(now, path)
		}
	}
}

// observePath passes the state of a path to its route search, and reports whether it has one.
func (c *Core) observePath(now media.Instant, path int) (hasSearch bool) {
	p := &c.paths[path]
	if p.routing == nil || !p.isUp {
		return false
	}
	port, isUsable := c.sender.GetDataPort(wire.PathID(path))
	if open := p.ports.GetPort(port); open != nil && isUsable && c.session != nil {
		c.confirmPort(now, path, *open)
	}
	if h := &c.handshake; c.session == nil {
		// A Reset for an unknown key is not authenticated: the address may have been given to another cluster.
		isUsable = h.hellos == nil && !errors.Is(h.refusal, RefusalError{})
	}
	p.routing.search.IsIdle = c.sender.IsIdle()
	p.routing.search.SetSilent(now, !isUsable)
	return true
}

func (c *Core) advanceRouteSearch(now media.Instant, path int, buffer []byte) {
	if !c.observePath(now, path) {
		return
	}
	p, id := &c.paths[path], wire.PathID(path)
	r, search := p.routing, p.routing.search
	provenUntil := now // Without a session, a path that is not silent has had an authenticated answer.
	if c.session != nil {
		provenUntil = c.sender.GetAckedSendTime(id)
	}
	if p.ports.CloseExpired(now); search.EndSearch(provenUntil) {
		c.closeUnusedConnections(path)
	}
	search.SetThrottled(now, c.session != nil && c.sender.IsPathThrottled(now, id))
	if isRoundDue := search.IsRoundDue(now); isRoundDue || r.needsRoutes {
		search.SetRoutes(r.bind.ListRoutes(c.listNodes(now < c.onlineUntil), isRoundDue && search.IsSilent()))
		if r.needsRoutes = false; isRoundDue {
			search.StartRound(now)
		}
	}
	for queried, nonce := search.TakeQuery(now); queried != nil; queried, nonce = search.TakeQuery(now) {
		port := queryPort
		if queried.Class.IsTLS() {
			port = c.findOrOpenPort(now, path, queried)
		}
		p.ports.SelectPort(now, port).index = port
		query := wire.AppendRouteQuery(buffer[:0], c.key.Camera, id, nonce)
		c.report.countSent(Datagram{Path: path, Port: port, Address: queried.Node, Route: queried, Payload: query})
		r.bind.Send(port, queried, query)
	}
	selected, heldUntil := search.TakeSelection(now, func(candidate *route.Route) bool {
		_, isFound := p.ports.FindPort(func(open *sourcePort) bool { return open.hasRoute(candidate) && c.sender.IsPortInUse(id, open.index) })
		return isFound
	})
	switch {
	case selected == nil:
	case search.IsSilent():
		c.sender.MovePort(now, id, c.findOrOpenPort(now, path, selected))
		c.sender.HoldPort(id, heldUntil)
		p.helloDue = true
		p.restartRebindTimer(heldUntil)
	default:
		c.sender.TryPort(id, c.findOrOpenPort(now, path, selected))
	}
}

func (p *sourcePort) hasRoute(other *route.Route) bool { return p.route != nil && *p.route == *other }

// findOrOpenPort returns a new port for selected, unless a connection over that route is open.
func (c *Core) findOrOpenPort(now media.Instant, path int, selected *route.Route) bond.PortIndex {
	port, isOpen := c.paths[path].ports.FindPort(func(open *sourcePort) bool { return open.hasRoute(selected) })
	if isOpen && selected.Class.IsTLS() {
		return port
	}
	return c.openPort(now, path, selected.Node, selected)
}

func (c *Core) closeUnusedConnections(path int) {
	c.paths[path].ports.ClosePorts(func(open *sourcePort) bool {
		return open.route.GetTransport() == wire.TransportTLS && !c.sender.IsPortInUse(wire.PathID(path), open.index)
	})
}

// confirmPort takes the port that carries the path's data.
func (c *Core) confirmPort(now media.Instant, path int, port sourcePort) {
	p := &c.paths[path]
	if port == p.anchor {
		return
	}
	if port.route != nil && p.anchor.route != nil && port.route.Class != p.anchor.route.Class {
		c.sender.ForgetPathLosses(wire.PathID(path))
	}
	if p.anchor = port; port.route != nil {
		p.routing.search.ConfirmRoute(now, port.route)
		p.routing.bind.KeepRoute(port.route)
		c.sender.SetPathOrdered(wire.PathID(path), port.route.Class.IsTLS())
	}
}

func (c *Core) handleRouteReply(now media.Instant, path int, reply wire.Header) {
	if r := c.paths[path].routing; r != nil {
		nonce, canServe := wire.ParseRouteReply(reply)
		if answered := r.search.HandleReply(now, nonce, canServe); answered != nil {
			r.bind.KeepRoute(answered)
		}
	}
}

// listNodes returns the nodes of listAddresses with their alternatives.
func (c *Core) listNodes(hasContact bool) (nodes []route.Node) {
	metadata := c.spool.Metadata()
	for _, address := range c.listAddresses(hasContact) {
		node := route.Node{Address: address}
		if index := slices.Index(metadata.Addresses, address); index >= 0 && index < len(metadata.Alternatives) {
			node.Alternatives = metadata.Alternatives[index]
		} else if index = slices.Index(c.key.Addresses, address); index >= 0 && index < len(c.key.Alternatives) {
			node.Alternatives = c.key.Alternatives[index]
		} else if host, _, err := net.SplitHostPort(address); err == nil && len(metadata.Alternatives)+len(c.key.Alternatives) == 0 {
			node.Alternatives = []string{"https://" + net.JoinHostPort(host, defaultAPIPort)}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// saveAddresses keeps the ingest addresses of a notice.
func (c *Core) saveAddresses(notice *wire.Notice) {
	metadata := c.spool.Metadata()
	if len(notice.Addresses) == 0 ||
		slices.Equal(metadata.Addresses, notice.Addresses) && slices.EqualFunc(metadata.Alternatives, notice.Alternatives, slices.Equal) {
		return
	}
	metadata.Addresses, metadata.Alternatives = notice.Addresses, notice.Alternatives
	c.spool.SetMetadata(metadata)
	for path := range c.paths {
		c.NoteNewRoutes(path)
	}
}

func (c *Core) getRoutingDeadline() media.Instant {
	deadline := media.Never
	for path := range c.paths {
		if p := &c.paths[path]; p.routing != nil && p.isUp {
			deadline = min(deadline, p.routing.search.Deadline())
		}
	}
	return deadline
}

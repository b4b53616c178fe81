package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Without a session, a path whose Hellos get no answer rebinds at a doubling interval between these
// limits. With one, the sender chooses the ports.
const (
	minRebindInterval = 400 * time.Millisecond
	maxRebindInterval = 3200 * time.Millisecond
)

// sourcePort is where the datagrams of one source port go. Its address is empty until its first one.
type sourcePort struct {
	index   bond.PortIndex
	address string
	// route is nil without a route.Bind, and while no route to address is known.
	route *route.Route
}

type path struct {
	isUp  bool
	modem *bond.Modem
	// firstAddressIndex selects among the stream key's addresses, which may be the same for all cameras.
	firstAddressIndex int
	ports             bond.PortTable[sourcePort]
	// anchor is the port that carried data last. The ports after it get the addresses after its own.
	anchor      sourcePort
	ownerSearch nodeSearch
	standby     standbyPort
	// routing is nil unless the driver has given the path a route.Bind.
	routing *routing
	// nodeProbeCount is the number of calls of probeOtherNodes.
	nodeProbeCount int
	// token selects the Hello that the path sends.
	token          wire.Token
	helloDue       bool
	rebindAt       media.Instant
	rebindInterval time.Duration
}

func (p *path) restartRebindTimer(now media.Instant) { p.rebindAt = now.Add(p.rebindInterval) }

// addPaths gives the paths consecutive ingest addresses, so that one dead node silences few of them.
func (c *Core) addPaths(now media.Instant, firstAddressIndex int) {
	c.paths = make([]path, c.config.PathCount)
	for i := range c.paths {
		c.paths[i].firstAddressIndex = firstAddressIndex + i
		c.paths[i].modem = bond.NewModem(bond.ModemConfig{})
		if i < len(c.config.Modems) {
			c.paths[i].modem = c.config.Modems[i]
		}
		c.SetPathUp(now, i, true)
	}
}

// listAddresses returns the ingest addresses that the cluster last announced. While those give no
// contact, it adds the stream key's.
func (c *Core) listAddresses(hasContact bool) []string {
	addresses := slices.Clip(c.spool.Metadata().Addresses)
	if len(addresses) > 0 && hasContact {
		return addresses
	}
	for _, address := range c.key.Addresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// SetPathUp reports that a path's modem has appeared or vanished. Paths start up.
func (c *Core) SetPathUp(now media.Instant, path int, isUp bool) {
	p := &c.paths[path]
	if p.isUp == isUp {
		return
	}
	if p.isUp = isUp; !isUp {
		c.sender.RemovePath(now, wire.PathID(path))
		return
	}
	p.helloDue, p.rebindInterval = true, minRebindInterval
	p.restartRebindTimer(now)
	c.sender.AddPath(now, wire.PathID(path), p.modem)
}

func (c *Core) notePathAlive(now media.Instant, path int, port bond.PortIndex) {
	p := &c.paths[path]
	if open := p.ports.GetPort(port); open != nil && open.route != nil {
		p.routing.search.NoteAnswer(now, open.route)
	}
	p.restartRebindTimer(now)
	c.sender.NotePathAlive(now, wire.PathID(path), port)
}

func (c *Core) takeHelloPath() (path int, ok bool) {
	if c.handshake.hellos == nil {
		return 0, false
	}
	for i := range c.paths {
		if p := &c.paths[i]; p.helloDue && p.isUp {
			p.helloDue = false
			return i, true
		}
	}
	return 0, false
}

// routeDatagram gives payload the source port that the sender has chosen.
func (c *Core) routeDatagram(now media.Instant, path int, payload []byte) Datagram {
	datagram := c.routeFromPort(now, path, c.sender.GetPort(wire.PathID(path)), payload)
	if port, isUsable := c.sender.GetDataPort(wire.PathID(path)); isUsable && port == datagram.Port && c.session != nil {
		c.confirmPort(now, path, sourcePort{port, datagram.Address, datagram.Route})
	}
	return datagram
}

// routeFromPort gives payload the ingest address and the route of port.
func (c *Core) routeFromPort(now media.Instant, path int, port bond.PortIndex, payload []byte) Datagram {
	p := &c.paths[path]
	open := p.ports.SelectPort(now, port)
	if open.address == "" {
		*open = sourcePort{index: port, address: c.selectAddress(now, path, port)}
	}
	if open.route == nil && p.routing != nil {
		open.route = p.routing.search.SelectRoute(open.address)
	}
	return Datagram{Path: path, Port: port, Address: open.address, Route: open.route, Payload: payload}
}

// selectAddress gives consecutive ports consecutive addresses. The cluster lists a camera's owner, its replica, and then
// nodes of alternating failure domains, so the first probes of a silent path reach the replica and every domain.
func (c *Core) selectAddress(now media.Instant, path int, port bond.PortIndex) string {
	p, addresses := &c.paths[path], c.listAddresses(port == 0 || now < c.onlineUntil)
	index := p.firstAddressIndex + int(port)
	if anchorIndex := slices.Index(addresses, p.anchor.address); anchorIndex >= 0 {
		index = anchorIndex + int(port) - int(p.anchor.index)
	} else if len(c.spool.Metadata().Addresses) > 0 {
		index = path + int(port)
	}
	return addresses[(index%len(addresses)+len(addresses))%len(addresses)]
}

// openPort returns a new port whose datagrams go to address, over selected unless that is nil.
func (c *Core) openPort(now media.Instant, path int, address string, selected *route.Route) bond.PortIndex {
	port := c.sender.AllocatePort(wire.PathID(path))
	*c.paths[path].ports.SelectPort(now, port) = sourcePort{port, address, selected}
	return port
}

// routeToAddress sends payload from the path's open port that has address, or from a new one.
func (c *Core) routeToAddress(now media.Instant, path int, address string, payload []byte) Datagram {
	p := &c.paths[path]
	p.ports.CloseExpired(now)
	port, isOpen := p.ports.FindPort(func(open *sourcePort) bool {
		return open.address == address && (open.route == nil || p.anchor.route == nil || open.route.Class == p.anchor.route.Class)
	})
	if !isOpen {
		port = c.openPort(now, path, address, nil)
	}
	return c.routeFromPort(now, path, port, payload)
}

func (c *Core) checkRebindTimers(now media.Instant) {
	if !c.isRebindTimerRunning() {
		return
	}
	for i := range c.paths {
		if p := &c.paths[i]; p.isUp && now >= p.rebindAt {
			p.rebindInterval = min(2*p.rebindInterval, maxRebindInterval)
			p.restartRebindTimer(now)
			c.sender.RebindPath(wire.PathID(i))
		}
	}
}

func (c *Core) isRebindTimerRunning() bool { return c.session == nil && c.handshake.hellos != nil }

func (c *Core) getRebindDeadline() media.Instant {
	deadline := c.getRoutingDeadline()
	if c.isRebindTimerRunning() {
		for i := range c.paths {
			if c.paths[i].isUp {
				deadline = min(deadline, c.paths[i].rebindAt)
			}
		}
	}
	return deadline
}

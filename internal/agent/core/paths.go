package core

import (
	"slices"
	"time"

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

type path struct {
	isUp  bool
	modem *bond.Modem
	// firstAddressIndex selects the ingest address of port 0. Consecutive ports get consecutive addresses.
	firstAddressIndex int
	addresses         bond.PortTable[string]
	ownerSearch       ownerSearch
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
	c.paths[path].restartRebindTimer(now)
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
	return c.routeFromPort(now, path, c.sender.GetPort(wire.PathID(path)), payload)
}

// routeFromPort gives payload the ingest address of port.
func (c *Core) routeFromPort(now media.Instant, path int, port bond.PortIndex, payload []byte) Datagram {
	p := &c.paths[path]
	address := p.addresses.SelectPort(now, port)
	if *address == "" {
		addresses := c.listAddresses(port == 0 || now < c.onlineUntil)
		*address = addresses[(uint(p.firstAddressIndex)+uint(port))%uint(len(addresses))]
	}
	return Datagram{Path: path, Port: port, Address: *address, Payload: payload}
}

// routeToAddress sends payload from the path's open port that has address, or from a new one.
func (c *Core) routeToAddress(now media.Instant, path int, address string, payload []byte) Datagram {
	p := &c.paths[path]
	p.addresses.CloseExpired(now)
	port, isOpen := p.addresses.FindPort(func(open *string) bool { return *open == address })
	if !isOpen {
		port = c.sender.AllocatePort(wire.PathID(path))
		*p.addresses.SelectPort(now, port) = address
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
	deadline := media.Never
	if c.isRebindTimerRunning() {
		for i := range c.paths {
			if c.paths[i].isUp {
				deadline = min(deadline, c.paths[i].rebindAt)
			}
		}
	}
	return deadline
}

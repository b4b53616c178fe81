package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Without a session, a path whose Hellos get no answer rebinds at a doubling interval between these
// limits. With one, the sender decides.
const (
	minRebindInterval = 400 * time.Millisecond
	maxRebindInterval = 3200 * time.Millisecond
)

type path struct {
	isUp    bool
	address string
	// addressIndex advances with each rebind.
	addressIndex    int
	helloDue        bool
	rebindRequested bool
	rebindAt        media.Instant
	rebindInterval  time.Duration
}

func (p *path) restartRebindTimer(now media.Instant) { p.rebindAt = now.Add(p.rebindInterval) }

// addPaths gives the paths consecutive ingest addresses, so that one dead node silences few of them.
func (c *Core) addPaths(now media.Instant, firstAddressIndex int) {
	addresses := c.listAddresses(true)
	c.paths = make([]path, c.config.PathCount)
	for i := range c.paths {
		c.paths[i].addressIndex = firstAddressIndex + i
		c.paths[i].address = addresses[c.paths[i].addressIndex%len(addresses)]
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
	c.sender.AddPath(now, wire.PathID(path))
}

func (c *Core) notePathAlive(now media.Instant, path int) {
	c.paths[path].restartRebindTimer(now)
	c.sender.NotePathAlive(now, wire.PathID(path))
}

func (c *Core) takeHelloPath() (path int, ok bool) {
	if c.handshake.initiator == nil {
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

// NextRebind returns a path that must send from a new source port from now on, because its edge
// node may be dead. The driver keeps receiving on the path's previous port for bond.OldPortLifetime.
func (c *Core) NextRebind(now media.Instant) (path int, ok bool) {
	for i := range c.paths {
		p := &c.paths[i]
		if c.isRebindTimerRunning() && now >= p.rebindAt {
			p.rebindRequested, p.rebindInterval = true, min(2*p.rebindInterval, maxRebindInterval)
		}
		if p.rebindRequested && p.isUp {
			addresses := c.listAddresses(now < c.onlineUntil)
			p.addressIndex++
			p.address, p.rebindRequested = addresses[p.addressIndex%len(addresses)], false
			p.restartRebindTimer(now)
			return i, true
		}
	}
	return 0, false
}

func (c *Core) isRebindTimerRunning() bool { return c.session == nil && c.handshake.initiator != nil }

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

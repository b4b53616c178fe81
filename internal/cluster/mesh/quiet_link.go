package mesh

// One datagram that an agent sends outside its subcluster opens a link for DefaultLinkIdleTimeout, so most open links of a large
// cluster carry nothing. Such a link is quiet: both ends run its heartbeats and its failure detector only every quietTicks, and
// take the peer's state from the voters, as if it were closed. Either end stops that at once with Heartbeat.UsesLink.
const (
	// usedTicks is how long a link counts as used after a call of Send or OpenLink. Callers repeat those at least once a second.
	usedTicks  = 30
	quietTicks = 10
)

// usesLinkLocked is also true while the link is in doubt, so that it recovers or fails at the full rate.
func (p *peer) usesLinkLocked() bool {
	return p.idleTicks.Load() < usedTicks || p.detector.silentTicks >= lateAfterTicks
}

// advanceQuietTicks counts one tick, and reports whether the link's heartbeat and failure detector skip it.
func (p *peer) advanceQuietTicks() (skipsTick bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usesLinkLocked() || p.detector.latest.UsesLink || p.hasAnnouncedUse {
		p.quietTickCount = 0
		return false
	}
	p.quietTickCount++
	p.isStale = true
	return p.quietTickCount%quietTicks != 0
}

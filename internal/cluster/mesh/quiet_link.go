package mesh

import "sync/atomic"

// One datagram that an agent sends outside its subcluster opens a link for DefaultLinkIdleTimeout, so most open links of a large
// cluster carry nothing. Such a link is quiet: both ends run its heartbeats and its failure detector only every quietTicks, and
// take the peer's state from the voters, as if it were closed. Either end stops that at once with Heartbeat.UsesLink.
//
// A link that carries only fan-out is quiet too, while frames arrive: they show that the source runs, and the source needs no quick
// word of its subscriber. Nearly every pair of nodes has such a link. See journal/state-at-full-size.md.
const (
	// usedTicks is how long a link counts as used after a call of Send or OpenLink. Callers repeat those at least once a second.
	usedTicks  = 30
	quietTicks = 10
	// fanoutPauseTicks is how long fan-out may pause before its receiver uses the link, in order to find out why.
	fanoutPauseTicks = 3
)

// markSent counts a message to the peer as a use of the link, unless nothing depends on whether the peer receives it.
func (p *peer) markSent(kind Kind) {
	isRenewal := kind == KindFanoutControl && p.fanoutTicks.Load() <= fanoutPauseTicks
	if kind != KindFanout && kind != KindShortageReport && !isRenewal {
		resetTicks(&p.unusedTicks)
	}
}

// resetTicks writes at most once per tick, because every thread of the node calls it for each message.
func resetTicks(ticks *atomic.Int32) {
	if ticks.Load() != 0 {
		ticks.Store(0)
	}
}

func advanceTicks(ticks *atomic.Int32) {
	if ticks.Load() < neverTicks {
		ticks.Add(1)
	}
}

// usesLinkLocked is also true while the link is in doubt, so that it recovers or fails at the full rate.
func (p *peer) usesLinkLocked() bool {
	fanoutTicks := p.fanoutTicks.Load()
	hasFanoutPaused := fanoutTicks > fanoutPauseTicks && fanoutTicks < usedTicks
	return p.role.isPermanent || p.unusedTicks.Load() < usedTicks || hasFanoutPaused || p.detector.silentTicks >= lateAfterTicks
}

// advanceQuietTicks counts one tick, and reports whether the link's heartbeat and failure detector skip it.
func (p *peer) advanceQuietTicks() (skipsTick bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	advanceTicks(&p.unusedTicks)
	advanceTicks(&p.fanoutTicks)
	if p.usesLinkLocked() || p.detector.latest.UsesLink || p.hasAnnouncedUse {
		p.quietTickCount = 0
		return false
	}
	p.quietTickCount++
	p.isStale = true
	return p.quietTickCount%quietTicks != 0
}

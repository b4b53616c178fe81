package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// A dormant path carries only keepalive probes. The scheduler sees Sender.paths, which has the others.
const (
	// KeepaliveInterval is half of the shortest UDP timeout that is common in carriers' NATs.
	KeepaliveInterval = 15 * time.Second
	// A silent path of an idle sender probes at idleSearchInterval for idleSearchDuration, and then every wire.HeartbeatInterval.
	idleSearchInterval = 150 * time.Millisecond
	idleSearchDuration = 3 * time.Second
)

// pathCost orders the paths by the price of their bytes.
type pathCost uint8

const (
	costUnmetered pathCost = iota
	costMetered
	costExhausted
)

func (s *Sender) getCost(p *path) pathCost {
	switch {
	case p.modem.config.IsUnmetered:
		return costUnmetered
	case s.deferral.rules.ExhaustedPaths.Contains(p.id):
		return costExhausted
	default:
		return costMetered
	}
}

// hasUsablePath reports whether a path of at most costLimit works, or has only just stalled.
func (s *Sender) hasUsablePath(costLimit pathCost) bool {
	return slices.ContainsFunc(s.presentPaths, func(p *path) bool { return s.getCost(p) <= costLimit && !p.isDown && (p.wasAcked || !p.isStalled) })
}

// findBulkCostLimit returns the highest cost of a path that may carry anything but watched live data.
func (s *Sender) findBulkCostLimit() pathCost {
	if s.deferral.rules.ExhaustedPaths == 0 || s.hasUsablePath(costMetered) {
		return costMetered
	}
	return costExhausted
}

// activatePrimaryPath leaves an idle sender one working path for its messages. Cheaper paths stay active, to replace it once
// they work. When it stalls, all paths probe at once, and the first that gets an ack replaces it.
func (s *Sender) activatePrimaryPath() {
	if s.primary != nil && s.primary.isStalled {
		s.primary = nil
		for _, p := range s.presentPaths {
			p.needsAck = true
		}
	}
	for _, p := range s.presentPaths {
		if p.isStalled || p.needsAck {
			continue
		}
		if s.primary == nil || s.getCost(p) < s.getCost(s.primary) ||
			s.getCost(p) == s.getCost(s.primary) && !p.isDormant && p.worstDelay < s.primary.worstDelay {
			s.primary = p
		}
	}
	if s.primary == nil {
		s.activatePaths(costExhausted, nil)
	} else {
		s.activatePaths(s.getCost(s.primary), s.primary)
	}
}

// GetPrimaryPath returns the path that carries the messages of an idle sender, and whether there is one that works.
func (s *Sender) GetPrimaryPath() (id wire.PathID, isUsable bool) {
	if s.primary == nil {
		return 0, false
	}
	return s.primary.id, !s.primary.isStalled
}

// activatePaths makes the paths above costLimit dormant. If sole is not nil, it is the only active path of that cost.
func (s *Sender) activatePaths(costLimit pathCost, sole *path) {
	hasChanged := false
	for _, p := range s.presentPaths {
		cost := s.getCost(p)
		isDormant := cost > costLimit || cost == costLimit && sole != nil && p != sole
		if isDormant == p.isDormant {
			continue
		}
		if p.isDormant, hasChanged = isDormant, true; isDormant {
			p.reinjectPackets()
		} else {
			p.needsProbe = true
		}
	}
	if hasChanged {
		s.listActivePaths()
	}
}

func (s *Sender) listActivePaths() {
	s.paths = slices.DeleteFunc(slices.Clone(s.presentPaths), func(p *path) bool { return p.isDormant })
}

// buildKeepalive returns the probe of a dormant path, if one is due. After an unanswered one the interval starts short and grows.
func (s *Sender) buildKeepalive(now media.Instant, buffer []byte) (wire.Packet, bool) {
	for _, p := range s.presentPaths {
		if !p.isDormant {
			continue
		}
		interval := KeepaliveInterval
		if p.isStalled { // A silence that lasts starts a route search, which costs as much as a minute of heartbeats.
			interval = min(max(p.lastPacketAt.Sub(p.stalledAt)/2, idleSearchInterval, p.delay), KeepaliveInterval)
		} else if p.oldestDeparture != media.Never {
			interval = wire.HeartbeatInterval
		}
		hasNewPort := p.isStalled && p.lastProbeAt == estimate.DistantPast
		if dueAt := p.lastPacketAt.Add(interval); now < dueAt && !hasNewPort {
			s.lowerDeadline(dueAt.Add(probeTimerSlack))
			continue
		}
		s.checkPathTimers(now, p)
		return s.buildProbe(now, p, buffer), true
	}
	return wire.Packet{}, false
}

// selectIdleProbeInterval returns the time after the latest packet of an active path at which an idle sender probes it.
func (p *path) selectIdleProbeInterval(now media.Instant) time.Duration {
	switch {
	case p.isStalled && now.Sub(p.stalledAt) < idleSearchDuration:
		return max(idleSearchInterval, p.delay*5/4)
	case p.isStalled:
		return wire.HeartbeatInterval
	case p.trialProbeCount > 0:
		return codec.ProbeInterval
	default: // Heartbeats are this path's probes.
		return 2 * wire.HeartbeatInterval
	}
}

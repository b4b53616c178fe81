package mesh

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// Heartbeats pass the same queues as video, also when that has stopped. The queueing delay that the round trips to all peers share
// is that of this node's own port or CPU. If those to most peers share one, the subcluster is saturated. A takeover or a degraded
// node would then only add load, so peers get more time. See journal/packet-rate.md.
const (
	// MinPortDelay is the delay that shows a queue, and not only the scheduling of two processes.
	MinPortDelay = 60 * time.Millisecond
	// A pause of either process lengthens one round trip, and a queue at least two. The latest therefore counts for at most
	// maxDelayGrowth times the one before.
	maxDelayGrowth = 4
	// pauseVoidTicks covers the round trips that a pause of this process has lengthened. No limit prevents pauses in a row.
	pauseVoidTicks = 4
	// saturationTicks outlasts the time between two probes of the shortage controller.
	saturationTicks = 400
	// The silence of a peer may last silenceFactor times the queueing delay longer: while a queue grows, heartbeats arrive less
	// often, and TCP needs a round trip to repair a loss. In a saturated subcluster stallAllowance is added.
	silenceFactor       = 2
	stallAllowance      = 150 * time.Millisecond
	maxSilenceAllowance = time.Second
	// saturatedSlowMargin replaces slowMargin in a saturated subcluster.
	saturatedSlowMargin = time.Second
)

// queueDelays holds by how much the last two round trips with a peer have exceeded the shortest.
type queueDelays struct{ latest, previous time.Duration }

func (d queueDelays) getStanding() time.Duration { return min(d.latest, maxDelayGrowth*d.previous) }

// saturationMeter follows the queueing delays to the other nodes of the subcluster.
type saturationMeter struct {
	// The meters' base rises slowly, so that a longer route stops counting.
	portMeter, sharedMeter, latestMeter media.DelayMeter
	// portDelay is the standing delay to all peers, and latestDelay that of the last round trips with most.
	portDelay, latestDelay time.Duration
	// voidTicks counts down from a pause of this process.
	remainingTicks, voidTicks int
	// hasViewerQueue is for any goroutine.
	hasViewerQueue atomic.Bool
	tickedAt       media.Instant
}

// observeTick takes the peers that have recently completed a round trip, and reorders them.
func (s *saturationMeter) observeTick(now media.Instant, peers []queueDelays) {
	previousPortDelay := s.portDelay
	s.portDelay, s.latestDelay, s.remainingTicks = 0, 0, max(s.remainingTicks-1, 0)
	if s.voidTicks = max(s.voidTicks-1, 0); now.Sub(s.tickedAt) > heartbeatInterval+minStall/2 {
		s.voidTicks = pauseVoidTicks
	}
	if s.tickedAt = now; len(peers) == 0 {
		return
	}
	takeDelay := func(meter *media.DelayMeter, delay time.Duration) time.Duration {
		meter.ObserveAge(delay)
		delay, _ = meter.TakeDelay(now)
		return delay
	}
	middle := (len(peers) - 1) / 2
	slices.SortFunc(peers, func(a, b queueDelays) int { return int(a.latest - b.latest) })
	s.latestDelay = takeDelay(&s.latestMeter, peers[middle].latest)
	slices.SortFunc(peers, func(a, b queueDelays) int { return int(a.getStanding() - b.getStanding()) })
	if s.portDelay = takeDelay(&s.portMeter, peers[0].getStanding()); s.voidTicks > 0 {
		s.portDelay = min(s.portDelay, previousPortDelay)
	}
	if takeDelay(&s.sharedMeter, peers[middle].getStanding()) >= MinPortDelay {
		s.remainingTicks = saturationTicks
	}
}

func (s *saturationMeter) isSaturated() bool { return s.remainingTicks > 0 }

// computeSilenceAllowance returns what is added to the time after which a peer with the given delays is late or suspected.
func (s *saturationMeter) computeSilenceAllowance(peer queueDelays) time.Duration {
	allowance := silenceFactor * s.latestDelay
	if s.isSaturated() {
		allowance = stallAllowance + silenceFactor*max(s.latestDelay, peer.latest)
	}
	return min(allowance, maxSilenceAllowance)
}

func (s *saturationMeter) getSlowMargin() time.Duration {
	if s.isSaturated() {
		return saturatedSlowMargin
	}
	return slowMargin
}

func (d *Detector) getQueueDelays() queueDelays {
	return queueDelays{max(d.roundTrip-d.getBaseRoundTrip(), 0), max(d.previousRoundTrip-d.getBaseRoundTrip(), 0)}
}

// hasRecentRoundTrip is false for a failed peer, whose last round trips say nothing about the present.
func (d *Detector) hasRecentRoundTrip() bool {
	return d.clock != nil && time.Duration(d.silentTicks)*heartbeatInterval <= maxQueuedRoundTrip
}

// setSilenceAllowance cannot end a peer's lateness, nor shorten a silence that has begun.
func (d *Detector) setSilenceAllowance(allowance time.Duration) {
	if ticks := int(allowance / heartbeatInterval); d.silentTicks == 0 || !d.isLate() && ticks > d.allowedTicks {
		d.allowedTicks = ticks
	}
}

func (m *Mesh) updateSaturation() {
	var delays []queueDelays
	for _, p := range m.sortedPeers {
		if p.role.isLocal {
			p.mutex.Lock()
			if p.detector.hasRecentRoundTrip() {
				delays = append(delays, p.detector.getQueueDelays())
			}
			p.mutex.Unlock()
		}
	}
	wasSaturated := m.saturation.isSaturated()
	m.saturation.observeTick(media.Now(), delays)
	for _, p := range m.sortedPeers {
		if p.session.Load() != nil {
			p.mutex.Lock()
			p.detector.setSilenceAllowance(m.saturation.computeSilenceAllowance(p.detector.getQueueDelays()))
			p.mutex.Unlock()
		}
		if !wasSaturated && m.saturation.isSaturated() {
			p.slowness = slownessReport{} // The load that has left a degraded node may be the cause.
		}
	}
	delay := m.saturation.portDelay
	m.metrics.portDelay.Set(delay.Seconds())
	m.saturation.hasViewerQueue.Store(m.heartbeat.Health.HasViewerQueue)
	if previous := time.Duration(m.portDelay.Swap(int64(delay))); previous < MinPortDelay && delay >= MinPortDelay {
		wait.Notify(m.portQueueStarts)
	}
}

// GetPortDelay returns the standing delay that the round trips to all other nodes of the subcluster share, and
// this node's Health.HasViewerQueue.
func (m *Mesh) GetPortDelay() (delay time.Duration, hasViewerQueue bool) {
	return time.Duration(m.portDelay.Load()), m.saturation.hasViewerQueue.Load()
}

// WatchPortQueue returns a channel for one receiver, which is notified whenever GetPortDelay reaches MinPortDelay.
func (m *Mesh) WatchPortQueue() <-chan struct{} { return m.portQueueStarts }

package fanout

import (
	"example.com/fieldcam/internal/media"
)

// replicatedTimeout is how long after its last accepted frame a series counts as arriving by replication.
const replicatedTimeout = maintenanceInterval

// acceptedFrames is the state of the frames that reach a member other than the owner by replication. While a series arrives
// that way, the member's source sends none of its frames. Replication need not be complete: a frame that does not follow the
// cache's last one is held, until the source has sent those between or shown that there are none.
type acceptedFrames struct {
	held [media.SeriesCount]cache
	// replicatedUntil is zero for a series whose newest accepted frame is held.
	replicatedUntil [media.SeriesCount]media.Instant
}

// PublishAccepted releases a live frame of a watched camera that this node, a member but not the owner, has accepted in epoch.
// It ignores what Publish ignores, and a camera that nothing reads here, whose frames would displace the GOPs of owned ones.
func (h *Hub) PublishAccepted(epoch media.Epoch, delivery media.Delivery) {
	s := h.findStream(delivery.Camera)
	if s == nil || !delivery.Live || delivery.IsDamaged() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.upstream == nil:
	case epoch < s.epoch:
		h.metrics.staleFrames.Inc()
	default:
		now := h.config.Now()
		s.addAcceptedEntry(now, newEntry(now, epoch, &delivery))
	}
}

func (s *stream) addAcceptedEntry(now media.Instant, added entry) {
	series := added.Sequence.Series()
	cached, held := &s.caches[series], &s.accepted.held[series]
	switch position := cached.upstreamPosition(); {
	case added.Sequence < position || added.Sequence <= held.lastSequence:
	case added.Sequence == position:
		s.setReplicatedUntil(now, series, now.Add(replicatedTimeout))
	case added.Sequence == position+1:
		s.appendEntry(added)
		s.setReplicatedUntil(now, series, now.Add(replicatedTimeout))
	default:
		held.appendEntry(added)
		s.hub.cachedBytes.Add(added.size())
		s.trimHeldFrames(now, series)
		s.setReplicatedUntil(now, series, 0)
	}
}

// appendHeldFrames moves the held frames of series that now follow the cache's last one.
func (s *stream) appendHeldFrames(now media.Instant, series media.Series) {
	cached, held := &s.caches[series], &s.accepted.held[series]
	if len(held.entries) == 0 {
		return
	}
	for len(held.entries) > 0 && held.entries[0].Sequence <= cached.upstreamPosition()+1 {
		s.appendEntry(held.entries[0])
		s.hub.cachedBytes.Add(-held.dropOldest())
	}
	if len(held.entries) == 0 {
		*held = cache{}
		s.setReplicatedUntil(now, series, now.Add(replicatedTimeout))
	}
}

// releaseHeldFrames is for a member that has become the owner, and so has no source.
func (s *stream) releaseHeldFrames() {
	for series := range s.accepted.held {
		held := &s.accepted.held[series]
		for len(held.entries) > 0 {
			s.appendEntry(held.entries[0])
			s.hub.cachedBytes.Add(-held.dropOldest())
		}
		*held = cache{}
	}
}

// trimHeldFrames drops the oldest held frames beyond the limits of a cache. The source then sends them.
func (s *stream) trimHeldFrames(now media.Instant, series media.Series) {
	held := &s.accepted.held[series]
	for len(held.entries) > 0 && (now.Sub(held.entries[0].arrivedAt) > historyDuration ||
		held.byteCount > maxStreamBytes || s.hub.cachedBytes.Load() > s.hub.config.CacheBytes) {
		s.hub.cachedBytes.Add(-held.dropOldest())
	}
	if len(held.entries) == 0 {
		*held = cache{}
	}
}

// setReplicatedUntil tells the source at once when it must start or stop sending series.
func (s *stream) setReplicatedUntil(now media.Instant, series media.Series, until media.Instant) {
	s.accepted.replicatedUntil[series] = until
	if s.upstream != nil && s.upstream.omittedSeries.Contains(series) != (now < until) {
		s.sendSubscribe(now)
	}
}

func (a *acceptedFrames) listReplicatedSeries(now media.Instant) (replicated media.SeriesSet) {
	for series, until := range a.replicatedUntil {
		if now < until {
			replicated |= media.NewSeriesSet(media.Series(series))
		}
	}
	return replicated
}

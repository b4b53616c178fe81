package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// historyDuration is how long frames before the current GOP stay cached, so that a viewer who
	// changes node resumes without a gap.
	historyDuration = 2 * time.Second
	// lingerDuration is how long a stream keeps its history and its upstream subscription after its
	// last viewer has left or its epoch has changed: viewers of a failed node are about to arrive.
	lingerDuration = 3 * time.Second
	// lastPictureDuration is how long the last GOP of a silent camera stays cached.
	lastPictureDuration = time.Minute
	// maxStreamBytes limits the cache of one series. A viewer who joins a longer GOP waits for the next.
	maxStreamBytes = 16 << 20
	// recentDuration is the time in which a frame is committed to the store, or taken by the viewer for whom it was fetched.
	recentDuration = time.Second
	// shortHistoryPercent is the cache usage above which the history is half as long.
	shortHistoryPercent = 65
)

// stream is this node's state for one camera. Its methods require the mutex.
type stream struct {
	hub    *Hub
	camera media.CameraID
	// demand is a media.Demand.
	demand atomic.Uint32

	mutex sync.Mutex
	route
	// agentConnected is what this node's ingest reported. It has meaning only on the owner.
	agentConnected bool
	isAlerted      bool
	// isDeleted is set when the camera no longer exists, and isRemoved once the hub no longer lists this stream.
	isDeleted, isRemoved bool
	caches               [media.SeriesCount]cache
	lingerUntil          media.Instant
	// watchedUntil is lingerUntil without the epoch changes, which also affect unwatched cameras.
	watchedUntil media.Instant
	// viewedUntil keeps the upstream subscription after the last viewer on this node has left.
	viewedUntil media.Instant
	// lowDemandedAt is when demand last gained media.DemandLow.
	lowDemandedAt media.Instant
	cursors       []*cursor
	downstreams   []downstream
	accepted      acceptedFrames
	meter         feedMeter
	// upstream is nil unless this node is subscribed to another.
	upstream *upstream
}

func (s *stream) isOwned() bool { return s.owner == s.hub.self }

func (s *stream) isMember() bool { return s.hasMember(s.hub.self) }

// isOffline reports whether the camera is known to have no contact with its owner.
func (s *stream) isOffline() bool {
	if s.upstream != nil {
		return s.upstream.offline
	}
	return !s.isOwned() || !s.agentConnected
}

func (s *stream) loadDemand() media.Demand { return media.Demand(s.demand.Load()) }

// combineDemand returns the demand of this node's viewers and of other nodes than excluded.
func (s *stream) combineDemand(excluded mesh.NodeID) (demand media.Demand) {
	if s.isAlerted {
		demand = media.DemandWatched
	}
	for _, c := range s.cursors {
		demand |= c.demand()
	}
	for index := range s.downstreams {
		if d := &s.downstreams[index]; d.node != excluded {
			demand |= media.DemandWatched | d.demand
		}
	}
	return demand
}

// updateDemand tells the source, or this node's ingest, of a change in demand.
func (s *stream) updateDemand(now media.Instant) {
	if len(s.cursors) > 0 {
		s.viewedUntil = now.Add(lingerDuration)
	}
	demand := s.combineDemand(0)
	previous := media.Demand(s.demand.Swap(uint32(demand)))
	if (demand &^ previous).Has(media.DemandLow) {
		s.lowDemandedAt = now
	}
	if previous != 0 {
		s.lingerUntil, s.watchedUntil = now.Add(lingerDuration), now.Add(lingerDuration)
	}
	if demand != previous && s.upstream != nil {
		s.sendSubscribe(now)
	}
	if onChange := s.hub.config.OnDemandChange; demand != previous && onChange != nil {
		onChange(s.camera)
	}
}

// isObsolete reports whether the stream holds nothing that a new one would lack.
func (s *stream) isObsolete(now media.Instant) bool {
	hasEntries := func(c cache) bool { return len(c.entries) > 0 }
	return s.loadDemand() == 0 && (s.isDeleted || !s.agentConnected && now >= s.lingerUntil) && s.upstream == nil &&
		!slices.ContainsFunc(s.caches[:], hasEntries) && !slices.ContainsFunc(s.accepted.held[:], hasEntries)
}

// appendEntry caches a frame and passes it on, unless its sequence is not new.
func (s *stream) appendEntry(added entry) {
	cached := &s.caches[added.Sequence.Series()]
	if added.Sequence <= cached.lastSequence {
		return
	}
	cached.appendEntry(added)
	s.meter.observeEntry(&added)
	s.hub.cachedBytes.Add(added.size())
	if cached.head != headNotNeeded {
		s.advanceHead(cached)
	}
	s.serveDownstreams()
	s.trimCache(added.arrivedAt, cached)
	s.wakeCursors()
}

func (s *stream) wakeCursors() {
	for _, c := range s.cursors {
		c.markPending()
	}
}

// trimCache drops the frames that no viewer can need, and then those that exceed a byte limit.
func (s *stream) trimCache(now media.Instant, cached *cache) {
	watched := s.loadDemand() != 0 || now < s.watchedUntil
	keepsHistory := watched || now < s.lingerUntil
	for len(cached.entries) > 0 && cached.head != headReading {
		oldest := &cached.entries[0]
		// Only the current GOP's keyframe, and with it the frames after it, outlasts the history.
		var retention time.Duration
		switch {
		case oldest.Sequence == cached.lastKeyframe:
			retention = lastPictureDuration
		case keepsHistory:
			if retention = historyDuration; s.hub.cachedBytes.Load() > s.hub.config.CacheBytes*shortHistoryPercent/100 {
				retention /= 2
			}
		case oldest.Sequence > cached.lastKeyframe:
			retention = recentDuration // The rest of this GOP can be read from the store, and these frames not yet.
		}
		if now.Sub(oldest.arrivedAt) < retention || watched && startsWithRecentLowRateGOP(cached.entries, now.Add(-retention)) {
			limit := s.hub.config.CacheBytes * getEvictionPercent(watched, now.Sub(oldest.arrivedAt) < recentDuration) / 100
			if watched && len(cached.entries) == 1 || cached.byteCount <= maxStreamBytes && s.hub.cachedBytes.Load() <= limit {
				return
			}
			s.hub.metrics.evictedFrames.Inc()
		}
		s.hub.cachedBytes.Add(-cached.dropOldest())
	}
}

// getEvictionPercent returns the cache usage above which a frame is evicted.
func getEvictionPercent(isWatched, isRecent bool) int64 {
	switch {
	case isWatched && isRecent:
		return 100
	case isWatched:
		return 90
	case isRecent:
		return 80
	default:
		return 60
	}
}

// startsWithRecentLowRateGOP reports whether entries start with a whole low-rate GOP that ended after limit. A viewer
// whose main video stops within that GOP changes to the low rate about a second later, and then needs its keyframe.
func startsWithRecentLowRateGOP(entries []entry, limit media.Instant) bool {
	if entries[0].Track != media.TrackLowVideo || !entries[0].IsKeyframe() {
		return false
	}
	for index := 1; index < len(entries); index++ {
		if entries[index].IsKeyframe() {
			return entries[index].arrivedAt > limit
		}
	}
	return false
}

// expireUnused ends the subscriptions that nobody renews or reads, and drops old frames.
func (s *stream) expireUnused(now media.Instant) {
	s.downstreams = slices.DeleteFunc(s.downstreams, func(d downstream) bool { return now > d.expiresAt })
	s.updateDemand(now)
	s.updateSource(now)
	isUnused := s.isDeleted && s.loadDemand() == 0 ||
		!s.isOwned() && now >= s.lingerUntil && s.upstream == nil && !s.hasReaderOtherThan(0)
	for _, series := range media.SeriesByPriority {
		if isUnused {
			s.upstream = nil
			s.clearCache(series)
		}
		s.trimCache(now, &s.caches[series])
		s.trimHeldFrames(now, series)
	}
}

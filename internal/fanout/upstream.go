package fanout

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// upstream is this node's subscription to a camera's owner in one epoch. It is soft state: renewing
// it repairs a lost request, and the owner drops it when the renewals stop.
type upstream struct {
	id uint32
	// loading is set until the owner has sent all of its cache. New viewers wait for that, so that
	// they start at the newest keyframe: this node may still hold a GOP from an earlier subscription.
	loading bool
	offline bool
}

// subscribeUpstream replaces the upstream subscription, if another node owns the camera. It leaves out
// the frames that every viewer has, because the owners' whole caches, fetched at once for the viewers of
// a failed node, would delay the handshakes and the replication that share their connections.
func (s *stream) subscribeUpstream(now media.Instant) {
	if s.owner == 0 || s.isOwned() {
		return
	}
	for _, series := range media.SeriesByPriority {
		if lowest := s.findLowestSent(series); lowest > s.caches[series].lastSequence {
			s.clearCache(series)
			s.caches[series] = cache{skippedUntil: lowest, newestPicture: now}
		}
	}
	s.upstream = &upstream{id: s.hub.lastSubscriptionID.Add(1), loading: true}
	s.sendSubscribe()
	if s.reportWaitingViewer(); s.hasReplicaToFollow() {
		s.hub.config.Mesh.Send(s.replica, mesh.KindFanout, s.appendFollow(nil))
	}
}

func (s *stream) isLoading() bool { return s.upstream != nil && s.upstream.loading }

func (s *stream) clearCache(series media.Series) {
	s.hub.cachedBytes.Add(-s.caches[series].byteCount)
	s.caches[series] = cache{}
}

// findLowestSent returns the lowest sequence of series that a viewer has reached. It is zero for a new viewer.
func (s *stream) findLowestSent(series media.Series) (lowest media.Sequence) {
	for index, c := range s.cursors {
		if index == 0 || c.lastSent[series] < lowest {
			lowest = c.lastSent[series]
		}
	}
	return lowest
}

func (s *stream) sendSubscribe() {
	s.hub.config.Mesh.Send(s.owner, mesh.KindFanoutControl, s.appendSubscribe(nil))
}

func (s *stream) appendSubscribe(buffer []byte) []byte {
	request := record{recordType: recordSubscribe, camera: s.camera, subscriptionID: s.upstream.id, epoch: s.epoch, demand: s.loadDemand()}
	for series := range s.caches {
		request.after[series] = s.caches[series].upstreamPosition()
	}
	return request.appendHeader(buffer)
}

// hasMissedFrames reports whether the owner assumes that this node has a frame which it never got.
func (s *stream) hasMissedFrames(assumed *media.SeriesSequences) bool {
	for series, sequence := range assumed {
		if sequence > s.caches[series].upstreamPosition() {
			return true
		}
	}
	return false
}

func (s *stream) handleUpstreamRecord(now media.Instant, from mesh.Member, received *record) {
	switch {
	case received.epoch < s.epoch && received.recordType == recordFrame:
		s.hub.metrics.staleFrames.Inc()
	case s.upstream == nil || s.upstream.id != received.subscriptionID || from.Node != s.owner:
		// The subscription has ended or been replaced.
	case s.hasMissedFrames(&received.after):
		s.hub.metrics.resubscriptions.Inc()
		s.subscribeUpstream(now)
	case received.recordType == recordFrame:
		earliestCapture, known := s.hub.config.Mesh.EarliestLocal(from, received.earliestCapture)
		if !known {
			earliestCapture = now.Add(-media.UnknownAge)
		}
		s.appendEntry(entry{
			Frame: received.frame, epoch: received.epoch, earliestCapture: earliestCapture, sourceDelay: received.sourceDelay, arrivedAt: now,
		})
	default:
		s.upstream.offline = received.recordType == recordOffline
		if s.upstream.loading {
			s.upstream.loading = false
			s.wakeCursors()
		}
	}
}

package fanout

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// upstream is this node's subscription to a member of the camera, its source. It outlasts epochs. It is soft state: renewing
// it repairs a lost request, and the source drops it when the renewals stop.
type upstream struct {
	node mesh.NodeID
	id   uint32
	// omittedSeries are those that the source was last asked not to send.
	omittedSeries media.SeriesSet
	// loading is set until the source has sent all of its cache. New viewers wait for that, so that
	// they start at the newest keyframe: this node may still hold a GOP from an earlier subscription.
	loading bool
	offline bool
}

// subscribeUpstream replaces the upstream subscription. It leaves out the frames that every reader has, because whole caches,
// fetched at once for the viewers of a failed node, would delay the handshakes and the replication that share their connections.
func (s *stream) subscribeUpstream(now media.Instant, source mesh.NodeID) {
	for _, series := range media.SeriesByPriority {
		if lowest := s.findLowestSent(series); lowest > s.caches[series].lastSequence {
			s.clearCache(series)
			s.caches[series] = cache{skippedUntil: lowest, newestPicture: now}
		}
	}
	isCurrent := s.accepted.listReplicatedSeries(now).Contains(media.SeriesMain) && s.caches[media.SeriesMain].lastKeyframe != 0
	clear(s.accepted.replicatedUntil[:]) // What replaced the subscription may have stopped replication too.
	s.upstream = &upstream{node: source, id: s.hub.lastSubscriptionID.Add(1), loading: !isCurrent}
	s.sendSubscribe(now)
	s.reportWaitingViewer()
}

func (s *stream) isLoading() bool { return s.upstream != nil && s.upstream.loading }

func (s *stream) clearCache(series media.Series) {
	s.hub.cachedBytes.Add(-s.caches[series].byteCount)
	s.caches[series], s.accepted.replicatedUntil[series] = cache{}, 0
}

// fetchAgain makes the next call of updateSource fetch series from its start, or from the reader that is furthest behind.
func (s *stream) fetchAgain(series media.Series) {
	if !s.isOwned() {
		s.upstream = nil
		s.clearCache(series)
	}
}

// findLowestSent returns the lowest sequence of series that a reader has reached. It is zero for a new reader, and with none.
func (s *stream) findLowestSent(series media.Series) media.Sequence {
	const none = ^media.Sequence(0)
	lowest := none
	for _, c := range s.cursors {
		lowest = min(lowest, c.lastSent[series])
	}
	for index := range s.downstreams {
		lowest = min(lowest, s.downstreams[index].lastSent[series])
	}
	if lowest == none {
		return 0
	}
	return lowest
}

func (s *stream) sendSubscribe(now media.Instant) {
	s.hub.config.Mesh.Send(s.upstream.node, mesh.KindFanoutControl, s.appendSubscribe(nil, s.accepted.listReplicatedSeries(now)))
}

// silenceUpstream stops the frames of a source that is being replaced. Its subscription expires later, so the
// owner's demand lasts until that of the next source arrives.
func (s *stream) silenceUpstream() {
	s.hub.config.Mesh.Send(s.upstream.node, mesh.KindFanoutControl, s.appendSubscribe(nil, media.AllSeries))
}

func (s *stream) appendSubscribe(buffer []byte, omitted media.SeriesSet) []byte {
	s.upstream.omittedSeries = omitted
	request := record{
		recordType: recordSubscribe, camera: s.camera, subscriptionID: s.upstream.id, route: s.route,
		demand: s.combineDemand(s.upstream.node), omittedSeries: omitted,
	}
	for series := range s.caches {
		request.after[series] = s.caches[series].upstreamPosition()
	}
	return request.appendHeader(buffer)
}

// hasMissedFrames reports whether the source assumes that this node has a frame which it never got.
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
	case s.upstream == nil || s.upstream.id != received.subscriptionID || from.Node != s.upstream.node:
		// The subscription has ended or been replaced.
	case s.hasMissedFrames(&received.after):
		s.hub.metrics.resubscriptions.Inc()
		s.subscribeUpstream(now, from.Node)
	case received.recordType == recordFrame:
		earliestCapture, known := s.hub.config.Mesh.EarliestLocal(from, received.earliestCapture)
		if !known {
			earliestCapture = now.Add(-media.UnknownAge)
		}
		s.appendEntry(entry{
			Frame: received.frame, epoch: received.frameEpoch, earliestCapture: earliestCapture, sourceDelay: received.sourceDelay, arrivedAt: now,
		})
		s.appendHeldFrames(now, received.frame.Sequence.Series())
	default:
		s.upstream.offline = received.recordType == recordOffline
		if s.upstream.loading {
			s.upstream.loading = false
			s.wakeCursors()
		}
		s.serveDownstreams()
	}
}

package fanout

import (
	"bytes"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// unknownAge is the age given to a frame from a node whose clock offset is not measured yet. It
// marks the view degraded.
const unknownAge = time.Minute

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
func (s *stream) subscribeUpstream() {
	if s.owner == 0 || s.isOwned() {
		return
	}
	if position := s.findLowestPosition(); position > s.cache.lastSequence {
		s.clearCache()
		s.cache.skippedUntil = position
	}
	s.upstream = &upstream{id: s.hub.lastSubscriptionID.Add(1), loading: true}
	s.hub.config.Mesh.Send(s.owner, mesh.KindFanoutControl, s.appendSubscribe(nil))
}

func (s *stream) clearCache() {
	s.hub.cachedBytes.Add(-s.cache.byteCount)
	s.cache = cache{}
}

// findLowestPosition returns the lowest sequence that a viewer has reached. It is zero for a new viewer.
func (s *stream) findLowestPosition() (lowest media.Sequence) {
	for index, c := range s.cursors {
		if index == 0 || c.position.Sequence < lowest {
			lowest = c.position.Sequence
		}
	}
	return lowest
}

func (s *stream) appendSubscribe(buffer []byte) []byte {
	request := record{recordType: recordSubscribe, camera: s.camera, subscriptionID: s.upstream.id, epoch: s.epoch, after: s.cache.getUpstreamPosition()}
	return request.appendHeader(buffer)
}

func (s *stream) handleUpstreamRecord(now media.Instant, from mesh.Member, received *record) {
	switch {
	case received.epoch < s.epoch && received.recordType == recordFrame:
		s.hub.metrics.staleFrames.Inc()
	case s.upstream == nil || s.upstream.id != received.subscriptionID || from.Node != s.owner:
		// The subscription has ended or been replaced.
	case received.after > s.cache.getUpstreamPosition():
		s.hub.metrics.resubscriptions.Inc()
		s.subscribeUpstream()
	case received.recordType == recordFrame:
		earliestCapture, known := s.hub.config.Mesh.EarliestLocal(from, received.earliestCapture)
		if !known {
			earliestCapture = now.Add(-unknownAge)
		}
		received.frame.Payload = bytes.Clone(received.frame.Payload)
		s.appendEntry(entry{Frame: received.frame, epoch: received.epoch, earliestCapture: earliestCapture, arrivedAt: now})
	default:
		s.upstream.offline = received.recordType == recordOffline
		if s.upstream.loading {
			s.upstream.loading = false
			s.wakeCursors()
		}
	}
}

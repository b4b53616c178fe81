package fanout

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// downstreamTimeout is how long a member serves a subscription that is not renewed.
const downstreamTimeout = 6 * maintenanceInterval

// downstream is another node's subscription to this one. It is a cursor into the cache, so frames
// that the mesh refuses are sent later and need no queue.
type downstream struct {
	node      mesh.NodeID
	id        uint32
	epoch     media.Epoch
	expiresAt media.Instant
	demand    media.Demand
	// omittedSeries reach the subscriber in another way.
	omittedSeries media.SeriesSet
	lastSent      media.SeriesSequences
	// sentState is the state record sent since the last renewal, or zero.
	sentState recordType
}

// handleSubscribe starts or renews a subscription. The subscriber may know a new epoch first. If this
// node is its owner, the subscription waits until this node has taken over.
func (s *stream) handleSubscribe(now media.Instant, from mesh.NodeID, request *record) {
	if request.epoch < s.epoch {
		s.sendRoute(from)
	}
	s.handleRoute(now, request)
	if request.epoch <= s.epoch && !s.isMember() {
		return
	}
	renewed := downstream{
		node:          from,
		id:            request.subscriptionID,
		epoch:         request.epoch,
		expiresAt:     now.Add(downstreamTimeout),
		demand:        request.demand,
		omittedSeries: request.omittedSeries,
		lastSent:      request.after,
	}
	index := slices.IndexFunc(s.downstreams, func(d downstream) bool { return d.node == from })
	if index < 0 {
		index, s.downstreams = len(s.downstreams), append(s.downstreams, downstream{id: ^renewed.id})
	}
	previous := &s.downstreams[index]
	for _, series := range media.SeriesByPriority {
		switch last := request.after[series]; {
		case renewed.omittedSeries.Contains(series):
		case previous.id == renewed.id && !previous.omittedSeries.Contains(series):
			renewed.lastSent[series] = max(last, previous.lastSent[series])
		case last < s.caches[series].skippedUntil && (s.upstream == nil || s.upstream.node != from):
			s.fetchAgain(series)
		case series == media.SeriesMain && (s.upstream == nil || s.upstream.node != from):
			s.restoreHeadFor(last)
		}
	}
	*previous = renewed
	s.updateDemand(now)
	s.updateSource(now)
	s.serveDownstreams()
}

func (s *stream) serveDownstreams() {
	for index := range s.downstreams {
		if d := &s.downstreams[index]; d.epoch <= s.epoch {
			s.serveDownstream(d)
		}
	}
}

func (s *stream) serveDownstream(d *downstream) {
	transport := s.hub.config.Mesh
	answer := record{recordType: recordFrame, camera: s.camera, subscriptionID: d.id, route: route{epoch: s.epoch}}
	for _, series := range media.SeriesByPriority {
		// This node cannot fetch the frames that it left out for its own source, which therefore gets none.
		if d.omittedSeries.Contains(series) || !s.isOwned() && d.lastSent[series] < s.caches[series].skippedUntil {
			continue
		}
		if cached := &s.caches[series]; cached.head != headNotNeeded && cached.lacksHeadFor(d.lastSent[series]) {
			continue // The subscriber would ignore the earlier frames after these.
		}
		unsent := s.caches[series].entriesAfter(d.lastSent[series])
		for index := range unsent {
			next := &unsent[index]
			// A frame can arrive before the route of its epoch, if the mesh refused or lost that.
			answer.epoch, answer.frameEpoch = max(s.epoch, next.epoch), next.epoch
			answer.after, answer.earliestCapture, answer.sourceDelay = d.lastSent, next.earliestCapture, next.sourceDelay
			header := next.AppendHeader(answer.appendHeader(make([]byte, 0, recordHeaderSize+frameEpochSize+media.FrameHeaderSize)))
			if !transport.Send(d.node, mesh.KindFanout, header, next.Payload) {
				return
			}
			d.lastSent[series] = next.Sequence
		}
	}
	answer.recordType, answer.after = recordConnected, d.lastSent
	if s.isOffline() {
		answer.recordType = recordOffline
	}
	if !s.isLoading() && s.caches[media.SeriesMain].head != headReading && d.sentState != answer.recordType && transport.Send(d.node, mesh.KindFanout, answer.appendHeader(nil)) {
		d.sentState = answer.recordType
	}
}

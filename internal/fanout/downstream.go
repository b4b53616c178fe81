package fanout

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// downstreamTimeout is how long the owner serves a subscription that is not renewed.
const downstreamTimeout = 6 * maintenanceInterval

// downstream is another node's subscription to this one. It is a cursor into the cache, so frames
// that the mesh refuses are sent later and need no queue.
type downstream struct {
	node      mesh.NodeID
	id        uint32
	epoch     media.Epoch
	expiresAt media.Instant
	demand    media.Demand
	lastSent  media.SeriesSequences
	// sentState is the state record sent since the last renewal, or zero.
	sentState recordType
}

// handleSubscribe starts or renews a subscription. The subscriber may know a new epoch first; its
// subscription then waits until this node learns that it is the owner.
func (s *stream) handleSubscribe(now media.Instant, from mesh.NodeID, request *record) {
	if request.epoch < s.epoch {
		s.sendRoute(from)
		return
	}
	index := slices.IndexFunc(s.downstreams, func(d downstream) bool { return d.node == from })
	renewed := downstream{
		node:      from,
		id:        request.subscriptionID,
		epoch:     request.epoch,
		expiresAt: now.Add(downstreamTimeout),
		demand:    request.demand,
		lastSent:  request.after,
	}
	if index < 0 {
		s.downstreams = append(s.downstreams, renewed)
	} else if previous := s.downstreams[index]; previous.epoch <= renewed.epoch {
		if previous.id == renewed.id {
			renewed.lastSent = previous.lastSent
		}
		s.downstreams[index] = renewed
	}
	s.updateDemand(now)
	s.serveDownstreams()
}

func (s *stream) serveDownstreams() {
	for index := range s.downstreams {
		if d := &s.downstreams[index]; s.isOwned() && d.epoch == s.epoch {
			s.serveDownstream(d)
		}
	}
}

func (s *stream) serveDownstream(d *downstream) {
	transport := s.hub.config.Mesh
	answer := record{recordType: recordFrame, camera: s.camera, subscriptionID: d.id, epoch: s.epoch}
	for _, series := range media.SeriesByPriority {
		unsent := s.caches[series].entriesAfter(d.lastSent[series])
		for index := range unsent {
			next := &unsent[index]
			answer.after, answer.earliestCapture, answer.sourceDelay = d.lastSent, next.earliestCapture, next.sourceDelay
			header := next.AppendHeader(answer.appendHeader(make([]byte, 0, recordHeaderSize+media.FrameHeaderSize)))
			if !transport.Send(d.node, mesh.KindFanout, header, next.Payload) {
				return
			}
			d.lastSent[series] = next.Sequence
		}
	}
	answer.recordType, answer.after = recordOffline, d.lastSent
	if s.agentConnected {
		answer.recordType = recordConnected
	}
	if d.sentState != answer.recordType && transport.Send(d.node, mesh.KindFanout, answer.appendHeader(nil)) {
		d.sentState = answer.recordType
	}
}

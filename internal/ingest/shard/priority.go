package shard

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// viewerArrivalTimeout is how long after a failover the camera's viewers may take to reach its new owner.
const viewerArrivalTimeout = time.Second

// priorityHint tells an edge on which lane to relay a camera's datagrams. The owner sends one for each datagram
// that took the wrong lane, so a lost hint needs no repair.
//
//	0                    4             5
//	| camera, big-endian | is deferred |
type priorityHint struct {
	camera     media.CameraID
	isDeferred bool
}

const priorityHintSize = 5

func (h priorityHint) encode() []byte {
	data := make([]byte, priorityHintSize)
	binary.BigEndian.PutUint32(data, uint32(h.camera))
	if h.isDeferred {
		data[4] = 1
	}
	return data
}

func parsePriorityHint(data []byte) (priorityHint, bool) {
	if len(data) != priorityHintSize || data[4] > 1 {
		return priorityHint{}, false
	}
	return priorityHint{media.CameraID(binary.BigEndian.Uint32(data)), data[4] == 1}, true
}

func (c *camera) sendPriorityHint(edge mesh.NodeID) {
	switch s := c.shard; edge {
	case 0:
	case s.self.Node:
		c.entry.isDeferred = c.isDeferred
	default:
		s.effects.hints = append(s.effects.hints, outgoingHint{priorityHint{c.id, c.isDeferred}, edge})
	}
}

// applyPolicy ends an outdated session. Otherwise it sets the session's priority and credit from its viewers and the load.
func (c *camera) applyPolicy() {
	c.reviewUploader()
	if c.endOutdatedSession(); c.session == nil {
		return
	}
	s, receiver := c.shard, c.session.receiver
	demand := s.config.Demand(c.id)
	if s.now.Sub(c.session.startedAt) < viewerArrivalTimeout {
		demand |= c.session.grant.Demand
	}
	receiver.SetDemand(demand)
	s.replicator.SetDemand(s.now, c.id, demand)

	isWatched := demand.Has(media.DemandWatched)
	if isWatched {
		c.session.wakeAgent()
	}
	receiver.SetBackfillPaused(!s.health.IsWritable() || !s.replicator.AcceptsBackfill(s.now, c.id))

	// An agent expects prompt acks until the first one tells it that nobody watches.
	if isDeferred := !isWatched && c.session.hasSentPacket; isDeferred != c.isDeferred {
		c.isDeferred = isDeferred
		for path := range c.session.routes {
			c.sendPriorityHint(c.session.routes[path].edge)
		}
	}
}

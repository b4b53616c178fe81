package replication

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// Replicator is one process's side of every camera for which it is owner or replica.
type Replicator struct {
	config          Config
	onReplicaSealed func(media.CameraID, media.Epoch)

	streams map[media.CameraID]*stream
	// orderedStreams fixes the order of sweeps. It holds removed streams until the next sweep.
	orderedStreams []*stream
	// blockedStreams have frames for which the mesh had no room.
	blockedStreams []*stream
	memory         memoryBudget
	statistics     Statistics

	nextSweepAt, nextSettleAt media.Instant
	// parts is reused by sendMessage, so that sending allocates nothing.
	parts [2][]byte
}

// New returns a Replicator with no cameras. onReplicaSealed reports an epoch of this owner whose
// replica says that it is sealed; unlike the other effects, it may call Seal.
func New(config Config, onReplicaSealed func(media.CameraID, media.Epoch)) *Replicator {
	return &Replicator{
		config: config, onReplicaSealed: onReplicaSealed,
		streams: map[media.CameraID]*stream{}, memory: memoryBudget{limitBytes: config.MemoryLimitBytes},
	}
}

// GetStatistics returns the current counters.
func (r *Replicator) GetStatistics() Statistics {
	r.statistics.MemoryBytes = r.memory.getUsedBytes()
	return r.statistics
}

// HandleMessage processes a mesh message of KindReplication or KindBackfill. If CarriesFrame(data),
// the caller must never modify data afterward.
func (r *Replicator) HandleMessage(now media.Instant, from mesh.Member, data []byte) {
	for isFirst := true; len(data) > 0; isFirst = false {
		m, rest, err := parseMessage(data)
		if err != nil || (m.kind.hasFrame() && !isFirst) {
			r.statistics.MalformedMessages++
			return
		}
		data = rest
		s := r.streams[m.camera]
		switch {
		case s == nil || s.record.Epoch != m.epoch || s.partner != from:
			r.statistics.StaleMessages++
		case s.isSealed:
			r.statistics.StaleMessages++
			if m.kind == typeProbe {
				r.sendMessage(s, &message{kind: typeSealed})
			}
		case s.role == roleOwner:
			r.handleReplicaMessage(now, s, &m)
		default:
			r.handleOwnerMessage(now, s, &m)
		}
	}
}

// Tick retries blocked sends and runs the timeouts. Call it about every 10 ms.
func (r *Replicator) Tick(now media.Instant) {
	r.sendBlocked(now)
	if now < r.nextSweepAt {
		return
	}
	r.nextSweepAt = now.Add(sweepInterval)
	isSettleDue := now >= r.nextSettleAt
	if isSettleDue {
		r.nextSettleAt = now.Add(settleInterval)
	}
	r.orderedStreams = slices.DeleteFunc(r.orderedStreams, func(s *stream) bool { return s.isRemoved })
	for _, s := range r.orderedStreams {
		if s.isActive && now.Sub(s.lastFrameAt) > idleTimeout {
			s.isActive = false
			r.releaseHistory(s)
		}
		if s.role != roleOwner || s.isSealed {
			continue
		}
		s.backfillPauseSweeps = max(s.backfillPauseSweeps-1, 0)
		if (!s.isLinked || s.sentCount > 0) && now.Sub(s.progressAt) >= probeTimeout {
			r.sendProbe(now, s)
		}
		if isSettleDue {
			r.dropExpired(s)
		}
	}
}

// sendMessage fills in m's camera and epoch and sends it to the stream's partner.
func (r *Replicator) sendMessage(s *stream, m *message) bool {
	m.camera, m.epoch = s.record.Camera, s.record.Epoch
	kind := mesh.KindReplication
	if m.kind == typeBackfill {
		kind = mesh.KindBackfill
	}
	r.parts = [2][]byte{m.appendHeader(r.parts[0][:0]), m.frame.Payload}
	return r.config.Network.Send(s.partner.Node, kind, r.parts[:]...)
}

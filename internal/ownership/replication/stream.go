package replication

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// stream is this process's state for one epoch of one camera.
type stream struct {
	record  *record.Record
	role    role
	partner mesh.Member

	Status
	// isSwept says that Replicator.sweptStreams lists the stream.
	isRemoved, isSwept bool
	// lastAccepted holds the newest live frames that a replica accepted in this or an inherited epoch,
	// so no viewer has newer ones.
	lastAccepted media.SeriesSequences
	// lastRun is the agent run of the newest of those frames, or zero if that is unknown.
	lastRun media.RunID
	// acceptedCount is the number of live frames, of all series, that the replica accepted in this epoch.
	acceptedCount uint64
	lastFrameAt   media.Instant
	// histories are empty on the owner, whose fan-out has the frames.
	histories [media.SeriesCount]history
	// reported holds the frames that the replica has reported as synced in this settleInterval and the last.
	reported [2]media.SequenceSet

	ownerState
}

// Status is what takeover and hand-over need to know about a camera of this process.
type Status struct {
	// Demand is the viewers' latest, even if that was in the preceding epoch.
	Demand media.Demand
	// IsActive is set while the camera sends live frames.
	IsActive bool
	// IsSynchronized is set once a probe has been answered (owner) or received (replica), so that the replica
	// knows where the live sequences continue.
	IsSynchronized bool
	IsSealed       bool
}

func (s *stream) isWatched() bool { return s.Demand.Has(media.DemandWatched) }

// setStatusField sets field, which is in s.Status, and reports a change.
func setStatusField[T comparable](r *Replicator, s *stream, field *T, value T) {
	if *field != value {
		*field = value
		r.emitEvent(s, EventStatusChanged, media.SequenceRange{})
	}
}

// Status returns the zero Status if this process is not a member for camera.
func (r *Replicator) Status(camera media.CameraID) Status {
	if s := r.streams.Get(camera); s != nil {
		return s.Status
	}
	return Status{}
}

// SetDemand sets the priority of a camera that this process owns.
func (r *Replicator) SetDemand(now media.Instant, camera media.CameraID, demand media.Demand) {
	s := r.getOwnedStream(camera)
	if s == nil {
		return
	}
	wasWatched := s.isWatched()
	if setStatusField(r, s, &s.Demand, demand); s.isWatched() != wasWatched {
		// The next frames could overtake those in flight on the other lane.
		r.resendPending(now, s)
	}
}

// ApplyRecord starts and ends epochs according to a committed record. A camera's records must be
// applied in the order of their revisions; some may be skipped.
func (r *Replicator) ApplyRecord(now media.Instant, committed *record.Record) {
	previous := r.streams.Get(committed.Camera)
	if previous != nil && previous.record.Configuration == committed.Configuration {
		previous.record = committed
		return
	}
	if !committed.HasMember(r.config.Self) {
		r.RemoveCamera(committed.Camera)
		return
	}
	s := &stream{record: committed, role: roleReplica, partner: committed.GetPartner(r.config.Self), lastFrameAt: now}
	if committed.Owner == r.config.Self {
		s.role = roleOwner
	}
	// After a skipped or unsealed epoch, viewers may have frames that this process has not seen.
	if previous != nil && previous.record.Epoch+1 == committed.Epoch && !committed.IsUnsealed(previous.record.Epoch) &&
		previous.record.KeyGeneration == committed.KeyGeneration {
		r.inheritFrames(s, previous)
	}
	r.RemoveCamera(committed.Camera)
	r.streams.Set(committed.Camera, s)
	r.startSweeping(s)
	if s.role == roleOwner {
		r.sendProbe(now, s)
	} else {
		r.sendMessage(s, &message{kind: typeReady})
	}
}

// inheritFrames continues the live sequence of the preceding epoch. A promoted replica publishes the
// frames that it accepted, under the epoch in which it accepted them, and an owner sends its unaccepted
// frames to its new replica. The camera resends the accepted frames that have no acknowledgement;
// journal/failover.md has the cost of copying them between the nodes instead.
func (r *Replicator) inheritFrames(s, previous *stream) {
	s.lastAccepted, s.lastRun = previous.lastAccepted, previous.lastRun
	s.Status = Status{Demand: previous.Demand, IsActive: previous.IsActive}
	if s.role != roleOwner {
		return
	}
	s.lastLive = s.lastAccepted
	for _, series := range media.SeriesByPriority {
		for _, frame := range previous.histories[series].frames {
			frame.RetainedBytes = uint32(frame.bytes)
			r.effects.Publications = append(r.effects.Publications, Publication{previous.record.Epoch, frame.Delivery})
		}
	}
	for _, frame := range previous.pending {
		r.enqueueLive(s, frame)
		previous.ledger.removeRange(frame.Sequence.ToRange())
	}
	if previous.role == roleOwner {
		r.emitEvent(s, EventEpochContinued, media.SequenceRange{})
		for _, sequences := range previous.ledger.unacknowledged {
			r.emitEvent(s, EventDropped, sequences)
		}
	}
}

// Seal stops the camera's current epoch: this process accepts, publishes and acknowledges nothing
// more under it. Its frames are kept for the next epoch.
func (r *Replicator) Seal(camera media.CameraID) {
	s := r.streams.Get(camera)
	if s == nil || s.IsSealed {
		return
	}
	setStatusField(r, s, &s.IsSealed, true)
	if s.role == roleOwner {
		r.emitEvent(s, EventEpochEnded, media.SequenceRange{})
	}
}

// RemoveCamera seals the camera's current epoch and releases its frames.
func (r *Replicator) RemoveCamera(camera media.CameraID) {
	s := r.streams.Get(camera)
	if s == nil {
		return
	}
	r.Seal(camera)
	r.releaseHistory(s)
	r.releaseBackfill(s, len(s.backfill))
	for index := range s.pending {
		r.memory.liveBytes -= getFrameBytes(&s.pending[index].Frame)
	}
	s.ownerState, s.isRemoved = ownerState{}, true
	r.streams.Set(camera, nil)
}

// getOwnedStream returns the camera's stream if this process owns it and it is not sealed.
func (r *Replicator) getOwnedStream(camera media.CameraID) *stream {
	if s := r.streams.Get(camera); s != nil && s.role == roleOwner && !s.IsSealed {
		return s
	}
	return nil
}

// countAccepted records that the replica has accepted the next live frame.
func (s *stream) countAccepted(frame *media.Frame) {
	s.acceptedCount++
	s.lastAccepted.Advance(frame.Sequence)
	s.lastRun = frame.Run
}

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

	isSealed, isRemoved, isWatched, isActive bool
	// isLinked is set once a probe has been answered (owner) or received (replica).
	isLinked bool
	// lastAccepted holds the newest live frames that a replica accepted in this or an inherited epoch,
	// so no viewer has newer ones.
	lastAccepted media.SeriesSequences
	// acceptedCount is the number of live frames, of all series, that the replica accepted in this epoch.
	acceptedCount uint64
	lastFrameAt   media.Instant
	// histories are empty on the owner, whose fan-out has the frames.
	histories [media.SeriesCount]history

	ownerState
}

// Status is what takeover and hand-over need to know about a camera of this process.
type Status struct {
	IsWatched bool
	// IsActive is set while the camera sends live frames.
	IsActive bool
	// IsSynchronized is set once the replica knows where the live sequence continues.
	IsSynchronized bool
}

// GetStatus returns the zero Status if this process is not a member for camera.
func (r *Replicator) GetStatus(camera media.CameraID) Status {
	s := r.streams[camera]
	if s == nil {
		return Status{}
	}
	return Status{IsWatched: s.isWatched, IsActive: s.isActive, IsSynchronized: s.isLinked}
}

// ApplyRecord starts and ends epochs according to a committed record. A camera's records must be
// applied in the order of their revisions; some may be skipped.
func (r *Replicator) ApplyRecord(now media.Instant, committed *record.Record) {
	previous := r.streams[committed.Camera]
	if previous != nil && previous.record.Pair == committed.Pair {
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
	r.streams[committed.Camera] = s
	r.orderedStreams = append(r.orderedStreams, s)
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
	s.lastAccepted, s.isWatched, s.isActive = previous.lastAccepted, previous.isWatched, previous.isActive
	if s.role != roleOwner {
		return
	}
	s.lastLive = s.lastAccepted
	for _, series := range media.SeriesByPriority {
		for _, frame := range previous.histories[series].frames {
			r.config.Publish(previous.record.Epoch, frame.Delivery)
		}
	}
	for _, frame := range previous.pending {
		r.enqueueLive(s, frame)
	}
}

// Seal stops the camera's current epoch: this process accepts, publishes and acknowledges nothing
// more under it. Its frames are kept for the next epoch.
func (r *Replicator) Seal(camera media.CameraID) {
	s := r.streams[camera]
	if s == nil || s.isSealed {
		return
	}
	s.isSealed = true
	if s.role == roleOwner {
		r.config.OnEpochEnd(camera, s.record.Epoch)
	}
}

// RemoveCamera seals the camera's current epoch and releases its frames.
func (r *Replicator) RemoveCamera(camera media.CameraID) {
	s := r.streams[camera]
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
	delete(r.streams, camera)
}

// getOwnedStream returns the camera's stream if this process owns it and it is not sealed.
func (r *Replicator) getOwnedStream(camera media.CameraID) *stream {
	if s := r.streams[camera]; s != nil && s.role == roleOwner && !s.isSealed {
		return s
	}
	return nil
}

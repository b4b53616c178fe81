package replication

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// stream is this process's state for one camera of which it is a member. It lasts while each epoch directly follows the last.
type stream struct {
	record  *record.Record
	isOwner bool

	Status
	// isSwept says that Replicator.sweptStreams lists the stream.
	isRemoved, isSwept bool
	position
	// partialReporter, unless it is zero, is another member whose position of coveragePartial has been merged in this configuration.
	partialReporter mesh.Member
	// departedReporter, unless it is zero, is a member of the preceding configuration whose position was ahead of this one.
	departedReporter mesh.Member
	// acceptedCount is the number of this epoch's live frames, of all series, that any follower (on the owner) or this one has accepted.
	acceptedCount uint64
	// lastFrameAt is the time of the last live frame.
	lastFrameAt, lastBackfillAt media.Instant
	// acceptedEpoch is the latest in which this process has accepted a frame as a follower. Later ones may never have started.
	acceptedEpoch media.Epoch
	// usualAge is that of the watched live frames at their arrival, or zero before the first.
	usualAge time.Duration

	followerState
	ownerState
	// earlyMessages came under a later epoch, ahead of its record.
	earlyMessages []earlyMessage
}

// Status is what takeover and hand-over need to know about a camera of this process.
type Status struct {
	// Demand is the viewers' latest, even if that was in the preceding epoch.
	Demand media.Demand
	// IsActive is set while this member gets the camera's frames. A camera with a rate limit may send only backfill.
	IsActive bool
	// IsSynchronized is set once a probe has been answered (owner) or received (follower), so that a follower
	// knows where the live sequences continue.
	IsSynchronized bool
	// IsBehind is set while the frames of a watched camera arrive much later than usual, because its links have a backlog.
	IsBehind bool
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
	s := r.getServedStream(camera)
	if s == nil || s.Demand == demand {
		return
	}
	wasWatched := s.isWatched()
	if setStatusField(r, s, &s.Demand, demand); s.isWatched() == wasWatched {
		return
	}
	r.startSweeping(s)
	for index := range s.followers {
		f := &s.followers[index]
		if r.isRecipient(now, s, f) {
			// The next frames could overtake those in flight on the other lane.
			r.resendPending(now, s, f)
		} else {
			r.sendProbe(now, s, f) // No further frame tells it of the demand.
		}
	}
}

// ApplyRecord starts and ends epochs according to a record, which is at the epoch that this process has promised. A camera's records
// must be applied in order; some may be skipped. isWaiting forbids the owner to serve, until the record is applied again without it.
func (r *Replicator) ApplyRecord(now media.Instant, current *record.Record, isWaiting bool) {
	s := r.streams.Get(current.Camera)
	switch {
	case !current.HasMember(r.config.Self):
		if s.canContinueIn(current) && s.record.HasStandby() && current.IsAssigned() {
			r.leaveConfiguration(now, s, current)
		}
		r.RemoveCamera(current.Camera)
		return
	case s != nil && s.record.Configuration == current.Configuration:
		s.record = current
	default:
		s = r.startEpoch(now, s, current)
	}
	if s.isOwner && s.recoveryDeadline == media.Never && !isWaiting {
		s.recoveryDeadline = now.Add(recoveryTimeout)
	}
	r.startSweeping(s)
	r.handleEarlyMessages(now, s)
	r.advanceRecovery(now, s)
}

// canContinueIn is false for a nil stream, and after a skipped or unsealed configuration, whose frames this process has not seen.
func (s *stream) canContinueIn(next *record.Record) bool {
	return s != nil && next.Follows(s.record.Configuration) && !next.IsUnsealed(s.record.Epoch) && next.AdmitsSendersOf(s.record)
}

// startEpoch returns the stream of the record's epoch, which is previous if that can continue.
func (r *Replicator) startEpoch(now media.Instant, previous *stream, current *record.Record) *stream {
	s := previous
	if s.canContinueIn(current) {
		r.endEpoch(s)
		r.inheritFrames(s, current)
	} else {
		r.RemoveCamera(current.Camera)
		if s = (&stream{lastFrameAt: now}); previous != nil {
			s.earlyMessages = previous.earlyMessages
		}
		r.streams.Set(current.Camera, s)
	}
	former := s.record
	s.record, s.acceptedCount, s.IsSynchronized = current, 0, false
	if current.Owner == r.config.Self {
		r.startOwnership(s, former)
	} else {
		r.sendReady(now, s)
	}
	return s
}

// inheritFrames carries the live sequences of the epoch that has ended over to the next. A promoted follower publishes the frames that
// it accepted. The camera resends those that have no acknowledgement; journal/failover.md has the cost of copying them between the nodes.
func (r *Replicator) inheritFrames(s *stream, next *record.Record) {
	// A follower may have accepted, and shown, any frame that an owner has sent.
	s.minIncarnation = max(s.minIncarnation, getNewestIncarnation(&s.lastLive))
	switch {
	case next.IsSameAs(s.record.Configuration):
	case s.coverage != coverageComplete:
		s.coverage, s.partialReporter = coverageNone, mesh.Member{}
	case s.record.HasStandby():
		s.coverage, s.partialReporter = coveragePartial, mesh.Member{}
	}
	switch isOwner := next.Owner == r.config.Self; {
	case isOwner && !s.isOwner:
		s.lastLive = s.lastAccepted
		r.publishHistory(s)
		if s.departedReporter != (mesh.Member{}) { // This member has only been told of the newest frames.
			s.lastLive = s.lastPublished
		}
	case !isOwner && s.isOwner:
		r.endOwnership(s)
	}
}

func (r *Replicator) endEpoch(s *stream) {
	if s.isOwner {
		r.emitEvent(s, EventEpochEnded, media.SequenceRange{})
	}
}

// RemoveCamera ends the camera's current epoch and releases its frames.
func (r *Replicator) RemoveCamera(camera media.CameraID) {
	s := r.streams.Get(camera)
	if s == nil {
		return
	}
	r.endEpoch(s)
	r.releaseHistory(s)
	r.endOwnership(s)
	s.isRemoved = true
	r.streams.Set(camera, nil)
}

// getServedStream returns the camera's stream if this process serves its epoch.
func (r *Replicator) getServedStream(camera media.CameraID) *stream {
	if s := r.streams.Get(camera); s != nil && s.isServing {
		return s
	}
	return nil
}

// countAccepted records that a follower has accepted the next live frame.
func (s *stream) countAccepted(frame *media.Frame) {
	if s.acceptedCount++; s.lastAccepted.Advance(frame.Sequence) {
		s.lastRun = frame.Run
	}
}

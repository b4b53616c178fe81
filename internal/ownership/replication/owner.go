package replication

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// ownerState is the part of a stream that only the owner uses.
type ownerState struct {
	// firstOwnedEpoch starts the unbroken series of this process's epochs, whose sessions may submit frames.
	firstOwnedEpoch media.Epoch
	// pending holds the live frames that no follower has accepted, in the order of submission.
	pending []liveFrame
	// extentDeadline is when the unsent frames are due if nobody watches, and extentBytes is their size.
	extentDeadline media.Instant
	extentBytes    int
	// lastLive holds the newest live frames that are accepted or pending.
	lastLive media.SeriesSequences
	// followers is a slice of followerArray. It starts with the replica.
	followers []follower
	// storingFollower takes the second copy of new frames. It is valid while the epoch is served.
	storingFollower *follower
	followerArray   [2]follower
	recoveryState
	ledger ledger
	copyState
	// lastPublished holds the newest live frames that this process has passed to its fan-out.
	lastPublished media.SeriesSequences
	backfillState
	grantState
}

// Submit replicates a frame that arrived in a session of epoch. After a nil result, EventDurable or EventDropped reports the frame
// while CanSubmit is true. After an error, neither does. An epoch that has yet to start only queues live frames.
func (r *Replicator) Submit(now media.Instant, epoch media.Epoch, delivery media.Delivery) error {
	s := r.streams.Get(delivery.Camera)
	if !s.canSubmit(epoch) {
		return ErrStaleEpoch
	}
	switch r.startSweeping(s); {
	case !s.isIssued(delivery.Sequence.Incarnation()):
		return ErrUnissuedSequence
	case s.isWithheld(delivery.CaptureTime):
		return ErrWithheld
	case delivery.Live && s.isDecodableLive(&delivery.Frame):
		return r.submitLive(now, s, delivery)
	case !s.isServing:
		return ErrStaleEpoch
	default:
		return r.submitBackfill(now, s, delivery.Frame)
	}
}

// CanSubmit reports whether this process has owned epoch and, as far as it knows, every epoch of camera that has served since.
func (r *Replicator) CanSubmit(camera media.CameraID, epoch media.Epoch) bool {
	return r.streams.Get(camera).canSubmit(epoch)
}

func (s *stream) canSubmit(epoch media.Epoch) bool {
	return s != nil && s.isOwner && s.firstOwnedEpoch <= epoch && epoch <= s.record.Epoch
}

// isDecodableLive reports whether frame directly follows the last live frame of its series, or is a later
// keyframe. The frames between a refused live frame and the next keyframe are thus only stored.
func (s *stream) isDecodableLive(frame *media.Frame) bool {
	last := s.lastLive[frame.Sequence.Series()]
	return frame.Sequence == last+1 || frame.Sequence > last && frame.IsKeyframe()
}

func (r *Replicator) submitLive(now media.Instant, s *stream, delivery media.Delivery) error {
	isStalled := len(s.pending) > 0 && now.Sub(s.pending[0].receivedAt) > pendingTimeout
	if isStalled || !r.memory.fitsLive(getFrameBytes(&delivery.Frame), s.isWatched()) {
		r.statistics.ShedLiveFrames++
		return ErrOverloaded
	}
	if s.lastFrameAt = now; s.isWatched() {
		r.observeAge(s, now.Sub(delivery.EarliestCapture))
	}
	setStatusField(r, s, &s.IsActive, true)
	delivery.RetainPayload()
	s.pending = append(s.pending, liveFrame{Delivery: delivery, receivedAt: now})
	s.extendExtent(&s.pending[len(s.pending)-1])
	s.lastLive[delivery.Sequence.Series()] = delivery.Sequence
	s.ledger.unacknowledged.AddSequence(delivery.Sequence)
	r.memory.liveBytes += getFrameBytes(&delivery.Frame)
	if s.isWatched() || delivery.Sequence.Series() == media.SeriesEvent || !r.memory.fitsExtents() {
		r.sendPending(now, s)
	}
	return nil
}

func (s *stream) isWithheld(captureTime media.Timestamp) bool {
	return slices.ContainsFunc(s.record.Withheld, func(withheld media.TimeRange) bool { return withheld.Contains(captureTime) })
}

func (s *stream) findFollower(member mesh.Member) *follower {
	for index := range s.followers {
		if s.followers[index].member == member {
			return &s.followers[index]
		}
	}
	return nil
}

func (r *Replicator) handleFollowerMessage(now media.Instant, s *stream, f *follower, m *message) {
	if !s.isServing {
		return // The first probe has the follower repeat its reports.
	}
	switch m.kind {
	case typeLiveAccepted:
		f.hasReaders = m.flags&flagHasReaders != 0
		r.handleAcceptance(now, s, f, m.liveCount)
	case typeBackfillAccepted:
		r.storeBackfill(now, s, f, m.sequences.Start)
	case typeDurable:
		r.markSynced(s, copySecond, m.sequences)
	case typeDropped:
		r.markSlow(now, f)
		r.dropFrames(s, m.sequences)
	case typeResume:
		if m.attempt == f.attempt {
			r.resumeTransfer(now, s, f, m.liveCount)
		}
	default:
		r.statistics.MalformedMessages++
	}
}

// releaseAccepted publishes and stores the pending frames that are among the epoch's first acceptedCount.
func (r *Replicator) releaseAccepted(now media.Instant, s *stream, acceptedCount uint64) {
	count := 0
	for ; count < len(s.pending) && s.acceptedCount < acceptedCount; count++ {
		frame := &s.pending[count]
		r.effects.Publications = append(r.effects.Publications, Publication{PublicationReleased, s.record.Epoch, frame.Delivery})
		r.memory.liveBytes -= getFrameBytes(&frame.Frame)
		s.countAccepted(&frame.Frame)
		s.lastPublished[frame.Sequence.Series()] = frame.Sequence
		r.storeOnOwner(now, s, &frame.Frame, frame.storingNode)
	}
	s.pending = slices.Delete(s.pending, 0, count)
}

// storeOnOwner appends an accepted frame, which was sent to storingNode for its second copy. It takes over the frame's reference.
func (r *Replicator) storeOnOwner(now media.Instant, s *stream, frame *media.Frame, storingNode mesh.NodeID) {
	r.statistics.AcceptedFrames++
	r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, *frame})
	r.retainUnsynced(now, s, frame, storingNode)
}

// discardSubmitted forgets the frames and the sessions of earlier epochs. The camera resends those frames after its next handshake.
func (r *Replicator) discardSubmitted(s *stream) {
	for index := range s.pending {
		r.memory.liveBytes -= getFrameBytes(&s.pending[index].Frame)
	}
	s.pending, s.ledger, s.firstOwnedEpoch = nil, ledger{}, s.record.Epoch
	r.releaseBackfill(s, len(s.backfill))
	r.releaseSettled(s)
}

func (r *Replicator) endOwnership(s *stream) {
	r.discardSubmitted(s)
	s.isOwner, s.ownerState = false, ownerState{}
}

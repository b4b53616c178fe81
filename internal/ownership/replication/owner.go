package replication

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// ownerState is the part of a stream that only the owner uses.
type ownerState struct {
	// pending holds the live frames that the replica has not accepted, in the order of submission. The first
	// sentCount of them have been sent.
	pending   []liveFrame
	sentCount int
	// extentDeadline is when the unsent frames are due if nobody watches.
	extentDeadline media.Instant
	// lastLive holds the newest live frames that are accepted or pending.
	lastLive media.SeriesSequences
	// attempt rises with each resume, so that the answers to repeated probes cause one retransmission.
	attempt uint32
	// progressAt and reportedAt start the waits for an acceptance and for a commit report.
	progressAt, reportedAt media.Instant
	// backfill holds the sent backfill frames that the replica has not accepted, in the order sent.
	backfill []media.Frame
	// backfillPauseSweeps counts the sweeps until backfill resumes after dropped frames.
	backfillPauseSweeps int
	ledger              ledger

	issuedCount   int
	lastIssuedRun media.RunID
	// lastGranted is the incarnation of the latest grant of this epoch.
	lastGranted media.Incarnation
}

// countSent returns the number of live frames that the owner has sent in this epoch.
func (s *stream) countSent() uint64 { return s.acceptedCount + uint64(s.sentCount) }

// Submit replicates a frame that arrived in a session of epoch. After a nil result, EventDurable or
// EventDropped reports the frame unless the epoch ends first. After an error, neither does. A sealed epoch
// only queues live frames, for a next epoch with the same owner.
func (r *Replicator) Submit(now media.Instant, epoch media.Epoch, delivery media.Delivery) error {
	s := r.streams.Get(delivery.Camera)
	if s == nil || s.role != roleOwner || s.record.Epoch != epoch {
		return ErrStaleEpoch
	}
	switch r.startSweeping(s); {
	case !s.isIssued(delivery.Sequence.Incarnation()):
		return ErrUnissuedSequence
	case s.isWithheld(delivery.CaptureTime):
		return ErrWithheld
	case delivery.Live && s.isDecodableLive(&delivery.Frame):
		return r.submitLive(now, s, delivery)
	case s.IsSealed:
		return ErrStaleEpoch
	default:
		return r.submitBackfill(s, delivery.Frame)
	}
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
	s.lastFrameAt = now
	setStatusField(r, s, &s.IsActive, true)
	r.enqueueLive(s, liveFrame{delivery, now})
	if s.isWatched() || delivery.Sequence.Series() == media.SeriesEvent || !r.memory.fitsExtents() {
		r.sendPending(now, s)
	}
	return nil
}

func (s *stream) isWithheld(captureTime media.Timestamp) bool {
	return slices.ContainsFunc(s.record.Withheld, func(withheld media.TimeRange) bool { return withheld.Contains(captureTime) })
}

func (r *Replicator) enqueueLive(s *stream, frame liveFrame) {
	frame.RetainPayload()
	s.pending = append(s.pending, frame)
	s.extendExtent(&frame)
	s.lastLive[frame.Sequence.Series()] = frame.Sequence
	s.ledger.unacknowledged.AddSequence(frame.Sequence)
	r.memory.liveBytes += getFrameBytes(&frame.Frame)
}

// sendPending sends the stream's unsent live frames if they are due and their lane is not congested.
func (r *Replicator) sendPending(now media.Instant, s *stream) {
	if s.IsSealed || !s.IsSynchronized || !r.isExtentDue(now, s) || r.isCongested(s, s.selectLiveKind()) {
		return
	}
	if s.sentCount == 0 {
		s.progressAt = now
	}
	for s.sentCount < len(s.pending) {
		extent := r.selectExtent(s)
		r.sendMessage(s, &message{kind: typeLive, liveCount: s.countSent()}, extent...)
		s.sentCount += len(extent)
	}
}

// sendProbe asks the replica what it has accepted. The probe follows the frames on their lane, so a slow
// replica is told apart from lost frames and causes no retransmission.
func (r *Replicator) sendProbe(now media.Instant, s *stream) {
	s.progressAt, s.reportedAt = now, now
	r.sendMessage(s, &message{kind: typeProbe, attempt: s.attempt, liveCount: s.countSent(), lastAccepted: s.lastAccepted})
}

func (r *Replicator) handleReplicaMessage(now media.Instant, s *stream, m *message) {
	switch m.kind {
	case typeLiveAccepted:
		r.releaseAccepted(now, s, m.liveCount)
	case typeBackfillAccepted:
		r.storeBackfill(s, m.sequences.Start)
	case typeDurable:
		r.markSynced(s, roleReplica, m.sequences)
	case typeDropped:
		r.dropFrames(s, m.sequences)
	case typeReady:
		if !s.IsSynchronized {
			r.sendProbe(now, s)
		}
	case typeResume:
		if m.attempt == s.attempt {
			r.resumeTransfer(now, s, m.liveCount)
		}
	case typeSealed:
		r.Seal(m.camera)
	default:
		r.statistics.MalformedMessages++
	}
}

// resumeTransfer sends every pending frame after the replica's first acceptedCount.
func (r *Replicator) resumeTransfer(now media.Instant, s *stream, acceptedCount uint64) {
	if s.IsSynchronized {
		r.statistics.Retransmissions++
	}
	r.releaseAccepted(now, s, acceptedCount)
	s.attempt++
	setStatusField(r, s, &s.IsSynchronized, true)
	r.resendPending(now, s)
}

// resendPending makes every unaccepted frame due. The replica ignores second copies.
func (r *Replicator) resendPending(now media.Instant, s *stream) {
	s.sentCount, s.extentDeadline = 0, now
	r.sendPending(now, s)
}

// releaseAccepted publishes and stores the pending frames that are among the epoch's first acceptedCount.
func (r *Replicator) releaseAccepted(now media.Instant, s *stream, acceptedCount uint64) {
	count := 0
	for ; count < len(s.pending) && s.acceptedCount < acceptedCount; count++ {
		frame := s.pending[count]
		r.effects.Publications = append(r.effects.Publications, Publication{s.record.Epoch, frame.Delivery})
		r.storeOnOwner(s, frame.Frame)
		r.effects.expired = append(r.effects.expired, frame.Frame)
		r.memory.liveBytes -= getFrameBytes(&frame.Frame)
		s.countAccepted(&frame.Frame)
		s.progressAt = now
	}
	s.pending = slices.Delete(s.pending, 0, count)
	s.sentCount = max(0, s.sentCount-count)
}

func (r *Replicator) storeOnOwner(s *stream, frame media.Frame) {
	r.statistics.AcceptedFrames++
	r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, frame})
}

package replication

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// ownerState is the part of a stream that only the owner uses.
type ownerState struct {
	// pending holds the live frames that the replica has not accepted, in the order of submission. The first
	// sentCount of them have been sent.
	pending   []liveFrame
	sentCount int
	isBlocked bool
	// lastLive holds the newest live frames that are accepted or pending.
	lastLive media.SeriesSequences
	// attempt rises with each resume, so that the answers to repeated probes cause one retransmission.
	attempt    uint32
	progressAt media.Instant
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

// Submit replicates a frame that arrived in a session of epoch. After a nil result, OnDurable or
// OnDropped reports the frame unless the epoch ends first. After an error, neither does.
func (r *Replicator) Submit(now media.Instant, epoch media.Epoch, delivery media.Delivery) error {
	s := r.getOwnedStream(delivery.Camera)
	switch {
	case s == nil || s.record.Epoch != epoch:
		return ErrStaleEpoch
	case !s.isIssued(delivery.Sequence.Incarnation()):
		return ErrUnissuedSequence
	case s.isWithheld(delivery.CaptureTime):
		return ErrWithheld
	case delivery.Live && s.isDecodableLive(&delivery.Frame):
		return r.submitLive(now, s, delivery)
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
	s.isWatched = r.config.IsWatched(delivery.Camera)
	isStalled := len(s.pending) > 0 && now.Sub(s.pending[0].receivedAt) > pendingTimeout
	if isStalled || !r.memory.fitsLive(getFrameBytes(&delivery.Frame), s.isWatched) {
		r.statistics.ShedLiveFrames++
		return ErrOverloaded
	}
	s.lastFrameAt, s.isActive = now, true
	r.enqueueLive(s, liveFrame{delivery, now})
	r.sendPending(now, s)
	return nil
}

func (s *stream) isWithheld(captureTime media.Timestamp) bool {
	return slices.ContainsFunc(s.record.Withheld, func(withheld media.TimeRange) bool { return withheld.Contains(captureTime) })
}

func (r *Replicator) enqueueLive(s *stream, frame liveFrame) {
	s.pending = append(s.pending, frame)
	s.lastLive[frame.Sequence.Series()] = frame.Sequence
	s.ledger.unacknowledged.AddSequence(frame.Sequence)
	r.memory.liveBytes += getFrameBytes(&frame.Frame)
}

// sendPending sends the stream's unsent live frames as far as the mesh has room.
func (r *Replicator) sendPending(now media.Instant, s *stream) {
	for s.isLinked && !s.isSealed && !s.isBlocked && s.sentCount < len(s.pending) {
		frame := &s.pending[s.sentCount]
		queueLimit := getLiveQueueLimit(s.isWatched, s.sentCount == len(s.pending)-1)
		m := message{kind: typeLive, liveCount: s.countSent(), earliestCapture: frame.EarliestCapture, isWatched: s.isWatched, frame: frame.Frame}
		if r.config.Network.GetQueueUsage(s.partner.Node, mesh.KindReplication) > queueLimit || !r.sendMessage(s, &m) {
			s.isBlocked = true
			r.blockedStreams = append(r.blockedStreams, s)
			return
		}
		if s.sentCount == 0 {
			s.progressAt = now
		}
		s.sentCount++
	}
}

// sendBlocked retries the blocked streams, watched ones first.
func (r *Replicator) sendBlocked(now media.Instant) {
	blocked := r.blockedStreams
	r.blockedStreams = nil
	for _, isWatched := range [...]bool{true, false} {
		for _, s := range blocked {
			if s.isWatched == isWatched {
				s.isBlocked = false
				r.sendPending(now, s)
			}
		}
	}
}

// sendProbe asks the replica what it has accepted. The probe follows the frames on their lane, so a slow
// replica is told apart from lost frames and causes no retransmission.
func (r *Replicator) sendProbe(now media.Instant, s *stream) {
	s.progressAt = now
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
		if !s.isLinked {
			r.sendProbe(now, s)
		}
	case typeResume:
		if m.attempt == s.attempt {
			r.resumeTransfer(now, s, m.liveCount)
		}
	case typeSealed:
		r.onReplicaSealed(m.camera, m.epoch)
	default:
		r.statistics.MalformedMessages++
	}
}

// resumeTransfer sends every pending frame after the replica's first acceptedCount.
func (r *Replicator) resumeTransfer(now media.Instant, s *stream, acceptedCount uint64) {
	if s.isLinked {
		r.statistics.Retransmissions++
	}
	r.releaseAccepted(now, s, acceptedCount)
	s.attempt++
	s.isLinked, s.sentCount = true, 0
	r.sendPending(now, s)
}

// releaseAccepted publishes and stores the pending frames that are among the epoch's first acceptedCount.
func (r *Replicator) releaseAccepted(now media.Instant, s *stream, acceptedCount uint64) {
	count := 0
	for ; count < len(s.pending) && s.acceptedCount < acceptedCount; count++ {
		frame := s.pending[count]
		r.config.Publish(s.record.Epoch, frame.Delivery)
		r.storeOnOwner(s, frame.Frame)
		r.memory.liveBytes -= getFrameBytes(&frame.Frame)
		s.lastAccepted[frame.Sequence.Series()] = frame.Sequence
		s.acceptedCount++
		s.progressAt = now
	}
	s.pending = slices.Delete(s.pending, 0, count)
	s.sentCount = max(0, s.sentCount-count)
}

func (r *Replicator) storeOnOwner(s *stream, frame media.Frame) {
	r.statistics.AcceptedFrames++
	if r.config.Store.Append(frame, s.record.Epoch) != nil {
		r.dropFrames(s, frame.Sequence.ToRange())
	}
}

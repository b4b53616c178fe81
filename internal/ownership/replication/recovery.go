package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// recoveryTimeout is how long an owner waits for the position of a second member. It then issues a new incarnation, which costs a gap.
	recoveryTimeout = 500 * time.Millisecond
	// fetchTimeout is how long new live frames wait for the earlier ones that only a follower has.
	fetchTimeout = 200 * time.Millisecond
	// maxEarlyMessages has room for a ready of each other member, or for a fetch and the probes of the owner.
	maxEarlyMessages = 4
)

// recoveryState is how an owner finds where the live sequences continue, before it grants a session or sends a frame.
type recoveryState struct {
	// isServing says that the recovery has ended, so that this process may replicate and acknowledge under the epoch.
	isServing bool
	// hasFollowerPosition says that a follower of this epoch has reported.
	hasFollowerPosition bool
	// awaitedMembers are those whose positions could still complete this one.
	awaitedMembers []mesh.Member
	// recoveryDeadline is media.Never while an earlier configuration may be running.
	recoveryDeadline media.Instant
	// fetchDeadline is in the future while frames up to fetchTarget are being fetched.
	fetchDeadline media.Instant
	fetchTarget   media.SeriesSequences
}

// earlyMessage is a message for which message.startsEpoch is true. It refers to no payload.
type earlyMessage struct {
	from mesh.Member
	message
}

// startOwnership starts the recovery of s.record's epoch. former is the record of the epoch that the stream continues, or nil.
func (r *Replicator) startOwnership(s *stream, former *record.Record) {
	if !s.isOwner {
		s.isOwner, s.firstOwnedEpoch = true, s.record.Epoch
	}
	s.recoveryState, s.grantState = recoveryState{recoveryDeadline: media.Never}, grantState{}
	s.followers = s.followerArray[:0]
	for _, member := range s.record.ListMembers()[1:] {
		s.followers = append(s.followers, follower{member: member})
		if s.record.EpochIndex > 0 {
			s.awaitedMembers = append(s.awaitedMembers, member)
		}
	}
	if s.coverage == coveragePartial {
		s.awaitedMembers = append(s.awaitedMembers, former.ListMembers()...)
	}
	s.removeAwaitedMember(r.config.Self)
}

// removeAwaitedMember reports whether member was awaited.
func (s *stream) removeAwaitedMember(member mesh.Member) bool {
	count := len(s.awaitedMembers)
	s.awaitedMembers = slices.DeleteFunc(s.awaitedMembers, func(awaited mesh.Member) bool { return awaited == member })
	return len(s.awaitedMembers) < count
}

// handleReady takes the position that another member, or one of the preceding configuration, had when it applied an epoch of this one.
func (r *Replicator) handleReady(now media.Instant, s *stream, from mesh.Member, m *message) {
	if s.coverage != coverageComplete {
		if !s.record.HasMember(from) && isAhead(&m.position.lastAccepted, &s.lastAccepted) {
			s.departedReporter = from
		}
		s.mergePosition(&m.position)
		isSecondPart := s.coverage == coveragePartial || s.partialReporter != mesh.Member{} && s.partialReporter != from
		switch {
		case m.position.coverage == coverageComplete || m.position.coverage == coveragePartial && isSecondPart:
			s.coverage = coverageComplete
		case m.position.coverage == coveragePartial:
			s.partialReporter = from
		}
	}
	switch f := s.findFollower(from); {
	case m.epoch != s.record.Epoch:
	case s.isServing && f != nil && !f.isSynchronized:
		r.sendProbe(now, s, f)
	case s.removeAwaitedMember(from) && f != nil:
		s.hasFollowerPosition = true
		s.mergePosition(&m.position)
	}
	r.advanceRecovery(now, s)
}

// advanceRecovery starts to serve once the owner's position covers every frame that a viewer has, or cannot come to.
func (r *Replicator) advanceRecovery(now media.Instant, s *stream) {
	if !s.isOwner || s.isServing || s.recoveryDeadline == media.Never {
		return
	}
	// The other two members may have served the earlier epochs of this configuration without this one.
	switch isCovered := s.coverage == coverageComplete && (s.record.EpochIndex == 0 || s.hasFollowerPosition); {
	case !isCovered && now < s.recoveryDeadline && len(s.awaitedMembers) > 0:
		return
	case !isCovered:
		r.discardSubmitted(s)
		s.position = position{minIncarnation: media.NewIncarnation(s.record.Epoch, 0), coverage: coverageComplete}
		s.lastLive = s.lastAccepted
	case isAhead(&s.lastAccepted, &s.lastLive):
		r.discardSubmitted(s)
		r.fetchHistory(now, s)
		s.lastLive = s.lastAccepted
	}
	s.isServing, s.awaitedMembers = true, nil
	if r.emitEvent(s, EventEpochStarted, media.SequenceRange{}); s.firstOwnedEpoch < s.record.Epoch {
		r.continueLedger(s)
	}
	s.storingFollower = &s.followers[0]
	s.storingFollower = r.chooseStoringFollower(now, s)
	s.lastStoringMember = s.storingFollower.member
	for index := range s.followers {
		r.sendProbe(now, s, &s.followers[index])
	}
}

// fetchHistory asks the other members of a watched camera for the frames that this one lacks. The camera may have freed them.
func (r *Replicator) fetchHistory(now media.Instant, s *stream) {
	if !s.isWatched() {
		return
	}
	s.fetchDeadline = now.Add(fetchTimeout)
	for series, sequence := range s.lastAccepted {
		if sequence > s.lastLive[series] {
			s.fetchTarget[series] = sequence
		}
	}
	for _, member := range [...]mesh.Member{s.record.Replica, s.record.Standby, s.departedReporter} {
		if member != (mesh.Member{}) {
			r.sendMessage(s, member, &message{kind: typeFetch, position: position{lastAccepted: s.lastPublished}})
		}
	}
}

// answerFetch sends the retained frames after lastPublished.
func (r *Replicator) answerFetch(s *stream, lastPublished *media.SeriesSequences) {
	var missing []liveFrame
	for _, series := range media.SeriesByPriority {
		for _, frame := range s.histories[series].frames.Items() {
			if frame.Sequence > lastPublished[series] {
				// A later message of this poll may trim the history.
				frame.RetainPayload()
				missing, r.effects.expired = append(missing, frame.liveFrame), append(r.effects.expired, frame.Frame)
			}
		}
	}
	for len(missing) > 0 {
		extent := selectExtent(missing)
		r.sendMessage(s, s.record.Owner, &message{kind: typeHistory}, extent...)
		missing = missing[len(extent):]
	}
}

// publishFetched publishes the frames of a history message that precede this epoch's first frame.
func (r *Replicator) publishFetched(now media.Instant, s *stream, from mesh.Member, m *message) {
	for entries := m.entries; len(entries) > 0 && s.acceptedCount == 0; {
		delivery, _, rest, isValid := r.receiveEntry(now, from, m.buffer, entries)
		if !isValid {
			break
		}
		if entries = rest; delivery.Sequence <= s.lastAccepted[delivery.Sequence.Series()] && s.lastPublished.Advance(delivery.Sequence) {
			r.statistics.FetchedFrames++
			r.effects.Publications = append(r.effects.Publications, Publication{PublicationRecovered, s.record.Epoch, delivery})
		}
	}
	if !isAhead(&s.fetchTarget, &s.lastPublished) {
		s.fetchDeadline = 0
		r.sendPending(now, s)
	}
}

// handleOtherEpoch takes a message that is not of the running epoch. s may be nil.
func (r *Replicator) handleOtherEpoch(now media.Instant, s *stream, from mesh.Member, m *message) {
	switch {
	case s != nil && m.startsEpoch() && m.epoch > s.record.Epoch:
		// A promise reaches its proposer at the same time as the position of the member that made it.
		s.earlyMessages = append(s.earlyMessages[max(0, len(s.earlyMessages)-maxEarlyMessages+1):], earlyMessage{from, *m})
	case s != nil && m.kind == typeReady && s.record.Reserves(m.epoch):
		r.handleReady(now, s, from, m)
	case s == nil && m.kind == typeFetch:
		r.answerFetchAfterDeparture(from, m)
	default:
		r.statistics.StaleMessages++
	}
	if m.startsEpoch() {
		r.effects.Events = append(r.effects.Events, Event{Kind: EventPeerEpoch, Peer: from.Node, Camera: m.camera, Epoch: m.epoch})
	}
}

func (r *Replicator) handleEarlyMessages(now media.Instant, s *stream) {
	messages := s.earlyMessages
	s.earlyMessages = nil
	for index := range messages {
		switch early := &messages[index]; {
		case early.epoch > s.record.Epoch:
			s.earlyMessages = append(s.earlyMessages, *early)
		case early.epoch == s.record.Epoch || early.kind == typeReady && s.record.Reserves(early.epoch):
			r.dispatchMessage(now, s, early.from, &early.message)
		}
	}
}

package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// The replica stores the second copy of each frame, and the standby does while the replica is slow. The owner of three members keeps a
// frame until it is durable, so that it can repeat the second copy without a resend over the camera's links.
const (
	// slowDuration is how long after an overdue answer a follower is avoided.
	slowDuration = 2 * time.Second
	// syncAllowance is the time beyond Config.CommitInterval after which a frame's second copy is overdue.
	syncAllowance = 600 * time.Millisecond
)

type copyState struct {
	// unsynced holds the frames that the owner has appended and that are not durable, in the order appended.
	unsynced []unsyncedFrame
	// copiesDueAt is at most the time at which the first of them needs repeatSecondCopies.
	copiesDueAt media.Instant
	// lastStoringMember is that of storingFollower. It outlasts the epoch.
	lastStoringMember mesh.Member
	// reportedAt starts the wait for a commit report.
	reportedAt media.Instant
}

type unsyncedFrame struct {
	media.Frame
	// storingNode was asked for the second copy at requestedAt. It is zero if no follower has been.
	storingNode mesh.NodeID
	requestedAt media.Instant
}

func (r *Replicator) markSlow(now media.Instant, f *follower) {
	f.slowUntil = now.Add(slowDuration)
	r.slowMembers[f.member] = f.slowUntil
}

// GetStoringNode returns the node that takes the second copies of a camera that this process serves, or zero.
func (r *Replicator) GetStoringNode(camera media.CameraID) mesh.NodeID {
	if s := r.getServedStream(camera); s != nil {
		return s.storingFollower.member.Node
	}
	return 0
}

// getStoragePenalty ranks the followers for the second copy. Zero is the best. One that does not store this camera
// may have had no occasion to be slow for it, so the other cameras count too.
func (r *Replicator) getStoragePenalty(now media.Instant, s *stream, f *follower) int {
	switch health := r.config.FindHealth(f.member); {
	case health == nil:
		return 3
	case !health.IsWritable():
		return 2
	case health.Degraded || now < f.slowUntil || f != s.storingFollower && now < r.slowMembers[f.member]:
		return 1
	default:
		return 0
	}
}

// chooseStoringFollower keeps the current one among equally slow followers, so that an overload of all nodes sends no frame twice.
func (r *Replicator) chooseStoringFollower(now media.Instant, s *stream) *follower {
	replica := &s.followers[0]
	if len(s.followers) == 1 {
		return replica
	}
	replicaPenalty := r.getStoragePenalty(now, s, replica)
	if replicaPenalty == 0 {
		return replica
	}
	switch standbyPenalty := r.getStoragePenalty(now, s, &s.followers[1]); {
	case replicaPenalty < standbyPenalty:
		return replica
	case standbyPenalty < replicaPenalty:
		return &s.followers[1]
	default:
		return s.storingFollower
	}
}

// updateStoringFollower moves the second copies to the other follower if that is fitter.
func (r *Replicator) updateStoringFollower(now media.Instant, s *stream) {
	chosen := r.chooseStoringFollower(now, s)
	if chosen == s.storingFollower {
		return
	}
	r.statistics.StorageSwitches++
	if r.config.FindHealth(s.storingFollower.member) == nil {
		s.ledger.synced[copySecond] = nil // Its disk may be lost by the time that the owner has synced.
	}
	s.storingFollower, s.lastStoringMember, s.extentDeadline = chosen, chosen.member, now
}

// retainUnsynced takes over the reference of a frame that the owner has appended.
func (r *Replicator) retainUnsynced(now media.Instant, s *stream, frame *media.Frame, storingNode mesh.NodeID) {
	if len(s.followers) > 1 && r.memory.fitsUnsynced(getFrameBytes(frame)) {
		s.unsynced = append(s.unsynced, unsyncedFrame{*frame, storingNode, now})
		r.memory.unsyncedBytes += getFrameBytes(frame)
		s.copiesDueAt = min(s.copiesDueAt, r.getOverdueTime(&s.unsynced[len(s.unsynced)-1]))
		return
	}
	if r.effects.expired = append(r.effects.expired, *frame); storingNode == 0 {
		r.dropFrames(s, frame.Sequence.ToRange())
	}
}

// releaseSettled releases the retained frames that have left the ledger.
func (r *Replicator) releaseSettled(s *stream) {
	s.unsynced = slices.DeleteFunc(s.unsynced, func(frame unsyncedFrame) bool {
		if s.ledger.unacknowledged.Contains(frame.Sequence) {
			return false
		}
		r.memory.unsyncedBytes -= getFrameBytes(&frame.Frame)
		r.effects.expired = append(r.effects.expired, frame.Frame)
		return true
	})
}

func (r *Replicator) getOverdueTime(frame *unsyncedFrame) media.Instant {
	if frame.storingNode == 0 {
		return 0
	}
	return frame.requestedAt.Add(r.config.CommitInterval + syncAllowance)
}

// repeatSecondCopies sends the storing follower the frames that no follower was asked for, or that the other has not synced in time.
// While the owner's own disk is overdue too, the cause is probably common to all disks, and it repeats only what a follower has lost.
func (r *Replicator) repeatSecondCopies(now media.Instant, s *stream) {
	if now < s.copiesDueAt {
		return
	}
	if slices.ContainsFunc(s.unsynced, func(frame unsyncedFrame) bool {
		return frame.storingNode != 0 && now >= r.getOverdueTime(&frame) && !s.ledger.synced[copyOwner].Contains(frame.Sequence)
	}) {
		r.slowMembers[r.config.Self] = now.Add(slowDuration)
	}
	f, isOwnDiskSlow := s.storingFollower, now < r.slowMembers[r.config.Self]
	hasLostFollower := slices.ContainsFunc(s.followers, func(other follower) bool { return r.config.FindHealth(other.member) == nil })
	s.copiesDueAt = media.Never
	for index := range s.unsynced {
		frame := &s.unsynced[index]
		overdueAt := r.getOverdueTime(frame)
		switch s.copiesDueAt = min(s.copiesDueAt, overdueAt); {
		case now < overdueAt || s.ledger.synced[copySecond].Contains(frame.Sequence):
		case isOwnDiskSlow && frame.storingNode != 0 && !hasLostFollower:
		case frame.storingNode == f.member.Node:
			r.markSlow(now, f)
		case !f.isSynchronized || r.isCongested(f, mesh.KindBackfill):
			return
		default:
			frame.storingNode, frame.requestedAt = f.member.Node, now
			r.statistics.RepeatedCopies++
			r.sendMessage(s, f.member, &message{kind: typeBackfill, frame: frame.Frame})
		}
	}
}

// continueLedger carries the unacknowledged frames of the owner's preceding epoch over. If their storing follower is no
// longer a member, the camera resends those that the owner has not retained.
func (r *Replicator) continueLedger(s *stream) {
	retained := media.SequenceSet{}
	for index := range s.pending {
		s.pending[index].storingNode = 0
		retained.AddSequence(s.pending[index].Sequence)
	}
	for index := range s.backfill {
		s.backfill[index].storingNode = 0
		retained.AddSequence(s.backfill[index].Sequence)
	}
	if s.record.HasMember(s.lastStoringMember) {
		for _, synced := range slices.Clone(s.ledger.synced[copyOwner]) {
			r.markSynced(s, copyOwner, synced)
		}
		return
	}
	s.ledger.synced[copySecond], s.copiesDueAt = nil, 0
	for index := range s.unsynced {
		s.unsynced[index].storingNode = 0
		retained.AddSequence(s.unsynced[index].Sequence)
	}
	lost := slices.Clone(s.ledger.unacknowledged)
	for _, sequences := range retained {
		lost.Remove(sequences)
	}
	for _, sequences := range lost {
		s.ledger.removeRange(sequences)
		r.emitEvent(s, EventDropped, sequences)
	}
}

package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// backfillPause keeps a camera from resending dropped frames at once to a store that has no room.
const backfillPause = time.Second

type backfillState struct {
	// backfill holds the backfill frames that no follower has accepted, in the order of submission.
	backfill []unsyncedFrame
	// backfillPauseSweeps counts the sweeps until backfill resumes after dropped frames.
	backfillPauseSweeps int
}

// AcceptsBackfill reports whether memory, the storing follower and the link to it have room for the camera's backfill.
func (r *Replicator) AcceptsBackfill(now media.Instant, camera media.CameraID) bool {
	s := r.getServedStream(camera)
	if s == nil {
		return false
	}
	if !s.isSwept { // An idle stream gets no frame while this is false.
		r.updateStoringFollower(now, s)
	}
	f := s.storingFollower
	health := r.config.FindHealth(f.member)
	return health != nil && health.IsWritable() && f.isSynchronized && s.backfillPauseSweeps == 0 && r.memory.invitesBackfill() &&
		!r.isCongested(f, s.selectLiveKind()) && !r.isCongested(f, mesh.KindBackfill)
}

// submitBackfill sends frame once. A frame that is lost on the way is reported as dropped, since the camera still has it.
func (r *Replicator) submitBackfill(now media.Instant, s *stream, frame media.Frame) error {
	if s.ledger.unacknowledged.Contains(frame.Sequence) {
		return nil
	}
	if !r.memory.fitsBackfill(getFrameBytes(&frame)) {
		r.statistics.ShedBackfillFrames++
		return ErrOverloaded
	}
	r.noteBackfill(now, s)
	frame.RetainPayload()
	s.backfill = append(s.backfill, unsyncedFrame{Frame: frame})
	s.ledger.unacknowledged.AddSequence(frame.Sequence)
	r.memory.backfillBytes += getFrameBytes(&frame)
	r.sendBackfill(now, s, s.backfill[len(s.backfill)-1:])
	return nil
}

func (r *Replicator) noteBackfill(now media.Instant, s *stream) {
	s.lastBackfillAt = now
	r.startSweeping(s)
	setStatusField(r, s, &s.IsActive, true)
}

// sendBackfill sends the storing follower those of frames that are unsent, or overdue at the other follower.
func (r *Replicator) sendBackfill(now media.Instant, s *stream, frames []unsyncedFrame) {
	f := s.storingFollower
	for index := range frames {
		if frame := &frames[index]; f.isSynchronized && frame.storingNode != f.member.Node && now >= r.getOverdueTime(frame) {
			frame.storingNode, frame.requestedAt = f.member.Node, now
			r.sendMessage(s, f.member, &message{kind: typeBackfill, frame: frame.Frame})
		}
	}
}

// storeBackfill stores the frame that f has accepted. The lane is ordered, so the frames before it were lost, unless some
// of them are on their way to the other follower.
func (r *Replicator) storeBackfill(now media.Instant, s *stream, f *follower, accepted media.Sequence) {
	index := slices.IndexFunc(s.backfill, func(frame unsyncedFrame) bool { return frame.Sequence == accepted })
	if index < 0 {
		return
	}
	frame := s.backfill[index].Frame
	frame.RetainPayload()
	r.storeOnOwner(now, s, &frame, f.member.Node)
	if slices.ContainsFunc(s.backfill[:index], func(earlier unsyncedFrame) bool { return earlier.storingNode != f.member.Node }) {
		copy(s.backfill[1:], s.backfill[:index])
		s.backfill[0].Frame, index = frame, 0
	}
	for _, lost := range s.backfill[:index] {
		r.dropFrames(s, lost.Sequence.ToRange())
	}
	r.releaseBackfill(s, index+1)
}

// releaseBackfill removes the first count frames of s.backfill.
func (r *Replicator) releaseBackfill(s *stream, count int) {
	for index := range count {
		r.memory.backfillBytes -= getFrameBytes(&s.backfill[index].Frame)
		r.effects.expired = append(r.effects.expired, s.backfill[index].Frame)
	}
	clear(s.backfill[:count])
	s.backfill = s.backfill[count:]
}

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
	// backfill holds the backfill frames that no follower has accepted, in the order of submission. The first backfillSentCount of them
	// have been sent to the storing follower.
	backfill          []media.Frame
	backfillSentCount int
	// backfillPauseSweeps counts the sweeps until backfill resumes after dropped frames.
	backfillPauseSweeps int
}

// AcceptsBackfill reports whether memory, the storing follower and the link to it have room for the camera's backfill.
func (r *Replicator) AcceptsBackfill(camera media.CameraID) bool {
	s := r.getServedStream(camera)
	if s == nil {
		return false
	}
	f := s.storingFollower
	health := r.config.FindHealth(f.member)
	return health != nil && health.IsWritable() && f.isSynchronized && s.backfillPauseSweeps == 0 && r.memory.fitsBackfill(0) &&
		!r.isCongested(f, s.selectLiveKind()) && !r.isCongested(f, mesh.KindBackfill)
}

// submitBackfill sends frame once to each follower that stores while it waits. A frame that is lost on the way is reported as dropped,
// since the camera still has it.
func (r *Replicator) submitBackfill(s *stream, frame media.Frame) error {
	if s.ledger.unacknowledged.Contains(frame.Sequence) {
		return nil
	}
	if !r.memory.fitsBackfill(getFrameBytes(&frame)) {
		r.statistics.ShedBackfillFrames++
		return ErrOverloaded
	}
	frame.RetainPayload()
	s.backfill = append(s.backfill, frame)
	s.ledger.unacknowledged.AddSequence(frame.Sequence)
	r.memory.backfillBytes += getFrameBytes(&frame)
	r.sendBackfill(s)
	return nil
}

func (r *Replicator) sendBackfill(s *stream) {
	for f := s.storingFollower; f.isSynchronized && s.backfillSentCount < len(s.backfill); s.backfillSentCount++ {
		r.sendMessage(s, f.member, &message{kind: typeBackfill, frame: s.backfill[s.backfillSentCount]})
	}
}

// storeBackfill stores the frame that f has accepted. The lane is ordered, so the frames sent before it were lost.
func (r *Replicator) storeBackfill(now media.Instant, s *stream, f *follower, accepted media.Sequence) {
	index := slices.IndexFunc(s.backfill, func(frame media.Frame) bool { return frame.Sequence == accepted })
	if index < 0 || f != s.storingFollower {
		return
	}
	for _, lost := range s.backfill[:index] {
		r.dropFrames(s, lost.Sequence.ToRange())
	}
	s.backfill[index].RetainPayload()
	r.storeOnOwner(now, s, &s.backfill[index], f.member.Node)
	r.releaseBackfill(s, index+1)
}

// releaseBackfill removes the first count frames of s.backfill.
func (r *Replicator) releaseBackfill(s *stream, count int) {
	for index := range count {
		r.memory.backfillBytes -= getFrameBytes(&s.backfill[index])
	}
	r.effects.expired = append(r.effects.expired, s.backfill[:count]...)
	clear(s.backfill[:count])
	s.backfill, s.backfillSentCount = s.backfill[count:], max(0, s.backfillSentCount-count)
}

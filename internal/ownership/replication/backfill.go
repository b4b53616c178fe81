package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// backfillPause keeps a camera from resending dropped frames at once to a store that has no room.
const backfillPause = time.Second

// AcceptsBackfill reports whether memory, the stores and the link to the replica have room for the camera's backfill.
func (r *Replicator) AcceptsBackfill(camera media.CameraID) bool {
	s := r.getOwnedStream(camera)
	return s != nil && s.IsSynchronized && s.backfillPauseSweeps == 0 && r.memory.fitsBackfill(0) &&
		!r.isCongested(s, s.selectLiveKind()) && !r.isCongested(s, mesh.KindBackfill)
}

// submitBackfill sends frame once. A frame that is lost on the way is reported as dropped, since the
// camera still has it.
func (r *Replicator) submitBackfill(s *stream, frame media.Frame) error {
	if s.ledger.unacknowledged.Contains(frame.Sequence) {
		return nil
	}
	if !s.IsSynchronized || !r.memory.fitsBackfill(getFrameBytes(&frame)) {
		r.statistics.ShedBackfillFrames++
		return ErrOverloaded
	}
	r.sendMessage(s, &message{kind: typeBackfill, frame: frame})
	frame.RetainPayload()
	s.backfill = append(s.backfill, frame)
	s.ledger.unacknowledged.AddSequence(frame.Sequence)
	r.memory.backfillBytes += getFrameBytes(&frame)
	return nil
}

// storeBackfill stores the accepted frame. The lane is ordered, so the frames sent before it were lost.
func (r *Replicator) storeBackfill(s *stream, accepted media.Sequence) {
	index := slices.IndexFunc(s.backfill, func(frame media.Frame) bool { return frame.Sequence == accepted })
	if index < 0 {
		return
	}
	for _, lost := range s.backfill[:index] {
		r.dropFrames(s, lost.Sequence.ToRange())
	}
	r.storeOnOwner(s, s.backfill[index])
	r.releaseBackfill(s, index+1)
}

// releaseBackfill removes the first count frames of s.backfill.
func (r *Replicator) releaseBackfill(s *stream, count int) {
	for index := range count {
		r.memory.backfillBytes -= getFrameBytes(&s.backfill[index])
	}
	r.effects.expired = append(r.effects.expired, s.backfill[:count]...)
	clear(s.backfill[:count])
	s.backfill = s.backfill[count:]
}

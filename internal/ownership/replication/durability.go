package replication

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// HandleCommit processes the store's report of appended frames, which are lost unless isSynced is set.
func (r *Replicator) HandleCommit(commit store.Commit, isSynced bool) {
	switch s := r.streams.Get(commit.Camera); {
	case s == nil || s.IsSealed || s.record.Epoch != commit.Epoch:
	case s.role == roleOwner && isSynced:
		r.markSynced(s, roleOwner, commit.Range)
	case s.role == roleOwner:
		r.dropFrames(s, commit.Range)
	case isSynced:
		r.startSweeping(s)
		s.reported[0].Add(commit.Range)
		r.sendMessage(s, &message{kind: typeDurable, sequences: commit.Range})
	default:
		r.sendMessage(s, &message{kind: typeDropped, sequences: commit.Range})
	}
}

func (r *Replicator) markSynced(s *stream, member role, sequences media.SequenceRange) {
	for _, durable := range s.ledger.markSynced(member, sequences) {
		r.statistics.DurableFrames += durable.Len()
		r.emitEvent(s, EventDurable, durable)
	}
}

// dropFrames reports the unacknowledged frames among sequences as dropped.
func (r *Replicator) dropFrames(s *stream, sequences media.SequenceRange) {
	for _, dropped := range s.ledger.unacknowledged.Intersect(sequences) {
		s.ledger.removeRange(dropped)
		s.backfillPauseSweeps = int(backfillPause / sweepInterval)
		r.statistics.DroppedFrames += dropped.Len()
		r.emitEvent(s, EventDropped, dropped)
	}
}

// dropExpired drops the frames whose acceptance or commit report was lost, or whose disk has stalled.
func (r *Replicator) dropExpired(s *stream) {
	for _, expired := range s.ledger.takeExpired() {
		r.dropFrames(s, expired)
	}
	count := 0
	for count < len(s.backfill) && !s.ledger.unacknowledged.Contains(s.backfill[count].Sequence) {
		count++
	}
	r.releaseBackfill(s, count)
}

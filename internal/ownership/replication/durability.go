package replication

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// HandleCommit processes the store's report of appended frames, which are lost unless isSynced is set. A sequence names one frame for
// ever, so a copy that was appended under an earlier epoch counts too.
func (r *Replicator) HandleCommit(commit store.Commit, isSynced bool) {
	switch s := r.streams.Get(commit.Camera); {
	case s == nil:
	case s.isOwner && isSynced:
		r.markSynced(s, copyOwner, commit.Range)
	case s.isServing:
		r.dropFrames(s, commit.Range)
	case s.isOwner:
	case isSynced:
		r.startSweeping(s)
		s.reported[0].Add(commit.Range)
		r.sendMessage(s, s.record.Owner, &message{kind: typeDurable, sequences: commit.Range})
	default:
		r.sendMessage(s, s.record.Owner, &message{kind: typeDropped, sequences: commit.Range})
	}
}

// markSynced leaves the acknowledgement to continueLedger unless the epoch is served.
func (r *Replicator) markSynced(s *stream, index copyIndex, sequences media.SequenceRange) {
	if s.ledger.markSynced(index, sequences); !s.isServing {
		return
	}
	settled := s.ledger.settleDurable(index, sequences)
	for _, durable := range settled {
		r.statistics.DurableFrames += durable.Len()
		r.emitEvent(s, EventDurable, durable)
	}
	if len(settled) > 0 {
		r.releaseSettled(s)
	}
}

// probeForReports has the followers repeat their commit reports once the owner's copy has waited reportTimeout for one.
func (r *Replicator) probeForReports(now media.Instant, s *stream) {
	if len(s.ledger.synced[copyOwner]) == 0 {
		s.reportedAt = now
	}
	if now.Sub(s.reportedAt) >= reportTimeout {
		s.reportedAt = now
		for index := range s.followers {
			if f := &s.followers[index]; !f.isProbed {
				r.sendProbe(now, s, f)
			}
		}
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
	r.releaseSettled(s)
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

package replication

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// role indexes the two members of a pair.
type role uint8

const (
	roleOwner role = iota
	roleReplica
)

// ledger tracks, on the owner, the submitted frames that are neither durable nor dropped.
type ledger struct {
	unacknowledged media.SequenceSet
	// synced holds the unacknowledged frames that each member has synced.
	synced [2]media.SequenceSet
	// aged holds the frames that were already unacknowledged at the last call of takeExpired.
	aged media.SequenceSet
}

// markSynced records that member has synced sequences, and settles and returns the frames that both
// members have now synced.
func (l *ledger) markSynced(member role, sequences media.SequenceRange) media.SequenceSet {
	for _, unacknowledged := range l.unacknowledged.Intersect(sequences) {
		l.synced[member].Add(unacknowledged)
	}
	durable := l.synced[1-member].Intersect(sequences)
	for _, settled := range durable {
		l.removeRange(settled)
	}
	return durable
}

func (l *ledger) removeRange(sequences media.SequenceRange) {
	l.unacknowledged.Remove(sequences)
	l.synced[roleOwner].Remove(sequences)
	l.synced[roleReplica].Remove(sequences)
	l.aged.Remove(sequences)
}

// takeExpired returns the frames that have been unacknowledged since before its last call.
func (l *ledger) takeExpired() media.SequenceSet {
	expired := l.aged
	l.aged = slices.Clone(l.unacknowledged)
	return expired
}

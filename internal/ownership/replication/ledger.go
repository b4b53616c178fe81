package replication

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// copyIndex names the two copies of a frame: the owner's, and that of either follower.
type copyIndex uint8

const (
	copyOwner copyIndex = iota
	copySecond
)

// ledger tracks, on the owner, the submitted frames that are neither durable nor dropped.
type ledger struct {
	unacknowledged media.SequenceSet
	// synced holds the unacknowledged frames for which each copy is synced.
	synced [2]media.SequenceSet
	// aged holds the frames that were already unacknowledged at the last call of takeExpired.
	aged media.SequenceSet
}

// markSynced records that one copy of sequences is synced.
func (l *ledger) markSynced(index copyIndex, sequences media.SequenceRange) {
	for _, unacknowledged := range l.unacknowledged.Intersect(sequences) {
		l.synced[index].Add(unacknowledged)
	}
}

// settleDurable removes and returns the frames among sequences, whose copy at index is synced, for which the other is synced too.
func (l *ledger) settleDurable(index copyIndex, sequences media.SequenceRange) media.SequenceSet {
	durable := l.synced[1-index].Intersect(sequences)
	for _, settled := range durable {
		l.removeRange(settled)
	}
	return durable
}

func (l *ledger) removeRange(sequences media.SequenceRange) {
	l.unacknowledged.Remove(sequences)
	l.synced[copyOwner].Remove(sequences)
	l.synced[copySecond].Remove(sequences)
	l.aged.Remove(sequences)
}

// takeExpired returns the frames that have been unacknowledged since before its last call.
func (l *ledger) takeExpired() media.SequenceSet {
	expired := l.aged
	l.aged = slices.Clone(l.unacknowledged)
	return expired
}

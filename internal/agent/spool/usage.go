package spool

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// maxJobDuration exceeds the pauses of a working memory card.
const maxJobDuration = 5 * time.Second

// SumSharedUsage returns the backlog of all spools that share the Budget of s, and the space that is left of it.
func (s *Spool) SumSharedUsage() (pendingBytes, freeBytes int64) {
	budget := s.config.Budget
	for _, member := range budget.spools {
		pendingBytes += member.Status().PendingBytes
	}
	return pendingBytes, max(budget.limit-budget.usedBytes(), 0)
}

// IsStalled reports whether the disk is so slow that frames could soon overflow the memory in which they wait for it.
func (s *Spool) IsStalled() bool {
	for series := range s.writers {
		if s.writers[series].queuedBytes > maxQueuedBytes/4 {
			return true
		}
	}
	return s.jobRunning && s.now.Sub(s.jobStartedAt) > maxJobDuration
}

// ListUnsyncedSequences returns the sequences of the frames that are only in memory, and of some that are not pending.
func (s *Spool) ListUnsyncedSequences() (sequences []media.SequenceRange) {
	for series := range s.writers {
		w := &s.writers[series]
		for _, records := range [][]Record{w.unsynced, w.queued} {
			if len(records) > 0 {
				sequences = w.log.appendSequences(sequences, newIndexRange(records[0].Index, records[len(records)-1].Index+1))
			}
		}
	}
	return sequences
}

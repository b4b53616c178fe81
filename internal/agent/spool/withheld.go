package spool

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// SetWithheld names the periods from a revocation to the next key. Their frames stay in the spool
// until a supervisor approves them. Read finds those frames and takes them out of Sendable.
func (s *Spool) SetWithheld(ranges []media.TimeRange) {
	if slices.Equal(ranges, s.withheld) {
		return
	}
	s.withheld, s.sendableStale = ranges, true
	for l := range s.state.allLogs {
		l.withheld = nil
	}
}

// checkWithheld reports whether record may have been captured under a revoked key, and notes it.
func (s *Spool) checkWithheld(l *frameLog, record Record) bool {
	r := l.run
	r.Correction.apply(&record.Frame)
	latestTime := record.CaptureTime
	if r.hasOnlyWallClock() && record.Flags&media.FlagEstimatedTime != 0 {
		// A clock that is set back and corrected again while the agent is stopped leaves no trace.
		latestTime = max(latestTime, r.EndedBefore)
	}
	isWithheld := slices.ContainsFunc(s.withheld, func(period media.TimeRange) bool {
		// The revoked key stays on the device until someone installs the next, which may be long after
		// the period's end.
		hadRevokedKey := r.StreamKeyID != s.config.StreamKeyID && r.LastContact < period.End
		return period.Contains(record.CaptureTime) || hadRevokedKey && latestTime >= period.Start
	})
	if isWithheld && l.pending.Contains(media.Sequence(record.Index)) {
		l.withheld.AddSequence(media.Sequence(record.Index))
		s.sendableStale = true
	}
	return isWithheld
}

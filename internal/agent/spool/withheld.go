package spool

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxCompressedAudioDuration is that of an AAC packet at 8 kHz, and exceeds that of any Opus packet.
	maxCompressedAudioDuration = 128 * time.Millisecond
	// maxSampleDuration is that of one byte of G.711.
	maxSampleDuration = time.Second / 8000
)

// formerKey has the StreamKeyID and the LastContact that a run had until a reload replaced its key.
type formerKey struct {
	StreamKeyID uint64          `cbor:"1,keyasint"`
	LastContact media.Timestamp `cbor:"2,keyasint"`
	Until       spooledTime     `cbor:"3,keyasint"`
}

// SetWithheld names the periods from a revocation to the next key. Their frames stay in the spool
// until a supervisor approves them. Read finds those frames and takes them out of Sendable.
func (s *Spool) SetWithheld(ranges []media.TimeRange) {
	if slices.Equal(ranges, s.withheld) {
		return
	}
	s.withheld = ranges
	s.forgetWithheldFrames()
}

// ChangeStreamKey records that the current run has another key from the capture time of change on.
func (s *Spool) ChangeStreamKey(id uint64, change *media.Frame) {
	r := s.current
	r.FormerKeys = append(r.FormerKeys, formerKey{r.StreamKeyID, r.LastContact, newSpooledTime(change)})
	r.StreamKeyID, s.config.StreamKeyID, s.stateDirty = id, id, true
	s.forgetWithheldFrames()
}

func (s *Spool) forgetWithheldFrames() {
	s.sendableStale = true
	for l := range s.state.allLogs {
		l.withheld = nil
	}
}

// findKey returns the key that r had at captured, and whether it kept that key to its end.
func (r *run) findKey(captured media.Timestamp) (key formerKey, isLast bool) {
	for _, key := range r.FormerKeys {
		if captured <= r.correctTime(key.Until) {
			return key, false
		}
	}
	return formerKey{StreamKeyID: r.StreamKeyID, LastContact: r.LastContact}, true
}

// checkWithheld reports whether any of record may have been captured under a revoked key, and notes it.
func (s *Spool) checkWithheld(l *frameLog, record Record) bool {
	r := l.run
	hasOnlyWallClock := r.hasOnlyWallClock() && record.Flags&media.FlagEstimatedTime != 0
	r.Correction.apply(&record.Frame)
	times := media.TimeRange{Start: record.CaptureTime, End: record.CaptureTime + 1}
	if record.Track == media.TrackAudio { // The payload of an earlier run cannot be parsed.
		times.End = record.CaptureTime.Add(max(maxCompressedAudioDuration, time.Duration(len(record.Payload))*maxSampleDuration))
	}
	latestTime := times.End - 1
	if hasOnlyWallClock {
		// A clock that is set back and corrected again while the agent is stopped leaves no trace.
		latestTime = max(latestTime, r.EndedBefore)
	}
	key, isLastKey := r.findKey(record.CaptureTime)
	// The revoked key stays on the device until someone installs the next, which may be long after the period's end.
	hadRevokedKey := key.StreamKeyID != s.config.StreamKeyID && slices.ContainsFunc(s.withheld, func(period media.TimeRange) bool {
		return key.LastContact < period.End && latestTime >= period.Start
	})
	if !hadRevokedKey && !slices.ContainsFunc(s.withheld, times.Overlaps) {
		return false
	}
	withheld := newIndexRange(record.Index, record.Index+1)
	if hadRevokedKey && isLastKey { // So had all later frames, whose segments thus need not be read.
		withheld = newIndexRange(record.Index, l.FrameCount)
	}
	for _, indexes := range l.pending.Intersect(withheld) {
		l.withheld.Add(indexes)
		s.sendableStale = true
	}
	return true
}

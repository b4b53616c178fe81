package spool

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// unwrittenSaveInterval is how often the state records the frames that a full or failed disk keeps in memory.
	unwrittenSaveInterval = time.Second
	// maxGapsPerLog bounds the state's size. Further losses are only counted.
	maxGapsPerLog = 32
)

// gap is a period of consecutive lost frames. The state keeps it until its report is acknowledged.
type gap struct {
	// Start and End enclose their capture times.
	Start      spooledTime `cbor:"1,keyasint"`
	End        spooledTime `cbor:"2,keyasint"`
	LostFrames uint32      `cbor:"3,keyasint,omitempty"`

	// endIndex follows the last lost frame. It is zero in a gap that cannot be extended.
	endIndex uint32
	// reportIndex is the index of the current run's event that reports the gap, if isReported.
	reportIndex uint32
	isReported  bool
}

// appendLoss adds a frame of r to gaps. No gap extends over a frame that is kept or over a pause of the source, and a
// position, which says nothing about video, gives it no time.
func (r *run) appendLoss(gaps []gap, record *Record) []gap {
	captured, isPosition := newSpooledTime(&record.Frame), record.Track == media.TrackPosition
	if last := len(gaps) - 1; last >= 0 && !gaps[last].isReported && gaps[last].endIndex != 0 {
		latest := &gaps[last]
		step := r.correctTime(captured).Sub(r.correctTime(latest.End))
		isContinued := latest.endIndex == record.Index && step.Abs() <= media.MaxFrameInterval
		if isContinued {
			if latest.endIndex++; !isPosition {
				latest.End = captured
			}
		}
		if isContinued || len(gaps) >= maxGapsPerLog {
			latest.LostFrames++
			return gaps
		}
	}
	if isPosition {
		return gaps
	}
	return append(gaps, gap{Start: captured, End: captured, LostFrames: 1, endIndex: record.Index + 1})
}

// loseFrame releases a pending frame and records its loss.
func (s *Spool) loseFrame(l *frameLog, record *Record) {
	gapCount := len(l.Gaps)
	l.Gaps = l.run.appendLoss(l.Gaps, record)
	s.stateDirty = s.stateDirty || len(l.Gaps) > gapCount
	s.loseUndatedFrames(l, newIndexRange(record.Index, record.Index+1))
}

// loseDamagedFrames releases the frames that are missing from intact. Their neighbors date the loss, unless the
// source may have paused between those.
func (s *Spool) loseDamagedFrames(l *frameLog, indexes media.SequenceRange, intact []Record) {
	before, hasBefore := findRecord(intact, uint32(indexes.Start)-1)
	after, hasAfter := findRecord(intact, uint32(indexes.End))
	lost := gap{Start: newSpooledTime(&before.Frame), End: newSpooledTime(&after.Frame), LostFrames: uint32(l.pending.Intersect(indexes).Count())}
	times := l.run.correctGap(&lost)
	if hasBefore && hasAfter && lost.LostFrames > 0 && times.End.Sub(times.Start) <= media.MaxFrameInterval && len(l.Gaps) < maxGapsPerLog {
		l.Gaps, s.stateDirty = append(l.Gaps, lost), true
	}
	s.loseUndatedFrames(l, indexes)
}

// loseUndatedFrames releases and counts the pending frames among indexes. It records no gap, since their capture times
// are unknown. The cluster finds that their sequences are missing.
func (s *Spool) loseUndatedFrames(l *frameLog, indexes media.SequenceRange) {
	s.lostFrames += int(l.pending.Intersect(indexes).Count())
	s.releaseFrames(l, indexes)
}

// noteUnwrittenFrames records, for the next save of the state, the frames that would be lost with the process.
func (s *Spool) noteUnwrittenFrames(w *writer) {
	w.log.Unwritten = nil
	w.notedAt, w.notedCount = s.now, w.log.FrameCount
	if w.err == nil && !s.isFull(w) {
		return
	}
	records := w.queued
	if w.err != nil {
		records = slices.Concat(w.unsynced, w.queued) // The retry may fail too.
	}
	for i := range records {
		w.log.Unwritten = s.current.appendLoss(w.log.Unwritten, &records[i])
	}
}

// isMeasured reports whether spooled was measured against cluster time.
func (r *run) isMeasured(spooled spooledTime) bool {
	return !spooled.Estimated || r.Correction != nil && r.Correction.Measured
}

func (r *run) correctGap(g *gap) media.TimeRange {
	return media.TimeRange{Start: r.correctTime(g.Start), End: r.correctTime(g.End) + 1}
}

// ReportGaps passes an event for each unreported gap to appendEvent, which must Append it. Call it only after
// CorrectEarlierRuns.
func (s *Spool) ReportGaps(appendEvent func(media.Frame) (index uint32, err error)) {
	for l := range s.state.allLogs {
		for i := range l.Gaps {
			if g := &l.Gaps[i]; !g.isReported {
				index, err := appendEvent(l.buildGapEvent(g))
				g.reportIndex, g.isReported = index, err == nil
			}
		}
	}
}

func (l *frameLog) buildGapEvent(g *gap) media.Frame {
	times := l.run.correctGap(g)
	times.Start = min(times.Start, times.End-1) // Cluster time may have stepped back.
	event := media.Frame{Track: media.TrackEvent, Flags: media.FlagKeyframe, CaptureTime: times.End - 1}
	if !l.run.isMeasured(g.End) {
		event.TimeUncertainty = UnboundedUncertainty
	}
	event.Payload = media.Loss{Series: l.series, Times: times, FrameCount: g.LostFrames}.Encode()
	return event
}

// releaseGaps forgets the gaps whose reports are among the acknowledged indexes of the current run's events.
func (s *Spool) releaseGaps(indexes media.SequenceRange) {
	for l := range s.state.allLogs {
		count := len(l.Gaps)
		l.Gaps = slices.DeleteFunc(l.Gaps, func(g gap) bool { return g.isReported && indexes.Contains(media.Sequence(g.reportIndex)) })
		s.stateDirty = s.stateDirty || len(l.Gaps) < count
	}
}

// ReleaseMissingFrames keeps later runs from counting the frames that Open did not find. Call it once the cluster has a Status.
func (s *Spool) ReleaseMissingFrames() {
	s.stateDirty, s.state.MissingFrameCount = s.stateDirty || s.state.MissingFrameCount > 0, 0
}

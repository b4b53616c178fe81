package spool

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// unwrittenSaveInterval is how often the state records the frames that a full or failed disk keeps in memory.
	unwrittenSaveInterval = time.Second
	// maxUnrecordedTail is how long a run that was not closed may have captured after its last recorded frame,
	// if its disk was working.
	maxUnrecordedTail = unwrittenSaveInterval + SyncInterval
	// maxGapsPerLog bounds the state's size. Further losses extend the latest gap.
	maxGapsPerLog = 16
)

// gap is a period of which a log has no frame to upload. The state keeps it until its report is acknowledged.
type gap struct {
	// Start and End are inclusive.
	Start spooledTime `cbor:"1,keyasint"`
	End   spooledTime `cbor:"2,keyasint"`
	// LostFrames is zero if the number is unknown.
	LostFrames uint32 `cbor:"3,keyasint,omitempty"`
	// IsIdle says that nothing was captured, so nothing is lost.
	IsIdle bool `cbor:"4,keyasint,omitempty"`

	// endIndex follows the last lost frame.
	endIndex uint32
	// reportIndex is the index of the current run's event that reports the gap, if isReported.
	reportIndex uint32
	isReported  bool
}

// loseFrames releases the pending frames among indexes, which were captured from start to end, and records their loss.
func (s *Spool) loseFrames(l *frameLog, indexes media.SequenceRange, start, end spooledTime) {
	count := uint32(l.pending.Intersect(indexes).Count())
	if count == 0 {
		return
	}
	if !l.canExtendLatestGap(uint32(indexes.Start)) {
		l.Gaps, s.stateDirty = append(l.Gaps, gap{Start: start, End: end}), true
	}
	latest := &l.Gaps[len(l.Gaps)-1]
	if l.run.correctTime(start) < l.run.correctTime(latest.Start) {
		latest.Start = start
	}
	if l.run.correctTime(end) > l.run.correctTime(latest.End) {
		latest.End = end
	}
	latest.endIndex = uint32(indexes.End)
	latest.LostFrames += count
	s.lostFrames += int(count)
	s.releaseFrames(l, indexes)
}

func (l *frameLog) canExtendLatestGap(index uint32) bool {
	if len(l.Gaps) == 0 {
		return false
	}
	latest := &l.Gaps[len(l.Gaps)-1]
	return !latest.IsIdle && !latest.isReported && (latest.endIndex == index || len(l.Gaps) >= maxGapsPerLog)
}

// noteUnwrittenFrames records, for the next save of the state, the frames that would be lost with the process.
func (s *Spool) noteUnwrittenFrames(w *writer) {
	w.log.Unwritten = gap{}
	w.notedAt, w.notedCount = s.now, w.log.FrameCount
	if s.isBlocked(w) {
		first := &w.queued[0]
		count := w.log.pending.Intersect(newIndexRange(first.Index, w.log.FrameCount)).Count()
		w.log.Unwritten = gap{Start: newSpooledTime(&first.Frame), End: w.log.EndTime, LostFrames: uint32(count)}
	}
}

// recoverTail records what the previous run lost when it ended. It returns the time from which that run is known
// to have captured no frame of the main series, or zero.
func (r *run) recoverTail() (idleSince media.Timestamp) {
	if !r.RecordsGaps {
		return 0
	}
	for series := range r.Logs {
		l := &r.Logs[series]
		tail := l.Unwritten
		if tail.LostFrames == 0 {
			tail.Start = l.EndTime
			tail.Start.Time++ // The frame at EndTime is in the spool.
		}
		if l.EndTime.Time == 0 || r.IsClosed && tail.LostFrames == 0 {
			continue
		}
		if tail.End = l.EndTime; !r.IsClosed {
			tail.End.Time = tail.End.Time.Add(maxUnrecordedTail)
		}
		l.Gaps, l.Unwritten = append(l.Gaps, tail), gap{}
	}
	switch main := &r.Logs[media.SeriesMain]; {
	case !r.IsClosed || main.unscanned || !r.isMeasured(main.EndTime):
		// A run that was not closed may have gone on capturing long after its disk failed.
		return 0
	case main.FrameCount == 0:
		return r.IdleSince
	default:
		return r.correctTime(main.EndTime) + 1
	}
}

// isMeasured reports whether spooled was measured against cluster time. An estimate, even from GPS, proves no idle period.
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
		l.Gaps = slices.DeleteFunc(l.Gaps, func(g gap) bool {
			times := l.run.correctGap(&g)
			return g.IsIdle && (!l.run.isMeasured(g.End) || times.Start >= times.End)
		})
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
	if g.IsIdle {
		event.Payload = media.Idle{Times: times}.Encode()
	} else {
		event.Payload = media.Loss{Series: l.series, Times: times, FrameCount: g.LostFrames}.Encode()
	}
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

package spool

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxInterpolations is the number of probes of a boundary that assume a steady frame rate. Later ones bisect.
	maxInterpolations = 6
	// maxGOPDuration limits the search for a keyframe across frames that are no longer pending.
	maxGOPDuration = 30 * time.Second
)

// Search finds the audio and the main series of a period, from the keyframe before its start to the first frame after its end.
// It reads a few segments of each run and keeps no frame, so its cost does not grow with the backlog.
type Search struct {
	times media.TimeRange
	logs  []logSearch
}

type searchStage uint8

const (
	stageStart searchStage = iota
	stageKeyframe
	stageEnd
	stageFinished
)

type logSearch struct {
	log   *frameLog
	stage searchStage
	// first is valid from stageEnd on. In stageKeyframe it follows the next frame to read.
	first uint32
	// end is valid in stageFinished.
	end     uint32
	bracket *bracket
}

// bracket encloses the first frame of a log that was captured after a time.
type bracket struct {
	// Frames below low are not later, and frames from high on are. The times are those of low-1 and high, or estimates.
	low, high         uint32
	lowTime, highTime media.Timestamp
	highTrack         media.Track
	probeCount        int
}

// SearchResult describes the frames that a Search has found so far.
type SearchResult struct {
	// IsOpen says that the current run may still capture frames of the period.
	IsOpen bool
	// SendableFrames are the PendingFrames that are not withheld, refused or unreadable.
	PendingFrames, SendableFrames int
	PendingBytes                  int64
}

// NewSearch starts a search for times. Start another after the runs' times have been corrected.
func (s *Spool) NewSearch(times media.TimeRange) *Search {
	search := &Search{times: times}
	for _, series := range []media.Series{media.SeriesAudio, media.SeriesMain} {
		for _, r := range s.state.Runs {
			if l := &r.Logs[series]; r == s.current || len(l.pending) > 0 && l.getTimes().Overlaps(times) {
				search.logs = append(search.logs, logSearch{log: l})
			}
		}
	}
	return search
}

func (l *frameLog) getTimes() media.TimeRange {
	return media.TimeRange{Start: l.run.correctTime(l.StartTime), End: l.run.correctTime(l.EndTime) + 1}
}

// AdvanceSearch returns true if it waits for a disk job. Call it again after that job, and from time to time while the result IsOpen.
func (s *Spool) AdvanceSearch(search *Search) (isWaiting bool) {
	for index := range search.logs {
		if s.advanceLogSearch(&search.logs[index], search.times) {
			return true
		}
	}
	return false
}

func (s *Spool) advanceLogSearch(search *logSearch, times media.TimeRange) (isWaiting bool) {
	l := search.log
	captured := l.getTimes()
	if search.stage == stageFinished || l.FrameCount == 0 || search.stage == stageStart && captured.End <= times.Start {
		return false
	}
	if search.stage == stageStart {
		found, isFound := s.findBoundary(search, times.Start)
		if !isFound {
			return true
		}
		search.stage, search.first = stageKeyframe, found.low
	}
	if search.stage == stageKeyframe {
		if !s.findKeyframe(search, times.Start) {
			return true
		}
		search.stage = stageEnd
	}
	if l.run == s.current && captured.End <= times.End {
		return false
	}
	found, isFound := s.findBoundary(search, times.End-1)
	if !isFound {
		return true
	}
	// The frame after the end shows that the recording has no gap before it.
	search.stage, search.end = stageFinished, found.high
	if captured.Start < times.End && found.highTime.Sub(times.End) < media.MaxFrameInterval {
		if search.end++; found.highTrack == media.TrackPosition {
			search.end++
		}
	}
	return false
}

// findBoundary narrows the search's bracket around target until no readable frame is left inside it.
func (s *Spool) findBoundary(search *logSearch, target media.Timestamp) (found bracket, isFound bool) {
	l := search.log
	if captured := l.getTimes(); search.bracket == nil {
		search.bracket = &bracket{high: l.FrameCount, lowTime: captured.Start, highTime: captured.End}
		if target < captured.Start {
			search.bracket.high, search.bracket.highTime = 0, captured.Start
		} else if target >= captured.End-1 {
			search.bracket.low = l.FrameCount
		}
	}
	for b := search.bracket; ; b.probeCount++ {
		guess := b.guessIndex(target)
		var index uint32
		if later := s.listReadable(l, guess, b.high); len(later) > 0 {
			index = uint32(later[0].Start)
		} else if earlier := s.listReadable(l, b.low, guess); len(earlier) > 0 {
			index = uint32(earlier[len(earlier)-1].End - 1)
		} else {
			search.bracket = nil
			return *b, true
		}
		frame, isRead := s.readHeader(l, index)
		switch {
		case !isRead:
			return bracket{}, false
		case frame.CaptureTime > target:
			b.high, b.highTime, b.highTrack = index, frame.CaptureTime, frame.Track
		default:
			b.low, b.lowTime = index+1, frame.CaptureTime
		}
	}
}

func (b *bracket) guessIndex(target media.Timestamp) uint32 {
	share := 0.5
	if b.probeCount < maxInterpolations && b.highTime > b.lowTime {
		share = min(max(float64(target.Sub(b.lowTime))/float64(b.highTime.Sub(b.lowTime)), 0), 1)
	}
	return b.low + uint32(share*float64(b.high-b.low))
}

// findKeyframe lowers search.first to the keyframe on which the frame at start depends, or to the lowest pending frame after it.
func (s *Spool) findKeyframe(search *logSearch, start media.Timestamp) (isFound bool) {
	for {
		earlier := s.listReadable(search.log, 0, search.first)
		if len(earlier) == 0 {
			return true
		}
		index := uint32(earlier[len(earlier)-1].End - 1)
		frame, isRead := s.readHeader(search.log, index)
		if !isRead {
			return false
		}
		followsGap := index+1 < search.first || !search.log.pending.Contains(media.Sequence(index+1))
		if followsGap && start.Sub(frame.CaptureTime) > maxGOPDuration {
			return true
		}
		if search.first = index; frame.IsKeyframe() && frame.Track != media.TrackPosition {
			return true
		}
	}
}

// listReadable returns the pending indexes in [first, end) whose segments have not failed.
func (s *Spool) listReadable(l *frameLog, first, end uint32) media.SequenceSet {
	readable := l.pending.Intersect(newIndexRange(first, end))
	for _, failed := range s.unreadable {
		if failed.log == l {
			readable.Remove(failed.indexes())
		}
	}
	return readable
}

// readHeader returns a pending frame with its corrected time and no usable payload, or false while its segment is being loaded.
func (s *Spool) readHeader(l *frameLog, index uint32) (media.Frame, bool) {
	var record Record
	var isRead bool
	if l.run == s.current {
		record, isRead = s.writers[l.series].findRecord(index)
	}
	if !isRead {
		record, isRead = s.loadRecord(l, index)
	}
	l.run.Correction.apply(&record.Frame)
	return record.Frame, isRead
}

// getIndexes returns the frames found so far. They include the future ones while the end has not been captured.
func (s *Spool) getIndexes(search *logSearch, times media.TimeRange) media.SequenceRange {
	switch l := search.log; {
	case search.stage == stageFinished:
		return newIndexRange(search.first, max(search.end, search.first))
	case search.stage != stageEnd:
		return media.SequenceRange{}
	case search.bracket != nil:
		return newIndexRange(search.first, max(search.bracket.low, search.first))
	case l.getTimes().End <= times.End:
		return newIndexRange(search.first, maxRunFrames)
	default:
		return newIndexRange(search.first, l.FrameCount)
	}
}

// AppendSequences appends the sequences that search has found so far, audio first. They include frames that are no longer pending.
func (s *Spool) AppendSequences(sequences []media.SequenceRange, search *Search) []media.SequenceRange {
	for index := range search.logs {
		sequences = search.logs[index].log.appendSequences(sequences, s.getIndexes(&search.logs[index], search.times))
	}
	return sequences
}

func (l *frameLog) appendSequences(sequences []media.SequenceRange, indexes media.SequenceRange) []media.SequenceRange {
	for _, b := range l.Bindings {
		if bound := b.toSequences(indexes); bound.Len() > 0 {
			sequences = append(sequences, bound)
		}
	}
	return sequences
}

// MeasureSearch returns the state of the frames that search has found so far.
func (s *Spool) MeasureSearch(search *Search) (result SearchResult) {
	for index := range search.logs {
		found := &search.logs[index]
		l, indexes := found.log, s.getIndexes(found, search.times)
		result.IsOpen = result.IsOpen || l.run == s.current && found.stage != stageFinished && (l.FrameCount > 0 || l.series == media.SeriesMain)
		result.PendingFrames += int(l.pending.Intersect(indexes).Count())
		result.PendingBytes += l.estimatePendingBytes(indexes)
		sendable := s.listReadable(l, uint32(indexes.Start), uint32(indexes.End))
		for _, excluded := range slices.Concat(l.withheld, l.refused) {
			sendable.Remove(excluded)
		}
		result.SendableFrames += int(sendable.Count())
	}
	return result
}

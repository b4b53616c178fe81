package recording

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

const (
	// When no holder delivers a frame, a replay fetches the coverage again up to maxReadRetries times.
	// The pause before each retry doubles from firstRetryPause, and lets a holder remove a corrupt extent.
	maxReadRetries  = 6
	firstRetryPause = 50 * time.Millisecond
	// A replay first reads startupFrameCount frames. It then waits up to maxStartupWait for other replays
	// to get theirs, since reading at full speed would take the CPU that they need.
	startupFrameCount   = 4
	maxStartupWait      = 100 * time.Millisecond
	startupPollInterval = 5 * time.Millisecond
)

// Replay yields the frames of camera within times in sequence order, starting at the keyframe at or
// before times.Start, and a gap for every part of times that has no saved video. Frames that follow
// a gap are yielded even if the keyframe that they depend on is missing. An error ends the iteration.
//
// Without series it reads the main series. Several series are merged by capture time, each with its
// own gaps. Beside the main series, low-rate video is read only for the StateLowRate gaps.
func (s *Service) Replay(ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if err := s.pacer.waitForBytes(ctx, getReaderID(ctx), replayStartCost); err != nil {
			yield(Item{}, err)
			return
		}
		r := replay{service: s, camera: camera, priority: store.PriorityReplay}
		r.readSeries(ctx, times, series...)(yield)
	}
}

// replay is the state of one series of a Replay call.
type replay struct {
	service  *Service
	camera   media.CameraID
	series   media.Series
	priority store.Priority
	// isOptional limits the gaps to those of coverage.IsTrackGap. It is always set beside another series.
	isOptional bool
	// reportStart tells other replays that this one no longer waits for its first frames.
	reportStart func()
	yield       func(Item, error) bool

	coverage   *coverage
	duplicates *duplicateFilter
	// times is the range being read.
	times       media.TimeRange
	reportsGaps bool
	// gaps are those not yet yielded, sorted by time.
	gaps []footage.Interval
	// yieldedUntil is the time up to which the current span has been yielded.
	yieldedUntil media.Timestamp
	// nextSequence keeps two ranges that share a GOP from yielding its frames twice.
	nextSequence          media.Sequence
	hasStarted, isStopped bool
}

// readRanges yields the frames of ranges, which are sorted by time, and r.gaps.
func (r *replay) readRanges(ctx context.Context, ranges []media.TimeRange) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		r.yield = yield
		spans := r.coverage.Readable.Overlapping(r.series.Sequences())
		for index := 0; index < len(spans); index++ {
			for _, r.times = range ranges {
				if !spans[index].Time.Overlaps(r.times) || r.isStopped {
					continue
				}
				var err error
				if index, err = r.seekAndReadSpan(ctx, spans, index); err != nil && !r.isStopped {
					yield(Item{}, err)
					return
				}
			}
		}
		r.yieldGapsBefore(math.MaxInt64)
	}
}

func (r *replay) waitForStartingReplays() {
	for start := time.Now(); r.service.startingReplays.Load() > 0 && time.Since(start) < maxStartupWait; {
		time.Sleep(startupPollInterval)
	}
}

func (r *replay) yieldItem(item Item) { r.isStopped = r.isStopped || !r.yield(item, nil) }

func (r *replay) yieldGap(gap footage.Interval) {
	r.yieldItem(Item{Gap: &gap, GapTrack: r.series.FirstTrack()})
}

func (r *replay) yieldGapsBefore(end media.Timestamp) {
	for len(r.gaps) > 0 && r.gaps[0].Start < end {
		gap := r.gaps[0]
		r.gaps = r.gaps[1:]
		r.yieldGap(gap)
	}
}

// findStart returns the frame of span at which to start reading.
func (r *replay) findStart(ctx context.Context, span store.Span) (store.SeekPoint, error) {
	// An event starts where the time that it describes does, so events are not ordered by time.
	if span.Time.Start >= r.times.Start || span.Sequences.Start.Series() == media.SeriesEvent {
		return store.SeekPoint{Sequence: span.Sequences.Start}, nil
	}
	point, isComplete := r.service.findSeekPoint(ctx, r.coverage, driver.SeekRequest{Camera: r.camera, Sequences: span.Sequences, Target: r.times.Start})
	if !isComplete && (point.Sequence == 0 || !point.IsKeyframe && span.HasVideo()) {
		return point, cmp.Or(ctx.Err(), fmt.Errorf("%w: no holder can seek to %v", footage.ErrUnavailable, r.times.Start))
	}
	// If only positions follow, no picture needs the keyframe.
	point.Sequence, point.IsKeyframe = max(point.Sequence, span.Sequences.Start), point.IsKeyframe && span.Video.End > r.times.Start
	return point, nil
}

// seekAndReadSpan reads spans[index] from its seek point, and returns the index of the last span that it has read. A pause
// or a new incarnation can divide a GOP, so the first requested picture and its keyframe can be in other spans.
func (r *replay) seekAndReadSpan(ctx context.Context, spans store.SpanSet, index int) (int, error) {
	start, err := r.findStart(ctx, spans[index])
	if err != nil {
		return index, err
	}
	last := index
	for next := index + 1; next < len(spans) && spans[next-1].Video.End <= r.times.Start; next++ {
		// Positions that overtake delayed pictures divide them into spans, which can be before or after r.times.
		if spans[next].Time.Overlaps(r.times) {
			last = next
		}
	}
	if !start.IsKeyframe {
		if first, keyframe := r.findEarlierKeyframe(ctx, spans, last); keyframe.IsKeyframe && first <= index {
			for _, span := range spans[first : last+1] {
				keyframe.Sequence = max(keyframe.Sequence, span.Sequences.Start)
				if err := r.readSpan(ctx, span, keyframe); err != nil {
					return last, err
				}
			}
			return last, nil
		}
	}
	return index, r.readSpan(ctx, spans[index], start)
}

// findEarlierKeyframe returns the keyframe of the first requested picture, which is in spans[last], if an earlier span has it.
func (r *replay) findEarlierKeyframe(ctx context.Context, spans store.SpanSet, last int) (index int, point store.SeekPoint) {
	for index = last; index > 0 && !point.IsKeyframe; index-- {
		previous, next := spans[index-1], spans[index]
		isContinued := previous.Sequences.End == next.Sequences.Start ||
			next.Sequences.Start.Counter() == 0 && next.Time.Start.Sub(previous.Time.End).Abs() <= store.MaxFrameInterval
		if !isContinued || previous.Video.End > r.times.Start || previous.Time.End < r.times.Start.Add(-store.MaxGOPDuration) ||
			index == last && !r.startsWithinGOP(ctx, next) {
			break
		}
		point, _ = r.service.findSeekPoint(ctx, r.coverage, driver.SeekRequest{Camera: r.camera, Sequences: previous.Sequences, Target: previous.Time.End})
	}
	return index, point
}

// startsWithinGOP reports whether the first requested picture of span, which has no keyframe before the
// requested start, is not a keyframe itself.
func (r *replay) startsWithinGOP(ctx context.Context, span store.Span) bool {
	if span.Video.Start < r.times.Start {
		return r.times.Start <= span.Video.End
	}
	first, _ := r.service.findSeekPoint(ctx, r.coverage, driver.SeekRequest{Camera: r.camera, Sequences: span.Sequences, Target: span.Video.Start})
	return !first.IsKeyframe
}

func (r *replay) readSpan(ctx context.Context, span store.Span, start store.SeekPoint) (err error) {
	if start.PositionSequence != 0 && start.Sequence > span.Sequences.Start {
		earlier := span
		earlier.Sequences.End, earlier.Time.End = start.Sequence, start.Time
		if err := r.readSpan(ctx, earlier, store.SeekPoint{Sequence: max(start.PositionSequence, span.Sequences.Start)}); err != nil {
			return err
		}
	}
	r.yieldedUntil = max(span.Time.Start, r.times.Start)
	request := readRequest{
		Camera: r.camera, Sequences: media.SequenceRange{Start: start.Sequence, End: span.Sequences.End}, EndTime: r.times.End, Priority: r.priority,
	}
	visit := func(frame media.Frame) bool {
		if frame.Sequence >= r.nextSequence && (start.IsKeyframe || frame.CaptureTime >= r.times.Start) && r.duplicates.addFrame(&frame) {
			r.nextSequence = frame.Sequence + 1
			r.yieldGapsBefore(frame.CaptureTime)
			r.yieldItem(Item{Frame: frame})
			r.yieldedUntil = max(r.yieldedUntil, frame.CaptureTime+1)
		}
		return !r.isStopped
	}
	for retryCount := 0; request.Sequences.Len() > 0 && !r.isStopped; {
		next := request.Sequences.Start
		holders := r.coverage.listHolders(next.ToRange())
		r.service.sortByDistance(holders)
		if _, isArchived := r.coverage.archived.Find(next); isArchived {
			holders = append(holders, archiveHolder)
		}
		if len(holders) == 0 && r.coverage.isTransient {
			return errNoAnswer
		} else if len(holders) == 0 {
			r.skipUnavailable(span, &request)
			continue
		}
		if err = r.readFromAny(ctx, holders, &request, visit); err == nil {
			retryCount = 0
			continue
		}
		if retryCount == maxReadRetries {
			return fmt.Errorf("%w: %w", footage.ErrUnavailable, err)
		}
		_ = wait.Sleep(ctx, firstRetryPause<<retryCount) // refreshCoverage reports the end of ctx
		retryCount++
		if err = r.refreshCoverage(ctx); err != nil {
			return err
		}
	}
	return nil
}

// refreshCoverage fails if a partition has begun since the replay did and outlasts MaxPartitionWait, so
// that the client continues on another node and does not take the rest for a gap.
func (r *replay) refreshCoverage(ctx context.Context) (err error) {
	ctx = r.service.peers.IncludeSuspects(ctx)
	if r.coverage.isPartitioned {
		r.coverage, err = r.service.fetchCoverage(ctx, r.coverage.query)
		return err
	}
	if r.coverage, err = r.service.waitForCoverage(ctx, r.coverage.query); err == nil && r.coverage.isPartitioned {
		return fmt.Errorf("%w: this node lost contact with the holders", footage.ErrUnavailable)
	}
	return err
}

// readFromAny tries holders in turn, and returns nil once one of them has delivered a frame.
func (r *replay) readFromAny(ctx context.Context, holders []mesh.NodeID, request *readRequest, visit func(media.Frame) bool) (err error) {
	first, frameLimit := request.Sequences.Start, request.Sequences.Len()
	if !r.hasStarted {
		r.hasStarted = true
		frameLimit = min(frameLimit, startupFrameCount)
		defer r.waitForStartingReplays()
		defer r.reportStart()
	}
	for index, holder := range holders {
		if index == len(holders)-1 {
			ctx = r.service.peers.IncludeSuspects(ctx)
		}
		if request.FromArchive = holder == archiveHolder; request.FromArchive {
			holder = r.coverage.archiveReader
		}
		if err = r.service.readFromHolder(ctx, holder, request, frameLimit, visit); err != nil && ctx.Err() == nil {
			r.service.holderErrors.Inc()
		}
		if request.Sequences.Start > first {
			return nil
		}
	}
	return err
}

// skipUnavailable reports, as a gap, frames of span that have lost their last holder since the replay
// began, and advances request past them.
func (r *replay) skipUnavailable(span store.Span, request *readRequest) {
	skipped := store.Span{Sequences: request.Sequences, Time: media.TimeRange{Start: r.yieldedUntil, End: span.Time.End}}
	if remaining := r.coverage.Readable.Overlapping(request.Sequences); len(remaining) > 0 {
		skipped.Sequences.End, skipped.Time.End = remaining[0].Sequences.Start, remaining[0].Time.Start
	}
	request.Sequences.Start, skipped.Video = skipped.Sequences.End, skipped.Time
	times := footage.IntersectTimes(skipped.Time, r.times)
	if !r.reportsGaps || times.Start == times.End {
		return
	}
	// The frames were stored, so the camera no longer has them.
	c := *r.coverage
	c.Readable, c.Backlog = nil, footage.Backlog{ReportedAt: times.End.Add(footage.BacklogReportDelay)}
	c.Missing = r.service.RemoveDeleted(r.camera, store.SpanSet{skipped}, r.service.buildPastExpiry(&c), footage.AllTimes.End)
	for _, gap := range c.BuildTimeline(times, r.series) {
		r.yieldGapsBefore(gap.Start)
		r.yieldGap(gap)
	}
}

package recording

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// FindKeyframeBound returns the earlier of the bounds of main and low-rate video.
func (s *Service) FindKeyframeBound(ctx context.Context, camera media.CameraID, start media.Timestamp) (media.Timestamp, bool) {
	// Partial coverage gives an earlier bound. What is hidden depends on the result, so nothing is hidden here.
	c, _ := s.fetchCoverage(ctx, driver.CoverageQuery{Camera: camera, Times: media.TimeRange{Start: start, End: start + 1}})
	bound, isFinal := s.findSeriesKeyframeBound(ctx, c, media.SeriesMain, start)
	// Low-rate video is not backfilled, so none can arrive later for start.
	containsStart := func(span store.Span) bool { return span.Video.Contains(start) }
	if c.IsComplete && !slices.ContainsFunc(c.Readable.Overlapping(media.SeriesLow.Sequences()), containsStart) {
		return bound, isFinal
	}
	lowBound, isLowFinal := s.findSeriesKeyframeBound(ctx, c, media.SeriesLow, start)
	return min(bound, lowBound), isFinal && isLowFinal
}

// findSeriesKeyframeBound returns the time of the last keyframe of series at or before start. It is final
// if the frames from there to start are all recorded.
func (s *Service) findSeriesKeyframeBound(
	ctx context.Context, c *coverage, series media.Series, start media.Timestamp,
) (bound media.Timestamp, isFinal bool) {
	lookback := media.TimeRange{Start: start.Add(-store.MaxGOPDuration), End: start + 1}
	bound = lookback.Start
	// Two devices that used the camera's key at once give several spans at start.
	var keyframesAtStart []media.Timestamp
	isFinal = true
	for _, span := range c.Readable.Overlapping(series.Sequences()) {
		if !span.Video.Overlaps(lookback) {
			continue
		}
		point, isComplete := s.findSeekPoint(ctx, c, driver.SeekRequest{Camera: c.camera, Sequences: span.Sequences, Target: start})
		if point.IsKeyframe {
			bound = max(bound, point.Time)
		} else {
			point.Time = max(span.Time.Start, lookback.Start)
		}
		if span.Video.Contains(start) {
			keyframesAtStart, isFinal = append(keyframesAtStart, point.Time), isFinal && isComplete && point.IsKeyframe
		}
	}
	return slices.Min(append(keyframesAtStart, bound)), isFinal && len(keyframesAtStart) > 0
}

const maxConcurrentTimelines = 16

// ListDeletedFootage returns, for each camera of hold, the gaps in its range that are expired or lost, and those
// that may be because nodes do not answer. It reads the timelines only of cameras that can have any.
func (s *Service) ListDeletedFootage(ctx context.Context, hold retention.Hold) [][]footage.Gap {
	gaps, getExcerpt, policy := make([][]footage.Gap, len(hold.Cameras)), s.FetchExcerpts(ctx, hold.Cameras...), s.BuildPolicy()
	var group errgroup.Group
	group.SetLimit(maxConcurrentTimelines)
	for i, camera := range hold.Cameras {
		known := getExcerpt(camera)
		mayHaveLoss := s.mayBeArchived(camera) || known.IsPartial || len(known.Missing) > 0 ||
			slices.ContainsFunc(footage.ListSpanTimes(known.Readable, media.SeriesEvent), hold.Overlaps) ||
			slices.ContainsFunc(footage.ClassifySpans(known.Readable.Overlapping(media.SeriesMain.Sequences()), nil).Holes, hold.Overlaps)
		if !mayHaveLoss && max(policy(camera).Before, known.ExpiredBefore) <= hold.Start {
			continue
		}
		group.Go(func() error {
			timeline, trackGaps, err := s.DescribeTracks(ctx, camera, hold.TimeRange, media.SeriesByPriority[:]...)
			if err != nil {
				timeline = []footage.Interval{{TimeRange: hold.TimeRange, State: footage.StateUnavailable}}
			}
			for _, interval := range timeline {
				gaps[i] = append(gaps[i], footage.Gap{Interval: interval, Track: media.TrackVideo})
			}
			gaps[i] = slices.DeleteFunc(append(gaps[i], trackGaps...), func(gap footage.Gap) bool { return !footage.MayBeDeleted[gap.State] })
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return gaps
}

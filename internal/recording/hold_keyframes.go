package recording

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxKeyframeRefreshInterval bounds the doubling interval at which a keyframe that is not final is
// looked up again.
const maxKeyframeRefreshInterval = time.Hour

// keyframeCache remembers from where footage must be kept to decode the start of each hold.
type keyframeCache struct {
	mutex  sync.Mutex
	bounds map[media.CameraID]map[media.Timestamp]keyframeBound
}

// keyframeBound is a time at or before the keyframe on which a hold's first picture depends. Footage
// that arrives later can only raise it, so a stale bound keeps too much and never too little.
type keyframeBound struct {
	time            media.Timestamp
	isFinal         bool
	foundAt         time.Time
	refreshInterval time.Duration
}

// extendHolds returns expiry with each hold starting at its keyframe. That keyframe may be on other nodes
// than the rest of its GOP, so it is looked up in the whole cluster. With refresh, no cached bound is
// used unless it is final.
func (s *Service) extendHolds(ctx context.Context, camera media.CameraID, expiry store.Expiry, refresh bool) store.Expiry {
	s.keyframes.mutex.Lock()
	cached := s.keyframes.bounds[camera]
	s.keyframes.mutex.Unlock()
	if len(expiry.Holds)+len(cached) == 0 {
		return expiry
	}
	bounds := map[media.Timestamp]keyframeBound{}
	expiry.Holds = slices.Clone(expiry.Holds)
	for i, hold := range expiry.Holds {
		if hold.Start.Add(-store.MaxGOPDuration) >= expiry.Before {
			continue
		}
		bound := cached[hold.Start]
		if !bound.isFinal && (refresh || time.Since(bound.foundAt) > bound.refreshInterval) {
			bound.time, bound.isFinal = s.findKeyframeBound(ctx, camera, hold.Start)
			bound.foundAt, bound.refreshInterval = time.Now(),
				min(max(2*bound.refreshInterval, s.config.RetentionInterval/2), maxKeyframeRefreshInterval)
		}
		bounds[hold.Start], expiry.Holds[i].Start = bound, bound.time
	}
	s.keyframes.mutex.Lock()
	defer s.keyframes.mutex.Unlock()
	s.keyframes.bounds[camera] = bounds
	return expiry
}

// findKeyframeBound returns the earlier of the bounds of main and low-rate video.
func (s *Service) findKeyframeBound(ctx context.Context, camera media.CameraID, start media.Timestamp) (media.Timestamp, bool) {
	// Partial coverage gives an earlier bound. What is hidden depends on the result, so nothing is hidden here.
	c, _ := s.fetchCoverage(ctx, coverageQuery{Camera: camera, Times: media.TimeRange{Start: start, End: start + 1}})
	bound, isFinal := s.findSeriesKeyframeBound(ctx, c, media.SeriesMain, start)
	// Low-rate video is not backfilled, so none can arrive later for start.
	containsStart := func(span store.Span) bool { return span.Video.Contains(start) }
	if c.isComplete && !slices.ContainsFunc(c.readable.Overlapping(media.SeriesLow.Sequences()), containsStart) {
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
	for _, span := range c.readable.Overlapping(series.Sequences()) {
		if !span.Video.Overlaps(lookback) {
			continue
		}
		point, isComplete := s.findSeekPoint(ctx, c, seekRequest{c.camera, span.Sequences, start})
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

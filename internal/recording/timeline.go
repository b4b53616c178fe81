package recording

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

// policySyncTimeout bounds what a missing quorum adds to a query.
const policySyncTimeout = time.Second

// readCaptureRecords returns the records that concern times.
func (s *Service) readCaptureRecords(ctx context.Context, c *coverage, times media.TimeRange) (footage.CaptureRecords, error) {
	// A record is dated at the end of its range.
	searched := times
	for _, described := range footage.ListSpanTimes(c.Readable, media.SeriesEvent) {
		if described.Overlaps(times) {
			searched.End = max(searched.End, described.End)
		}
	}
	records := footage.CaptureRecords{Pauses: map[media.Incarnation][]media.TimeRange{}}
	r := replay{service: s, camera: c.camera, series: media.SeriesEvent, coverage: s.knownSpeech.omitSpans(*c), hasStarted: true}
	for item, err := range r.readRanges(ctx, []media.TimeRange{searched}) {
		if err != nil {
			return records, err
		}
		records.AddEvent(&item.Frame)
		s.knownSpeech.addFrame(&item.Frame)
	}
	return records, nil
}

var errNoAnswer = fmt.Errorf("%w: a node that may hold them did not answer in time; try again", footage.ErrUnavailable)

// Timeline divides times into consecutive intervals of differing State. It describes the lowest of the
// requested series, or the main series if there is none.
func (s *Service) Timeline(ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series) ([]footage.Interval, error) {
	_, timeline, err := s.fetchTimeline(ctx, camera, times, series...)
	return timeline, err
}

// fetchTimeline calls footage that retention may have deleted lost only by the current holds and rules. Other nodes can have
// deleted it after a release that this node has not yet received.
func (s *Service) fetchTimeline(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series,
) (*coverage, []footage.Interval, error) {
	if err := footage.ValidateTimes(times); err != nil {
		return nil, nil, err
	}
	c, timeline, err := s.fetchTimelineByKnownPolicy(ctx, camera, times, series)
	dependsOnPolicy := func(gap footage.Interval) bool { return gap.State == footage.StateLost && gap.Start < c.DeletedBefore }
	if err != nil || c.DeletedBefore <= times.Start || !c.HasInterval(times, timeline, series, dependsOnPolicy) {
		return c, timeline, err
	}
	syncCtx, cancel := context.WithTimeout(ctx, policySyncTimeout)
	defer cancel()
	if s.config.Control.Sync(syncCtx) == nil {
		return s.fetchTimelineByKnownPolicy(ctx, camera, times, series)
	}
	c.IsExhaustive = false
	return c, c.BuildTimeline(times, series...), ctx.Err()
}

// fetchTimelineByKnownPolicy asks for the camera's backlog and records only if they can change the timeline.
func (s *Service) fetchTimelineByKnownPolicy(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series []media.Series,
) (*coverage, []footage.Interval, error) {
	c, err := s.waitForCoverage(ctx, driver.CoverageQuery{Camera: camera, Times: times, HidesExpired: true})
	if err != nil {
		return nil, nil, err
	}
	timeline, reportedBefore := c.BuildTimeline(times, series...), s.GetClusterTime().Add(-footage.BacklogReportDelay)
	dependsOnCamera := func(gap footage.Interval) bool {
		return gap.State != footage.StateSaved && gap.State != footage.StateLowRate && gap.State != footage.StateUnavailable && gap.Start < reportedBefore
	}
	// An event can be the only evidence of a short pause, or that the camera has an optional series.
	hasEvents := slices.ContainsFunc(footage.ListSpanTimes(c.Readable, media.SeriesEvent), times.Overlaps)
	if c.IsComplete && (hasEvents || c.HasInterval(times, timeline, series, dependsOnCamera)) {
		// The coverage must be newer than the backlog, so that it has every frame that has left the backlog.
		backlog := s.config.GetBacklog(ctx, camera)
		if c, err = s.waitForCoverage(ctx, c.query); err != nil {
			return nil, nil, err
		}
		if c.Records, err = s.readCaptureRecords(ctx, c, times); err != nil {
			return nil, nil, err
		}
		c.Backlog, c.IsBacklogAfterDeletion = backlog, backlog.ReportedAt.Add(footage.BacklogReportDelay) >= c.DeletedBefore.Add(s.GetPeriod(c.Registration.Group))
		timeline = c.BuildTimeline(times, series...)
	}
	isUnavailable := func(gap footage.Interval) bool { return gap.State == footage.StateUnavailable }
	if c.isTransient && !c.IsComplete && c.HasInterval(times, timeline, series, isUnavailable) {
		return nil, nil, errNoAnswer
	}
	return c, timeline, nil
}

// DescribeTracks returns the result of Timeline, and the gaps of the other requested series.
func (s *Service) DescribeTracks(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series,
) (timeline []footage.Interval, trackGaps []footage.Gap, err error) {
	c, timeline, err := s.fetchTimeline(ctx, camera, times, series...)
	if err != nil {
		return nil, nil, err
	}
	return timeline, c.ListTrackGaps(times, series), nil
}

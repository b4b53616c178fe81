package api

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/upload"
)

const (
	// inTransitAge is the age up to which missing footage of a camera that uploads continuously is just on its way.
	inTransitAge = 10 * time.Second
	// playerFetchLength is what a player requests from its position on. It reads only seconds ahead, which would not keep the link busy.
	playerFetchLength = time.Minute
	// alertLeadTime is also what an agent uploads before an alert of its own.
	alertLeadTime = 2 * time.Minute
)

// mayBeOnCamera reports whether a request could make the camera fill gap sooner.
func (s *Server) mayBeOnCamera(camera media.CameraID, gap footage.Interval) bool {
	if gap.State != footage.StateNotUploaded && gap.State != footage.StateLowRate {
		return false
	}
	age := s.getClusterTime().Sub(gap.Start)
	return age > inTransitAge || age > 0 && s.Upload.GetPolicy(camera).OnDemand
}

// fetchReplayedFootage requests the start of what a replay of period lacks from gap on. It reports whether gap needed that.
func (c *call) fetchReplayedFootage(camera media.CameraID, period media.TimeRange, gap footage.Interval) bool {
	if !c.server.mayBeOnCamera(camera, gap) {
		return false
	}
	times := media.TimeRange{Start: gap.Start, End: min(period.End, gap.Start.Add(upload.MaxReplayLength))}
	if c.readAcceptParameter("player") != "" {
		times.End = max(times.End, gap.Start.Add(playerFetchLength))
	}
	c.queueFetch(camera, times, upload.OriginReplay)
	return true
}

// fetchExportedFootage requests what an export of period lacks, so that the next export has it.
func (c *call) fetchExportedFootage(camera media.CameraID, period media.TimeRange) {
	s := c.server
	timeline, gaps, err := s.Recording.DescribeTracks(c.ctx, camera, period, media.SeriesMain, media.SeriesAudio)
	if err != nil {
		return // The export reports the same failure.
	}
	for _, gap := range gaps {
		timeline = append(timeline, gap.Interval)
	}
	if timeline = slices.DeleteFunc(timeline, func(gap footage.Interval) bool { return !s.mayBeOnCamera(camera, gap) }); len(timeline) == 0 {
		return
	}
	times := timeline[0].TimeRange
	for _, gap := range timeline {
		times = media.TimeRange{Start: min(times.Start, gap.Start), End: max(times.End, gap.End)}
	}
	times.End = min(times.End, times.Start.Add(upload.MaxRequestLength))
	c.queueFetch(camera, times, upload.OriginExport)
}

// fetchAlertFootage requests the time before an alert that the caller has raised, if the camera may be deferring it.
func (c *call) fetchAlertFootage(camera media.CameraID, alertTime media.Timestamp) {
	if policy := c.server.Upload.GetPolicy(camera); policy.OnDemand || policy.ModemBudgetBytes > 0 {
		c.queueFetch(camera, media.TimeRange{Start: alertTime.Add(-alertLeadTime), End: alertTime.Add(inTransitAge)}, upload.OriginAlert)
	}
}

// queueFetch never waits, because footage must replay without a quorum. A player repeats a fetch that was dropped.
func (c *call) queueFetch(camera media.CameraID, times media.TimeRange, origin upload.Origin) {
	c.server.fetches.AddRequest(camera, upload.Request{TimeRange: times, Origin: origin, RequestedBy: c.principal.Name})
}

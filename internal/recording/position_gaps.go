package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

// PositionGap is the reason for which a search may lack positions that a camera has recorded.
type PositionGap string

// The values of PositionGap.
const (
	PositionsNoContact   PositionGap = "no_contact"
	PositionsNotUploaded PositionGap = "not_uploaded"
	PositionsExpired     PositionGap = "expired"
	PositionsLost        PositionGap = "lost"
	PositionsUnavailable PositionGap = "unavailable"
)

// positionGapRequest has what the reports of some cameras say about Times.
type positionGapRequest struct {
	Times   media.TimeRange
	Cameras []uploadClaim
}

type uploadClaim struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	// HasNoContact is set if the camera has been silent since before the end of the times.
	HasNoContact bool
	// Overdue are the times of which it may still have frames.
	Overdue []media.TimeRange
}

func buildUploadClaim(camera media.CameraID, backlog footage.Backlog, due media.TimeRange) uploadClaim {
	claim := uploadClaim{Camera: camera, HasNoContact: max(backlog.ReportedAt, backlog.LastContact) < due.End}
	if claim.HasNoContact || due.Start >= due.End {
		return claim
	}
	for _, pending := range append(slices.Clip(backlog.Pending), media.TimeRange{Start: backlog.ReportedAt, End: footage.AllTimes.End}) {
		if pending.Overlaps(due) {
			claim.Overdue = append(claim.Overdue, footage.IntersectTimes(pending, due))
		}
	}
	return claim
}

// FindPositionGaps returns, for each of cameras that has one, the reason for which a search that starts after this call may lack its
// positions within times. It leaves out the last BacklogReportDelay, whose positions every camera is still uploading. It
// calls Config.GetBacklog for each camera.
func (s *Service) FindPositionGaps(ctx context.Context, cameras []media.CameraID, times media.TimeRange) map[media.CameraID]PositionGap {
	due := media.TimeRange{Start: times.Start, End: min(times.End, s.GetClusterTime().Add(-footage.BacklogReportDelay))}
	locator, own := s.NewFootageLocator(), s.peers.GetSubcluster()
	requests := map[control.SubclusterID]positionGapRequest{}
	for _, camera := range cameras {
		if registration, _ := s.config.FindCamera(camera); times.End <= registration.CreatedAt {
			continue
		}
		// That subcluster asks the others that the record lists.
		subcluster := own
		if listed := locator.ListSubclusters(camera); len(listed) > 0 && !slices.Contains(listed, own) {
			subcluster = listed[int(camera)%len(listed)]
		}
		requests[subcluster] = positionGapRequest{times, append(requests[subcluster].Cameras, buildUploadClaim(camera, s.config.GetBacklog(ctx, camera), due))}
	}
	responses, errs := s.endpoints.positionGaps.CallEach(ctx, requests)
	gaps := map[media.CameraID]PositionGap{}
	for _, response := range responses {
		maps.Copy(gaps, response)
	}
	for subcluster := range errs {
		for _, claim := range requests[subcluster].Cameras {
			gaps[claim.Camera] = PositionsUnavailable
		}
	}
	return gaps
}

// positionGapFinder answers one positionGapRequest.
type positionGapFinder struct {
	service    *Service
	times      media.TimeRange
	observedAt media.Timestamp
	getExcerpt func(media.CameraID) footage.Excerpt
	// fetchReportedTimes is Service.fetchReportedTimes, once.
	fetchReportedTimes func() map[media.CameraID][]media.TimeRange
	// unreachable are the nodes of the whole cluster that are.
	unreachable []control.NodeInfo
}

func (s *Service) handlePositionGaps(ctx context.Context, request positionGapRequest) (map[media.CameraID]PositionGap, error) {
	cameras := make([]media.CameraID, len(request.Cameras))
	for i, claim := range request.Cameras {
		cameras[i] = claim.Camera
	}
	finder := positionGapFinder{
		service: s, times: request.Times, observedAt: s.GetView().Catalog.ObservedAt, getExcerpt: s.FetchExcerpts(ctx, cameras...),
		fetchReportedTimes: sync.OnceValue(func() map[media.CameraID][]media.TimeRange { return s.fetchReportedTimes(ctx, request.Times) }),
		unreachable:        control.FilterNodes(s.nodes.List(), func(node control.NodeInfo) bool { return !s.config.Mesh.IsReachable(node.ID) }),
	}
	// Some cameras need the archive or a timeline.
	found := make([]PositionGap, len(cameras))
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(maxConcurrentTimelines, len(cameras)) {
		group.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(cameras) && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				found[i] = finder.findGap(ctx, request.Cameras[i])
			}
		})
	}
	group.Wait()
	gaps := map[media.CameraID]PositionGap{}
	for i, gap := range found {
		if gap != "" {
			gaps[cameras[i]] = gap
		}
	}
	return gaps, ctx.Err()
}

func (f *positionGapFinder) findGap(ctx context.Context, claim uploadClaim) PositionGap {
	s, camera, times := f.service, claim.Camera, f.times
	known := f.getExcerpt(camera)
	// A search asks this of every camera, and the archive takes about a millisecond. If it cannot be read, the search says so.
	fetchArchived := sync.OnceValue(func() archive.Summary {
		summary, _ := s.FetchSummary(ctx, 0, driver.CoverageQuery{Camera: camera, Times: times, HidesExpired: true})
		return summary
	})
	hasExpired := func(before media.Timestamp) bool {
		return times.Start < before && len(footage.SubtractRanges(times, footage.ListTimesBefore(before), s.ListKeptTimes(camera))) > 0
	}
	switch {
	case hasExpired(known.ExpiredBefore),
		s.mayBeArchived(camera) && hasExpired(s.GetHiddenExpiry(camera).Before) && hasExpired(fetchArchived().Camera.ExpiredBefore):
		return PositionsExpired
	case claim.HasNoContact:
		return PositionsNoContact
	case known.IsPartial:
		return PositionsUnavailable
	}
	// A report has the times of whole spool segments, of which most may be stored.
	var reported []media.TimeRange
	if len(claim.Overdue) > 0 {
		reported = f.fetchReportedTimes()[camera]
		if len(footage.SubtractRanges(times, claim.Overdue, slices.Concat(reported, footage.ListSpanTimes(known.Readable, media.SeriesMain)))) > 0 {
			return PositionsNotUploaded
		}
	}
	return f.findLoss(ctx, camera, known, reported, fetchArchived)
}

// findLoss checks whether the main series, which has the positions, is lost for a part of the times. A search asks this of every
// camera, so it reads the timeline only if the catalog shows missing sequences, or events beyond the stored frames, or if both members
// are unreachable. While the key was shared, another device than the one that reports may have what is not stored.
func (f *positionGapFinder) findLoss(
	ctx context.Context, camera media.CameraID, known footage.Excerpt, reported []media.TimeRange, fetchArchived func() archive.Summary,
) PositionGap {
	s, times := f.service, f.times
	registration, _ := s.config.FindCamera(camera)
	sharedKeyTimes := footage.ListTimesBefore(registration.SharedKeyEnd)
	var archived archive.Summary
	cataloged := footage.ListTimesBefore(cmp.Or(f.observedAt, footage.AllTimes.End).Add(-footage.BacklogReportDelay))
	if s.mayBeArchived(camera) && len(footage.SubtractRanges(times, cataloged, slices.Concat(reported, footage.ListSpanTimes(known.Readable, media.SeriesMain)))) > 0 {
		archived = fetchArchived()
	}
	readable := archived.Camera.Spans.Add(known.Readable...)
	candidates := slices.Concat(footage.ClassifySpans(readable.Overlapping(media.SeriesMain.Sequences()), nil).Holes,
		footage.ListSpanTimes(readable, media.SeriesEvent), footage.ListSpanTimes(archived.Lost.Add(known.Missing...), media.SeriesMain), sharedKeyTimes)
	if s.HasPairWithin(camera, f.unreachable) {
		candidates = append(candidates, times)
	}
	if !slices.ContainsFunc(candidates, times.Overlaps) || len(footage.SubtractRanges(times, candidates, slices.Concat(reported, footage.ListSpanTimes(readable, media.SeriesMain)))) == 0 {
		return ""
	}
	switch timeline, err := s.Timeline(ctx, camera, times); {
	case err != nil || len(footage.ListTimes(timeline, footage.StateUnavailable)) > 0:
		return PositionsUnavailable
	case len(footage.ListTimes(timeline, footage.StateLost)) > 0:
		return PositionsLost
	case slices.ContainsFunc(footage.ListTimes(timeline, footage.StateUnknown), sharedKeyTimes[0].Overlaps):
		return PositionsNoContact
	}
	return ""
}

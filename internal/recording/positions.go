package recording

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// MaxFixes is the largest result of ListFixes: 27 hours at one fix per second.
const MaxFixes = 100_000

// queryAllNodes calls every storage node, and fails unless the responses cover all acknowledged frames. Like
// waitForCoverage, it repeats the calls to nodes that have not answered and are not down.
func queryAllNodes[Request, Response any](ctx context.Context, s *Service, e endpoint[Request, Response], request Request) (map[mesh.NodeID]Response, error) {
	nodes := listNodeIDs(s.listStorageNodes())
	responses, unanswered := map[mesh.NodeID]Response{}, slices.Clone(nodes)
	for start := time.Now(); ; ctx = s.outages.includeSuspects(ctx) {
		maps.Copy(responses, e.callNodes(ctx, unanswered, request))
		view := s.latest.Load()
		caughtUpCount := 0
		if view.isCaughtUp && view.status.UnavailableBytes == 0 {
			caughtUpCount = len(responses)
		}
		if isAnswerComplete(countRequiredNodes(view, nodes, responses), len(responses), caughtUpCount) {
			return responses, nil
		}
		unanswered = slices.DeleteFunc(unanswered, func(node mesh.NodeID) bool {
			_, hasAnswered := responses[node]
			return hasAnswered
		})
		isTransient := slices.ContainsFunc(unanswered, func(node mesh.NodeID) bool { return !s.outages.isDown(node) })
		if !isTransient || time.Since(start) >= 2*maxPartitionWait || wait.Sleep(ctx, partitionPollInterval) != nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("search positions: %w: %d of %d nodes answered", ErrUnavailable, len(responses), len(nodes)))
		}
	}
}

// ListFixes returns the recorded positions of camera within times, oldest first.
func (s *Service) ListFixes(ctx context.Context, camera media.CameraID, times media.TimeRange) ([]Fix, error) {
	if err := validateTimes(times); err != nil {
		return nil, err
	}
	request := fixesRequest{camera, times}
	responses, archived, err := searchPositions(ctx, s, s.endpoints.fixes, request, request, Area{})
	if err != nil {
		return nil, err
	}
	fixes, isTruncated := archived.Fixes, false
	for _, response := range responses {
		fixes, isTruncated = append(fixes, response...), isTruncated || len(response) > MaxFixes
	}
	slices.SortFunc(fixes, func(a, b Fix) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Latitude, b.Latitude), cmp.Compare(a.Longitude, b.Longitude))
	})
	if fixes = slices.Compact(fixes); isTruncated || len(fixes) > MaxFixes {
		return nil, fmt.Errorf("%w: camera %d has more than %d positions from %v to %v; use a shorter range", ErrInvalidArgument, camera, MaxFixes, times.Start, times.End)
	}
	return fixes, checkReadable(archived)
}

// FindCameras returns the cameras that recorded a position inside area within times, by closest approach and
// then by camera ID. It also searches reported, which are fixes that may not be stored yet.
func (s *Service) FindCameras(ctx context.Context, area Area, times media.TimeRange, reported ...Fix) ([]Sighting, error) {
	if err := validateTimes(times); err != nil {
		return nil, err
	}
	isWithin := func(value, limit float64) bool { return -limit <= value && value <= limit }
	if !isWithin(area.South, 90) || !isWithin(area.North, 90) || !isWithin(area.West, 180) || !isWithin(area.East, 180) || area.South > area.North {
		return nil, fmt.Errorf("%w: area %+v is not a latitude and longitude box", ErrInvalidArgument, area)
	}
	responses, archived, err := searchPositions(ctx, s, s.endpoints.sightings, sightingsRequest{area, times}, fixesRequest{Times: times}, area)
	if err != nil {
		return nil, err
	}
	fixes := slices.Concat(archived.Fixes, slices.DeleteFunc(slices.Clone(reported), s.BuildExpiryCheck()))
	for node, sightings := range responses {
		for camera, sighting := range sightings {
			fixes = append(fixes, sighting.First, sighting.Last, sighting.Closest)
			if area.RadiusMeters != 0 && sighting.Closest.Camera == 0 {
				// A node of the previous release does not compute Closest.
				track, err := s.endpoints.fixes.callNode(ctx, node, fixesRequest{camera, media.TimeRange{Start: sighting.First.Time, End: sighting.Last.Time}})
				if err != nil {
					return nil, fmt.Errorf("search positions: %w: %w", ErrUnavailable, err)
				}
				closest := store.Sightings{}
				for _, fix := range track {
					closest.Add(area, fix)
				}
				fixes = append(fixes, closest[camera].Closest)
			}
		}
	}
	merged := store.Sightings{}
	for _, fix := range fixes {
		if fix.Camera != 0 && times.Contains(fix.Time) {
			merged.Add(area, fix)
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b Sighting) int {
		byDistance := cmp.Compare(area.MeasureDistance(a.Closest.Position), area.MeasureDistance(b.Closest.Position))
		return cmp.Or(byDistance, cmp.Compare(a.First.Camera, b.First.Camera))
	}), checkReadable(archived)
}

// BuildExpiryCheck returns a function that reports whether a fix has expired. A camera's status keeps its last fix for ever.
func (s *Service) BuildExpiryCheck() func(Fix) bool {
	policy := s.buildPolicy()
	return func(fix Fix) bool {
		return policy(fix.Camera).Covers(store.Span{Time: media.TimeRange{Start: fix.Time, End: fix.Time + 1}})
	}
}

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

// FindPositionGap returns why a search that starts after this call may lack positions of camera within times,
// or "". It leaves out the last backlogReportDelay, whose positions every camera is still uploading.
func (s *Service) FindPositionGap(ctx context.Context, camera media.CameraID, times media.TimeRange) PositionGap {
	backlog, dueBefore := s.config.GetBacklog(ctx, camera), s.getClusterTime().Add(-backlogReportDelay)
	registration, _ := s.config.FindCamera(camera)
	// A report has the times of whole spool segments, of which most may be stored.
	hasOverdueFrames := func() bool {
		due := media.TimeRange{Start: times.Start, End: min(times.End, dueBefore)}
		return due.Start < due.End && slices.ContainsFunc(backlog.Pending, due.Overlaps) &&
			len(subtractRanges(due, backlog.Pending, listSpanTimes(s.latest.Load().catalog.Readable[camera], media.SeriesMain))) > 0
	}
	held := s.listKeptTimes(camera)
	// A search asks this of every camera, and the archive takes about a millisecond. If it cannot be read, the search says so.
	fetchArchived := sync.OnceValue(func() archive.Summary {
		summary, _ := s.fetchArchiveSummary(ctx, 0, coverageQuery{camera, times, true})
		return summary
	})
	hasExpired := func(before media.Timestamp) bool {
		return times.Start < before && len(subtractRanges(times, listTimesBefore(before), held)) > 0
	}
	switch {
	case times.End <= registration.CreatedAt:
		return ""
	case hasExpired(s.latest.Load().catalog.ExpiredBefore[camera]),
		s.getArchiveRevision() != 0 && hasExpired(s.getHiddenExpiry(camera).Before) && hasExpired(fetchArchived().Camera.ExpiredBefore):
		return PositionsExpired
	case backlog.ReportedAt < min(times.End, dueBefore):
		return PositionsNoContact
	case hasOverdueFrames():
		return PositionsNotUploaded
	}
	return s.findPositionLoss(ctx, camera, times, listTimesBefore(registration.SharedKeyEnd), fetchArchived)
}

// findPositionLoss checks whether the main series, which has the positions, is lost for a part of times. A search asks this of
// every camera, so it reads the timeline only if the catalog shows missing sequences, or events beyond the stored frames.
// Within sharedKeyTimes, another device than the one that reports may have what is not stored.
func (s *Service) findPositionLoss(
	ctx context.Context, camera media.CameraID, times media.TimeRange, sharedKeyTimes []media.TimeRange, fetchArchived func() archive.Summary,
) PositionGap {
	catalog := s.latest.Load().catalog
	var archived archive.Summary
	cataloged := listTimesBefore(cmp.Or(catalog.ObservedAt, allTimes.End).Add(-backlogReportDelay))
	if s.getArchiveRevision() != 0 && len(subtractRanges(times, cataloged, listSpanTimes(catalog.Readable[camera], media.SeriesMain))) > 0 {
		archived = fetchArchived()
	}
	readable := archived.Camera.Spans.Add(catalog.Readable[camera]...)
	candidates := slices.Concat(classifySpans(readable.Overlapping(media.SeriesMain.Sequences()), nil).holes,
		listSpanTimes(readable, media.SeriesEvent), listSpanTimes(archived.Lost.Add(catalog.Missing[camera]...), media.SeriesMain), sharedKeyTimes)
	if !slices.ContainsFunc(candidates, times.Overlaps) || len(subtractRanges(times, candidates, listSpanTimes(readable, media.SeriesMain))) == 0 {
		return ""
	}
	switch timeline, err := s.Timeline(ctx, camera, times); {
	case err != nil || len(listTimes(timeline, StateUnavailable)) > 0:
		return PositionsUnavailable
	case len(listTimes(timeline, StateLost)) > 0:
		return PositionsLost
	case slices.ContainsFunc(listTimes(timeline, StateUnknown), sharedKeyTimes[0].Overlaps):
		return PositionsNoContact
	}
	return ""
}

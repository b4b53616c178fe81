package recording

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// queryAllNodes calls every storage node of this subcluster, and fails unless the responses cover all acknowledged frames
// whose copies were spread. Like waitForCoverage, it repeats the calls to nodes that have not answered and are not down.
func queryAllNodes[Request, Response any](ctx context.Context, s *Service, e peercall.Endpoint[Request, Response], request Request) (map[mesh.NodeID]Response, error) {
	nodes := s.ListStorageNodes()
	responses, unanswered := map[mesh.NodeID]Response{}, peercall.ListNodeIDs(nodes)
	for start := time.Now(); ; ctx = s.peers.IncludeSuspects(ctx) {
		maps.Copy(responses, e.CallNodes(ctx, unanswered, request))
		view := s.GetView()
		// FindPositionGaps names the cameras whose footage only an absent domain has.
		absent := repair.FindAbsence(s.repairService, view, nodes, responses)
		if absent.IsTolerable(view.KnowsAllFootage() && (view.Status.UnavailableBytes == 0 || absent.IsOneDomain)) {
			return responses, nil
		}
		unanswered = slices.DeleteFunc(unanswered, func(node mesh.NodeID) bool {
			_, hasAnswered := responses[node]
			return hasAnswered
		})
		if !absent.IsTransient || time.Since(start) >= 2*peercall.MaxPartitionWait || wait.Sleep(ctx, peercall.PartitionPollInterval) != nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("search positions: %w: %d of %d nodes answered", footage.ErrUnavailable, len(responses), len(nodes)))
		}
	}
}

// positionRequest asks for the fixes of Camera or, if that is zero, for those of the sightings in Area.
type positionRequest struct {
	fixesRequest
	Area Area
}

type positionResponse struct {
	archive.Positions
	// IsTruncated is set if a node has more than MaxFixes.
	IsTruncated bool
	// Reported are from cameras that defer their footage. Fixes may have them too.
	Reported []Fix
}

// handlePositions searches the nodes of this subcluster and its part of the archive.
func (s *Service) handlePositions(ctx context.Context, request positionRequest) (positionResponse, error) {
	// A reported fix is deleted only after its footage has arrived, so those are read first.
	reported := s.endpoints.reportedFixes.CallNodes(ctx, peercall.ListNodeIDs(s.ListStorageNodes()), request)
	found, err := s.searchFootage(ctx, request)
	found.Reported = slices.Concat(slices.Collect(maps.Values(reported))...)
	return found, err
}

func (s *Service) searchFootage(ctx context.Context, request positionRequest) (positionResponse, error) {
	if request.Camera != 0 {
		responses, archived, err := searchPositions(ctx, s, s.endpoints.fixes, request.fixesRequest, request.fixesRequest, Area{})
		found := positionResponse{Positions: archived}
		for _, fixes := range responses {
			found.Fixes, found.IsTruncated = append(found.Fixes, fixes...), found.IsTruncated || len(fixes) > driver.MaxFixes
		}
		return found, err
	}
	responses, found, err := searchPositions(ctx, s, s.endpoints.sightings, sightingsRequest{request.Area, request.Times}, request.fixesRequest, request.Area)
	for _, sightings := range responses {
		for _, sighting := range sightings {
			found.Fixes = append(found.Fixes, sighting.First, sighting.Last, sighting.Closest)
		}
	}
	return positionResponse{Positions: found}, err
}

// searchSubclusters merges the results of subclusters. It fails if none has any. Otherwise it returns those that have failed.
func (s *Service) searchSubclusters(
	ctx context.Context, subclusters []control.SubclusterID, request positionRequest,
) (found positionResponse, failed []control.SubclusterID, _ error) {
	responses, errs := s.endpoints.positions.CallAll(ctx, subclusters, request)
	for _, response := range responses {
		found.Fixes, found.Unreadable = append(found.Fixes, response.Fixes...), append(found.Unreadable, response.Unreadable...)
		found.IsTruncated, found.Reported = found.IsTruncated || response.IsTruncated, append(found.Reported, response.Reported...)
	}
	slices.Sort(found.Unreadable)
	found.Unreadable, failed = slices.Compact(found.Unreadable), slices.Sorted(maps.Keys(errs))
	if len(responses) == 0 && len(failed) > 0 {
		return found, failed, errs[failed[0]]
	}
	return found, failed, ctx.Err()
}

// ListFixes returns the recorded positions of camera within times, oldest first.
func (s *Service) ListFixes(ctx context.Context, camera media.CameraID, times media.TimeRange) ([]Fix, error) {
	if err := footage.ValidateTimes(times); err != nil {
		return nil, err
	}
	subclusters := s.NewFootageLocator().ListSubclusters(camera)
	if len(subclusters) == 0 {
		subclusters = s.peers.ListSubclusters()[:1] // Any subcluster can search the archive.
	}
	found, failed, err := s.searchSubclusters(ctx, subclusters, positionRequest{fixesRequest: fixesRequest{camera, times}})
	if err != nil {
		return nil, err
	} else if len(failed) > 0 {
		found.Unreadable = []media.CameraID{camera}
	}
	fixes := addReportedFixes(sortFixes(found.Fixes), found.Reported)
	if found.IsTruncated || len(fixes) > driver.MaxFixes {
		return nil, fmt.Errorf("%w: camera %d has more than %d positions from %v to %v; use a shorter range", footage.ErrInvalidArgument, camera, driver.MaxFixes, times.Start, times.End)
	}
	return fixes, checkReadable(found.Positions)
}

// sortFixes sorts fixes by time and removes duplicates.
func sortFixes(fixes []Fix) []Fix {
	slices.SortFunc(fixes, func(a, b Fix) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Latitude, b.Latitude), cmp.Compare(a.Longitude, b.Longitude))
	})
	return slices.Compact(fixes)
}

// FindCameras returns the cameras that recorded a position inside area within times, by closest approach and
// then by camera ID. It also searches reported, which are fixes that may not be stored yet.
func (s *Service) FindCameras(ctx context.Context, area Area, times media.TimeRange, reported ...Fix) ([]Sighting, error) {
	if err := footage.ValidateTimes(times); err != nil {
		return nil, err
	}
	isWithin := func(value, limit float64) bool { return -limit <= value && value <= limit }
	if !isWithin(area.South, 90) || !isWithin(area.North, 90) || !isWithin(area.West, 180) || !isWithin(area.East, 180) || area.South > area.North {
		return nil, fmt.Errorf("%w: area %+v is not a latitude and longitude box", footage.ErrInvalidArgument, area)
	}
	locator := s.NewFootageLocator()
	found, failed, err := s.searchSubclusters(ctx, locator.All, positionRequest{fixesRequest{Times: times}, area})
	if err != nil {
		return nil, err
	} else if len(failed) > 0 {
		found.Unreadable = append(found.Unreadable, s.listCamerasOf(locator, failed)...)
	}
	fixes := slices.Concat(found.Fixes, found.Reported, slices.DeleteFunc(slices.Clone(reported), s.BuildExpiryCheck()))
	merged := store.Sightings{}
	for _, fix := range fixes {
		if fix.Camera != 0 && times.Contains(fix.Time) {
			merged.Add(area, fix)
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b Sighting) int {
		byDistance := cmp.Compare(area.MeasureDistance(a.Closest.Position), area.MeasureDistance(b.Closest.Position))
		return cmp.Or(byDistance, cmp.Compare(a.First.Camera, b.First.Camera))
	}), checkReadable(found.Positions)
}

// BuildExpiryCheck returns a function that reports whether a fix has expired. A camera's status keeps its last fix for ever.
func (s *Service) BuildExpiryCheck() func(Fix) bool {
	policy := s.BuildPolicy()
	return func(fix Fix) bool {
		return policy(fix.Camera).Covers(store.Span{Time: media.TimeRange{Start: fix.Time, End: fix.Time + 1}})
	}
}

// listCamerasOf returns the cameras that may have footage in any of subclusters.
func (s *Service) listCamerasOf(locator repair.Locator, subclusters []control.SubclusterID) (cameras []media.CameraID) {
	isSelected := func(id control.SubclusterID) bool { return slices.Contains(subclusters, id) }
	for _, entry := range control.ListEntries(s.config.Control, record.KeyPrefix) {
		if camera, err := record.ParseKey(entry.Key); err == nil && slices.ContainsFunc(locator.ListSubclusters(camera), isSelected) {
			cameras = append(cameras, camera)
		}
	}
	return cameras
}

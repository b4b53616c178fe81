package recording

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// MaxFixes is the largest result of ListFixes: 27 hours at one fix per second.
const MaxFixes = 100_000

// queryAllNodes calls every storage node, and fails unless the responses cover all acknowledged frames.
func queryAllNodes[Request, Response any](ctx context.Context, s *Service, e endpoint[Request, Response], request Request) (map[mesh.NodeID]Response, error) {
	nodes := listNodeIDs(s.listStorageNodes())
	responses := e.callNodes(ctx, nodes, request)
	view := s.latest.Load()
	caughtUpCount := 0
	if view.isCaughtUp && view.status.UnavailableBytes == 0 {
		caughtUpCount = len(responses)
	}
	if !isAnswerComplete(countRequiredNodes(view, nodes, responses), len(responses), caughtUpCount) {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("search positions: %w: %d of %d nodes answered", ErrUnavailable, len(responses), len(nodes)))
	}
	return responses, nil
}

// ListFixes returns the recorded positions of camera within times, oldest first.
func (s *Service) ListFixes(ctx context.Context, camera media.CameraID, times media.TimeRange) ([]Fix, error) {
	if err := validateTimes(times); err != nil {
		return nil, err
	}
	responses, err := queryAllNodes(ctx, s, s.endpoints.fixes, fixesRequest{camera, times})
	if err != nil {
		return nil, err
	}
	var fixes []Fix
	isTruncated := false
	for _, response := range responses {
		fixes, isTruncated = append(fixes, response...), isTruncated || len(response) > MaxFixes
	}
	slices.SortFunc(fixes, func(a, b Fix) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Latitude, b.Latitude), cmp.Compare(a.Longitude, b.Longitude))
	})
	if fixes = slices.Compact(fixes); isTruncated || len(fixes) > MaxFixes {
		return nil, fmt.Errorf("%w: camera %d has more than %d positions from %v to %v; use a shorter range", ErrInvalidArgument, camera, MaxFixes, times.Start, times.End)
	}
	return fixes, nil
}

// FindCameras returns the cameras that recorded a position inside area within times, by camera ID.
func (s *Service) FindCameras(ctx context.Context, area Area, times media.TimeRange) ([]Sighting, error) {
	if err := validateTimes(times); err != nil {
		return nil, err
	}
	isWithin := func(value, limit float64) bool { return -limit <= value && value <= limit }
	if !isWithin(area.South, 90) || !isWithin(area.North, 90) || !isWithin(area.West, 180) || !isWithin(area.East, 180) || area.South > area.North {
		return nil, fmt.Errorf("%w: area %+v is not a latitude and longitude box", ErrInvalidArgument, area)
	}
	responses, err := queryAllNodes(ctx, s, s.endpoints.sightings, sightingsRequest{area, times})
	if err != nil {
		return nil, err
	}
	merged := store.Sightings{}
	for _, sightings := range responses {
		for _, sighting := range sightings {
			merged.Add(sighting.First)
			merged.Add(sighting.Last)
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b Sighting) int { return cmp.Compare(a.First.Camera, b.First.Camera) }), nil
}

package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// PositionQuery selects archived fixes.
type PositionQuery struct {
	Times media.TimeRange
	// Searched are frames whose fixes the caller already has. An object that adds nothing to them is not read.
	Searched store.Inventory
}

// Positions is the result of a PositionQuery.
type Positions struct {
	Fixes []store.Fix
	// Unreadable are the cameras of which an object that may have more could not be read.
	Unreadable []media.CameraID
}

// listCandidates returns the selected objects of camera that may add fixes to query.
func (a *Archive) listCandidates(camera media.CameraID, query PositionQuery, isSelected func(*Object) bool) (objects []*Object, err error) {
	isOutside := func(span store.Span) bool { return !span.Time.Overlaps(query.Times) }
	err = a.index.viewComplete(func(v *view) {
		for object := range v.scanByTime(prefixObject, camera, query.Times) {
			// The time of a position may be outside the bounds of a cut span, so spans are selected before they are cut.
			spans := slices.DeleteFunc(slices.Clone(object.Spans.Overlapping(media.SeriesMain.Sequences())), isOutside)
			if object.FixTimes.Overlaps(query.Times) && len(spans.Remove(query.Searched[camera]...)) > 0 && isSelected(object) {
				objects = append(objects, object)
			}
		}
	})
	return objects, err
}

func (a *Archive) readFixes(ctx context.Context, object *Object, times media.TimeRange, expiry store.Expiry) (fixes []store.Fix, err error) {
	if object.isExpired(expiry) || slices.Contains(a.getCachedHead().Value.PendingTombstones, object.ID) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	err = a.readObject(ctx, object, func(pack *store.Pack) error {
		fixes = pack.ListFixes(times, object.addEstimates(expiry))
		return nil
	})
	return fixes, err
}

// ListFixes returns distinct fixes of camera that expiry does not cover, in no particular order. It stops once it has limit.
func (a *Archive) ListFixes(ctx context.Context, camera media.CameraID, query PositionQuery, expiry store.Expiry, limit int) (result Positions, _ error) {
	objects, err := a.listCandidates(camera, query, func(*Object) bool { return true })
	distinct := map[store.Fix]bool{}
	for batch := range slices.Chunk(objects, maxConcurrentRequests) {
		if len(result.Unreadable) > 0 || len(distinct) >= limit {
			break
		}
		fixes := make([][]store.Fix, len(batch))
		if runConcurrently(ctx, len(batch), func(ctx context.Context, i int) (err error) {
			fixes[i], err = a.readFixes(ctx, batch[i], query.Times, expiry)
			return err
		}) != nil {
			result.Unreadable = []media.CameraID{camera}
		}
		for _, fix := range slices.Concat(fixes...) {
			distinct[fix] = true
		}
	}
	result.Fixes = slices.Collect(maps.Keys(distinct))
	return result, err
}

// FindCameras returns the fixes of each camera's store.Sighting, among those that policy does not cover.
func (a *Archive) FindCameras(ctx context.Context, area store.Area, query PositionQuery, policy store.Policy) (result Positions, _ error) {
	var cameras []media.CameraID
	if err := a.index.viewComplete(func(v *view) { cameras = slices.Collect(maps.Keys(v.listCameras())) }); err != nil {
		return result, err
	}
	found := make([]Positions, len(cameras))
	err := runConcurrently(ctx, len(cameras), func(ctx context.Context, i int) (err error) {
		found[i], err = a.findSighting(ctx, cameras[i], area, query, policy)
		return err
	})
	for _, positions := range found {
		result = Positions{append(result.Fixes, positions.Fixes...), append(result.Unreadable, positions.Unreadable...)}
	}
	return result, err
}

// findSighting reads only the objects that may have an earlier, a later or a closer fix than those already found.
func (a *Archive) findSighting(
	ctx context.Context, camera media.CameraID, area store.Area, query PositionQuery, policy store.Policy,
) (result Positions, _ error) {
	// Each of the three costs of an object is a lower bound of that of its fixes.
	costs, sightings := map[*Object][3]float64{}, store.Sightings{}
	objects, err := a.listCandidates(camera, query, func(object *Object) bool {
		distance, mayBeInside := object.BoundDistance(area)
		if mayBeInside {
			costs[object] = [3]float64{float64(object.FixTimes.Start), float64(1 - object.FixTimes.End), distance}
		}
		return mayBeInside
	})
	if err != nil || len(objects) == 0 {
		return result, err
	}
	expiry := policy(camera)
	for goal := range 3 {
		slices.SortFunc(objects, func(a, b *Object) int { return cmp.Compare(costs[a][goal], costs[b][goal]) })
		for ; len(objects) > 0; objects = objects[1:] {
			best, isFound := sightings[camera]
			bestCosts := [3]float64{float64(best.First.Time), float64(-best.Last.Time), area.MeasureDistance(best.Closest.Position)}
			if isFound && costs[objects[0]][goal] >= bestCosts[goal] {
				break
			}
			fixes, err := a.readFixes(ctx, objects[0], query.Times, expiry)
			if err != nil {
				result.Unreadable = []media.CameraID{camera}
			}
			for _, fix := range fixes {
				sightings.Add(area, fix)
			}
		}
	}
	if sighting, isFound := sightings[camera]; isFound {
		result.Fixes = []store.Fix{sighting.First, sighting.Last, sighting.Closest}
	}
	return result, nil
}

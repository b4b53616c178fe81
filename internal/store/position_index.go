package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// getMinute returns the index field for the minute of t. Times before 1970 share minute 0.
func getMinute(t media.Timestamp) uint64 {
	return uint64(max(t, 0)) / uint64(time.Minute.Microseconds())
}

// parseFixes yields the valid fixes in data.
func parseFixes(camera media.CameraID, data []byte) iter.Seq[Fix] {
	return func(yield func(Fix) bool) {
		for ; len(data) >= fixSize; data = data[fixSize:] {
			position, err := media.ParsePosition(data[8:fixSize])
			if err == nil && !yield(Fix{camera, media.Timestamp(getField(data, 0)), position}) {
				return
			}
		}
	}
}

func extendBox(southWest, northEast *media.Position, position media.Position) {
	southWest.Latitude, southWest.Longitude = min(southWest.Latitude, position.Latitude), min(southWest.Longitude, position.Longitude)
	northEast.Latitude, northEast.Longitude = max(northEast.Latitude, position.Latitude), max(northEast.Longitude, position.Longitude)
}

// addPositionEntries adds the fixes of t to entries, by camera and minute, with their bounding boxes.
func addPositionEntries(entries indexUpdate, t table) {
	type bucket struct{ camera, minute uint64 }
	buckets := map[bucket][]byte{}
	for i := range t.extents {
		for fix := range slices.Chunk(t.extents[i].fixes, fixSize) {
			key := bucket{uint64(t.extents[i].camera), getMinute(media.Timestamp(getField(fix, 0)))}
			buckets[key] = append(buckets[key], fix...)
		}
	}
	for key, fixes := range buckets {
		southWest, northEast := media.Position{Latitude: 90, Longitude: 180}, media.Position{Latitude: -90, Longitude: -180}
		for fix := range parseFixes(0, fixes) {
			extendBox(&southWest, &northEast, fix.Position)
		}
		entries[string(encodeKey(prefixFixes, key.camera, key.minute, uint64(t.segment)))] = fixes
		entries[string(encodeKey(prefixBounds, key.minute, key.camera, uint64(t.segment)))] = northEast.Append(southWest.Append(nil))
	}
}

// ListFixes returns up to limit of this node's fixes of camera within times, in no particular order.
func (s *Store) ListFixes(camera media.CameraID, times media.TimeRange, limit int) ([]Fix, error) {
	var fixes []Fix
	collect := func(fix Fix) {
		if times.Contains(fix.Time) && len(fixes) < limit {
			fixes = append(fixes, fix)
		}
	}
	for d := range s.listWorkingDisks() {
		d.visitUnindexedFixes(func(candidate media.CameraID) bool { return candidate == camera }, collect)
		if err := d.index.visitFixes(camera, getMinute(times.Start), getMinute(times.End), collect); err != nil {
			return nil, err
		}
	}
	return fixes, nil
}

// FindCameras returns the cameras of which this node has a fix inside area within times.
func (s *Store) FindCameras(ctx context.Context, area Area, times media.TimeRange) (Sightings, error) {
	search := areaSearch{area: area, times: times, isHidden: func(Fix) bool { return false }, sightings: Sightings{}}
	for d := range s.listWorkingDisks() {
		d.visitUnindexedFixes(func(media.CameraID) bool { return true }, search.addFix)
		if err := search.addIndex(ctx, d.index); err != nil {
			return nil, err
		}
	}
	return search.sightings, nil
}

// areaSearch collects the sightings inside area within times.
type areaSearch struct {
	area       Area
	times      media.TimeRange
	isHidden   func(Fix) bool
	sightings  Sightings
	matchCount int
}

func (s *areaSearch) addFix(fix Fix) {
	if s.times.Contains(fix.Time) && s.area.intersects(fix.Position, fix.Position) && !s.isHidden(fix) && s.sightings.Add(s.area, fix) {
		s.matchCount++
	}
}

func (s *areaSearch) addIndex(ctx context.Context, x *index) error {
	candidates, err := x.findMinutesInArea(ctx, s.area, s.times)
	collectMinute := func(camera media.CameraID, candidate candidateMinute) {
		err = errors.Join(x.visitFixes(camera, candidate.minute, candidate.minute, s.addFix), ctx.Err())
	}
	collectFirstMatch := func(camera media.CameraID, minutes iter.Seq2[int, candidateMinute]) {
		previousCount := s.matchCount
		for _, candidate := range minutes {
			if err != nil || s.matchCount > previousCount {
				return
			}
			collectMinute(camera, candidate)
		}
	}
	// A sighting depends only on the first and the last matching minute, and on those that may have a closer fix.
	for camera, minutes := range candidates {
		collectFirstMatch(camera, slices.All(minutes))
		if _, found := s.sightings[camera]; !found {
			continue
		}
		collectFirstMatch(camera, slices.Backward(minutes))
		slices.SortFunc(minutes, func(a, b candidateMinute) int { return cmp.Compare(a.minDistance, b.minDistance) })
		for _, candidate := range minutes {
			if err != nil || candidate.minDistance >= s.area.MeasureDistance(s.sightings[camera].Closest.Position) {
				break
			}
			collectMinute(camera, candidate)
		}
	}
	return err
}

func (d *disk) visitUnindexedFixes(isSelected func(media.CameraID) bool, visit func(Fix)) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, segment := range d.unindexed {
		for camera, extents := range segment.extents {
			if !isSelected(camera) {
				continue
			}
			for i := range extents {
				for fix := range parseFixes(camera, extents[i].fixes) {
					visit(fix)
				}
			}
		}
	}
}

func (x *index) visitFixes(camera media.CameraID, firstMinute, lastMinute uint64, visit func(Fix)) error {
	start, end := encodeKey(prefixFixes, uint64(camera), firstMinute), encodeKey(prefixFixes, uint64(camera), lastMinute+1)
	return x.view(start, end, func(_, value []byte) bool {
		for fix := range parseFixes(camera, value) {
			visit(fix)
		}
		return true
	})
}

// candidateMinute is a minute in which a camera may have been inside an area.
type candidateMinute struct {
	minute uint64
	// minDistance is Area.boundDistance of the minute's bounding box.
	minDistance float64
}

// findMinutesInArea returns, for each camera, the minutes whose bounding box intersects area, in order.
func (x *index) findMinutesInArea(ctx context.Context, area Area, times media.TimeRange) (map[media.CameraID][]candidateMinute, error) {
	minutes := map[media.CameraID][]candidateMinute{}
	start, end := encodeKey(prefixBounds, getMinute(times.Start)), encodeKey(prefixBounds, getMinute(times.End)+1)
	err := x.view(start, end, func(key, value []byte) bool {
		// The corners come from valid positions, so they parse.
		southWest, _ := media.ParsePosition(value[:positionSize])
		northEast, _ := media.ParsePosition(value[positionSize:])
		if area.intersects(southWest, northEast) {
			camera := media.CameraID(getField(key[1:], 1))
			candidate := candidateMinute{getField(key[1:], 0), area.boundDistance(southWest, northEast)}
			minutes[camera] = append(minutes[camera], candidate)
		}
		return ctx.Err() == nil
	})
	return minutes, errors.Join(err, ctx.Err())
}

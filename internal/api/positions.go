package api

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit/positionaudit"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/store"
)

const (
	maxRadiusMeters = 1_000_000
	// nearestIncompleteCount is the number of cameras that a search with incomplete=nearest names for each reason.
	nearestIncompleteCount = 10
)

func (s *Server) listPositions(c *call) (client.FeatureCollection, error) {
	features, now := []client.Feature{}, s.getClusterTime()
	s.Directory.ForEachSummary(c.principal.Groups, func(camera *fleet.Camera, summary *directory.Summary) {
		if summary.PositionTime == 0 {
			return
		}
		properties := client.FeatureProperties{Camera: camera.ID, Name: camera.Name, Group: camera.Group, State: summary.GetState(), Time: summary.PositionTime}
		if directory.IsLastKnown(summary.IsConnected, summary.PositionTime, now) {
			properties.LastKnown, properties.AgeSeconds = true, int64(now.Sub(summary.PositionTime)/time.Second)
		}
		features = append(features, newFeature(summary.Position, properties))
	})
	hasExpired := s.Recording.BuildExpiryCheck()
	features = slices.DeleteFunc(features, func(feature client.Feature) bool {
		return hasExpired(recording.Fix{Camera: feature.Properties.Camera, Time: feature.Properties.Time})
	})
	collection := newFeatureCollection(features, nil)
	collection.Partial = s.Directory.IsPartial()
	return collection, nil
}

func (s *Server) findPositionExtent(c *call) (client.PositionExtent, error) {
	return client.PositionExtent{Area: s.Directory.FindExtent(c.principal.Groups)}, nil
}

func (s *Server) listCameraPositions(c *call) (client.FeatureCollection, error) {
	period := c.query.readPeriod()
	camera, err := c.findPathCamera()
	if err != nil {
		return client.FeatureCollection{}, err
	}
	c.auditAccess("positions.search", camera, formatPeriod(period))
	fixes, incomplete, err := runPositionSearch(s, c, []*fleet.Camera{camera}, period, func() ([]recording.Fix, error) {
		return s.Recording.ListFixes(c.ctx, camera.ID, period)
	})
	return newFeatureCollection(convertSlice(fixes, func(fix recording.Fix) client.Feature { return describeFix(camera, fix) }), incomplete), err
}

// runPositionSearch calls search, and returns those of cameras of which its result may lack positions. It finds the gaps
// first, so that the search has every position that has left a backlog.
func runPositionSearch[T any](
	s *Server, c *call, cameras []*fleet.Camera, period media.TimeRange, search func() (T, error),
) (result T, incomplete []client.IncompleteCamera, err error) {
	var ids []media.CameraID
	for _, camera := range cameras {
		if c.principal.CoversGroup(camera.Group) {
			ids = append(ids, camera.ID)
		}
	}
	gaps := s.Recording.FindPositionGaps(c.ctx, ids, period)
	result, err = search()
	if unreadable, isPartial := errors.AsType[recording.UnreadablePositionsError](err); isPartial {
		for _, camera := range unreadable {
			gaps[camera] = recording.PositionsUnavailable
		}
		err = nil
	}
	for _, camera := range cameras {
		if gap := gaps[camera.ID]; gap != "" && c.principal.CoversGroup(camera.Group) {
			incomplete = append(incomplete, client.IncompleteCamera{Camera: camera.ID, Name: camera.Name, Reason: string(gap)})
		}
	}
	return result, incomplete, err
}

// listReportedFixes returns the fix in each camera's latest status, which does not wait behind its backlog.
func (s *Server) listReportedFixes() (fixes []recording.Fix) {
	s.Directory.ForEachPosition(func(camera media.CameraID, at media.Timestamp, position media.Position) {
		fixes = append(fixes, recording.Fix{Camera: camera, Time: at, Position: position})
	})
	return fixes
}

func (s *Server) searchPositions(c *call) (client.FeatureCollection, error) {
	area, period := readArea(&c.query), c.query.readPeriod()
	incompleteMode := readChoice(&c.query, "incomplete", []string{"all", "nearest", "none"})
	if c.query.err != nil {
		return client.FeatureCollection{}, c.query.err
	}
	search := c.newEvent("positions.search", nil, positionaudit.FormatSearch(period, area))
	s.Audit.Record(search)
	checked := slices.DeleteFunc(slices.Clone(s.Fleet.ListCameras()), func(camera *fleet.Camera) bool { return camera.IsCallOutside(period) })
	if incompleteMode == "none" {
		checked = nil
	}
	sightings, incomplete, err := runPositionSearch(s, c, checked, period, func() ([]recording.Sighting, error) {
		return s.Recording.FindCameras(c.ctx, area, period, s.listReportedFixes()...)
	})
	features := []client.Feature{}
	var cameras []*fleet.Camera
	for _, sighting := range sightings {
		if camera := s.Fleet.GetCamera(sighting.Last.Camera); camera != nil && c.principal.CoversGroup(camera.Group) {
			feature := describeFix(camera, sighting.Last)
			feature.Properties.FirstTime = sighting.First.Time
			if area.RadiusMeters != 0 {
				feature.Properties.ClosestDistanceMeters = new(math.Round(area.MeasureDistance(sighting.Closest.Position)))
				feature.Properties.ClosestTime = sighting.Closest.Time
			}
			features, cameras = append(features, feature), append(cameras, camera)
		}
	}
	s.searchSeries.RecordSearch(search, area, period, cameras, s.Audit.RecordStep)
	collection := newFeatureCollection(features, incomplete)
	if collection.Partial = s.Directory.IsPartial(); incompleteMode == "nearest" {
		collection.Incomplete, collection.IncompleteCounts = selectNearestIncomplete(incomplete, s.listReportedFixes(), area)
	}
	return collection, err
}

// selectNearestIncomplete counts the cameras of each reason, and keeps those whose latest positions are nearest to the center of area.
func selectNearestIncomplete(incomplete []client.IncompleteCamera, latest []recording.Fix, area recording.Area) (
	nearest []client.IncompleteCamera, counts map[string]int,
) {
	center := area.Center
	if area.RadiusMeters == 0 {
		center = media.Position{Latitude: (area.South + area.North) / 2, Longitude: area.West + math.Mod(area.East-area.West+360, 360)/2}
	}
	distances := make(map[media.CameraID]float64, len(latest))
	for _, fix := range latest {
		distances[fix.Camera] = center.DistanceTo(fix.Position)
	}
	type candidate struct {
		client.IncompleteCamera
		meters float64
	}
	byReason, counts := map[string][]candidate{}, map[string]int{}
	for _, camera := range incomplete {
		meters, hasPosition := distances[camera.Camera]
		if counts[camera.Reason]++; !hasPosition {
			meters = math.Inf(1)
		}
		kept := byReason[camera.Reason]
		index := sort.Search(len(kept), func(index int) bool { return kept[index].meters > meters })
		byReason[camera.Reason] = slices.Insert(kept, index, candidate{camera, meters})[:min(len(kept)+1, nearestIncompleteCount)]
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		nearest = append(nearest, convertSlice(byReason[reason], func(kept candidate) client.IncompleteCamera { return kept.IncompleteCamera })...)
	}
	return nearest, counts
}

// readArea reads a bounding box, or a center and radius.
func readArea(query *queryParser) recording.Area {
	hasCenter := query.values.Has("latitude") || query.values.Has("longitude") || query.values.Has("radius_m")
	if hasBox := query.readString("bbox") != ""; hasBox == hasCenter {
		query.reportProblem("give either the query parameter bbox, or latitude, longitude and radius_m")
	} else if hasBox {
		return readParameter(query, "bbox", "west,south,east,north in degrees", parseBoundingBox)
	}
	query.requireParameters("latitude", "longitude", "radius_m")
	center := media.Position{Latitude: query.readNumber("latitude", -90, 90), Longitude: query.readNumber("longitude", -180, 180)}
	return store.NewCircle(center, query.readNumber("radius_m", 1, maxRadiusMeters))
}

func parseBoundingBox(text string) (recording.Area, bool) {
	var area recording.Area
	bounds, limits := []*float64{&area.West, &area.South, &area.East, &area.North}, []float64{180, 90, 180, 90}
	fields := strings.Split(text, ",")
	if len(fields) != len(bounds) {
		return area, false
	}
	for index, field := range fields {
		value, err := strconv.ParseFloat(strings.TrimSpace(field), 64)
		if err != nil || math.IsNaN(value) || math.Abs(value) > limits[index] {
			return area, false
		}
		*bounds[index] = value
	}
	return area, area.South <= area.North
}

func describeFix(camera *fleet.Camera, fix recording.Fix) client.Feature {
	return newFeature(fix.Position, client.FeatureProperties{Camera: camera.ID, Name: camera.Name, Group: camera.Group, Time: fix.Time})
}

func newFeature(position media.Position, properties client.FeatureProperties) client.Feature {
	properties.Speed, properties.Heading = position.Speed, position.Heading
	return client.Feature{
		Type:       "Feature",
		Geometry:   client.Point{Type: "Point", Coordinates: [2]float64{position.Longitude, position.Latitude}},
		Properties: properties,
	}
}

func newFeatureCollection(features []client.Feature, incomplete []client.IncompleteCamera) client.FeatureCollection {
	return client.FeatureCollection{Type: "FeatureCollection", Features: features, Incomplete: incomplete}
}

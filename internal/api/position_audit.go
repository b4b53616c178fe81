package api

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

const (
	// maxIndividualEvents is the largest result whose cameras each get an audit event. Larger ones share events.
	maxIndividualEvents = 50
	// searchSeriesLifetime is how long a camera that a series of searches returns is not audited again.
	searchSeriesLifetime = 10 * time.Minute
	// maxSearchSeriesSize bounds searchSeriesSet.size, and so the memory of the set to a few megabytes.
	maxSearchSeriesSize = 500_000
	searchSeriesSize    = 50
)

// searchSeriesSet recognizes a search that only advances the caller's previous one, as the map does every 5 s
// of a replay. Each of those returns the whole fleet, and audit events are never deleted. The zero value is empty.
type searchSeriesSet struct {
	mutex  sync.Mutex
	series map[searchSeriesKey]*searchSeries
	// size counts one for each camera and searchSeriesSize for each series.
	size      int
	expiresAt time.Time
}

type searchSeriesKey struct {
	actor, source string
	area          recording.Area
	duration      time.Duration
}

type searchSeries struct {
	audit.Series
	// lastPeriod is that of the latest search, and union that of all.
	lastPeriod, union media.TimeRange
	// auditedGroups has the group under which each camera is recorded.
	auditedGroups map[media.CameraID]string
}

// recordStepFunc is audit.Log.RecordStep.
type recordStepFunc func(series *audit.Series, step audit.Event, events []audit.Event)

// recordSearch records search under each of cameras, except those that its series has recorded. Their events get the
// union of the series' periods.
func (s *searchSeriesSet) recordSearch(
	search audit.Event, area recording.Area, period media.TimeRange, cameras []*fleet.Camera, recordStep recordStepFunc,
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	series := s.extendSeries(searchSeriesKey{search.Actor, search.Source, area, period.End.Sub(period.Start)}, period)
	var added []*fleet.Camera
	for _, camera := range cameras {
		if series.auditedGroups[camera.ID] != camera.Group {
			series.auditedGroups[camera.ID] = camera.Group
			added = append(added, camera)
		}
	}
	s.size += len(added)
	search.Detail = formatSearch(series.union, area)
	recordStep(&series.Series, search, buildCameraEvents(search, added))
}

func formatSearch(period media.TimeRange, area recording.Area) string {
	return formatPeriod(period) + ", " + area.String()
}

func (s *searchSeriesSet) extendSeries(key searchSeriesKey, period media.TimeRange) *searchSeries {
	if now := time.Now(); now.After(s.expiresAt) || s.size > maxSearchSeriesSize {
		s.series, s.size, s.expiresAt = map[searchSeriesKey]*searchSeries{}, 0, now.Add(searchSeriesLifetime)
	}
	series := s.series[key]
	if series == nil || !series.lastPeriod.Overlaps(period) {
		series = &searchSeries{union: period, auditedGroups: map[media.CameraID]string{}}
		s.series[key] = series
		s.size += searchSeriesSize
	}
	series.lastPeriod = period
	series.union = media.TimeRange{Start: min(period.Start, series.union.Start), End: max(period.End, series.union.End)}
	return series
}

func buildCameraEvents(search audit.Event, cameras []*fleet.Camera) []audit.Event {
	if len(cameras) <= maxIndividualEvents {
		return convertSlice(cameras, func(camera *fleet.Camera) audit.Event {
			search.Camera, search.CameraName, search.Group = camera.ID, camera.Name, camera.Group
			return search
		})
	}
	idsByGroup := map[string][]media.CameraID{}
	for _, camera := range cameras {
		idsByGroup[camera.Group] = append(idsByGroup[camera.Group], camera.ID)
	}
	var events []audit.Event
	for _, search.Group = range slices.Sorted(maps.Keys(idsByGroup)) {
		for search.Cameras = range slices.Chunk(idsByGroup[search.Group], audit.MaxCamerasPerEvent) {
			events = append(events, search)
		}
	}
	return events
}

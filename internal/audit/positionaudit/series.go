// Package positionaudit records which cameras a position search has returned, without repeating them for each step of a replay.
//
// It imports audit, fleet, media and store. A SeriesSet is safe for concurrent use.
package positionaudit

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const (
	// maxIndividualEvents is the largest result whose cameras each get an audit event. Larger ones share events.
	maxIndividualEvents = 50
	// searchSeriesLifetime is how long a camera that a series of searches returns is not audited again.
	searchSeriesLifetime = 10 * time.Minute
	// maxSearchSeriesSize bounds SeriesSet.size, and so the memory of the set to a few megabytes.
	maxSearchSeriesSize = 500_000
	searchSeriesSize    = 50
)

// SeriesSet recognizes a search that only advances the caller's previous one, as the map does every 5 s
// of a replay. Each of those returns the whole fleet, and audit events are never deleted. The zero value is empty.
type SeriesSet struct {
	mutex  sync.Mutex
	series map[searchSeriesKey]*searchSeries
	// size counts one for each camera and searchSeriesSize for each series.
	size      int
	expiresAt time.Time
}

type searchSeriesKey struct {
	actor, source string
	area          store.Area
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

// RecordSearch records search under each of cameras, except those that its series has recorded. Their events get the
// union of the series' periods.
func (s *SeriesSet) RecordSearch(
	search audit.Event, area store.Area, period media.TimeRange, cameras []*fleet.Camera, recordStep recordStepFunc,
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
	search.Detail = FormatSearch(series.union, area)
	recordStep(&series.Series, search, buildCameraEvents(search, added))
}

// FormatSearch returns the detail of the event of a search.
func FormatSearch(period media.TimeRange, area store.Area) string {
	return audit.FormatPeriod(period) + ", " + area.String()
}

func (s *SeriesSet) extendSeries(key searchSeriesKey, period media.TimeRange) *searchSeries {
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
	var events []audit.Event
	if len(cameras) <= maxIndividualEvents {
		for _, camera := range cameras {
			search.Camera, search.CameraName, search.Group = camera.ID, camera.Name, camera.Group
			events = append(events, search)
		}
		return events
	}
	idsByGroup := map[string][]media.CameraID{}
	for _, camera := range cameras {
		idsByGroup[camera.Group] = append(idsByGroup[camera.Group], camera.ID)
	}
	for _, search.Group = range slices.Sorted(maps.Keys(idsByGroup)) {
		for search.Cameras = range slices.Chunk(idsByGroup[search.Group], audit.MaxCamerasPerEvent) {
			events = append(events, search)
		}
	}
	return events
}

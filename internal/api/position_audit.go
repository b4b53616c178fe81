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
	period  media.TimeRange
	audited map[media.CameraID]bool
}

// buildEvents returns the events that record search under each of cameras, except those that its series has recorded.
func (s *searchSeriesSet) buildEvents(search audit.Event, area recording.Area, period media.TimeRange, cameras []*fleet.Camera) []audit.Event {
	cameras = s.removeAudited(searchSeriesKey{search.Actor, search.Source, area, period.End.Sub(period.Start)}, period, cameras)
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

func (s *searchSeriesSet) removeAudited(key searchSeriesKey, period media.TimeRange, cameras []*fleet.Camera) (added []*fleet.Camera) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); now.After(s.expiresAt) || s.size > maxSearchSeriesSize {
		s.series, s.size, s.expiresAt = map[searchSeriesKey]*searchSeries{}, 0, now.Add(searchSeriesLifetime)
	}
	series := s.series[key]
	if series == nil || !series.period.Overlaps(period) {
		series = &searchSeries{audited: map[media.CameraID]bool{}}
		s.series[key] = series
		s.size += searchSeriesSize
	}
	series.period = period
	for _, camera := range cameras {
		if !series.audited[camera.ID] {
			series.audited[camera.ID] = true
			added = append(added, camera)
		}
	}
	s.size += len(added)
	return added
}

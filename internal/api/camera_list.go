package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/textmatch"
)

// cameraOrders give the key by which a list that is sorted by name is sorted again, stably.
var cameraOrders = map[string]func(*client.Camera) int64{
	"name":         nil,
	"id":           func(camera *client.Camera) int64 { return int64(camera.ID) },
	"last_contact": func(camera *client.Camera) int64 { return int64(camera.LastContact) },
	"backlog":      func(camera *client.Camera) int64 { return -camera.BacklogBytes },
}

// cameraMatch is a camera of a search, with its sort key and its index in the order of names.
type cameraMatch struct {
	camera   *fleet.Camera
	key      int64
	position int
}

func (s *Server) listCameras(c *call) (client.CameraList, error) {
	candidates := s.listCandidates(c.query.readString("name"))
	search, group := textmatch.Fold(c.query.readString("search")), strings.ToLower(c.query.readString("group"))
	filters := s.readStatusFilters(&c.query)
	getKey := cameraOrders[readChoice(&c.query, "sort", slices.Sorted(maps.Keys(cameraOrders)))]
	if origin := readParameter(&c.query, "near", "latitude,longitude in degrees", parsePoint); origin != nil {
		if c.query.values.Get("sort") != "" {
			c.query.reportProblem("give either the query parameter near or sort")
		}
		filters = append(filters, func(camera *client.Camera) bool { return camera.Position != nil })
		getKey = func(camera *client.Camera) int64 { return int64(1000 * origin.DistanceTo(*camera.Position)) }
	}
	offset, limit := c.query.readPage()
	if c.query.err != nil {
		return client.CameraList{}, c.query.err
	}

	var matches []cameraMatch
	var description client.Camera
	for position, camera := range candidates {
		if group != "" && camera.Group != group || !c.principal.CoversGroup(camera.Group) || !matchesSearch(search, camera.Name, camera.Group) {
			continue
		}
		if len(filters) > 0 || getKey != nil {
			if description = s.Directory.DescribeLocally(camera); !filters.accept(&description) {
				continue
			}
		}
		if matches = append(matches, cameraMatch{camera: camera, position: position}); getKey != nil {
			matches[len(matches)-1].key = getKey(&description)
		}
	}
	if getKey != nil {
		slices.SortFunc(matches, func(a, b cameraMatch) int {
			return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.position, b.position))
		})
	}
	return s.describePage(selectPage(matches, offset, limit), len(matches), filters), nil
}

// describePage leaves out a camera whose status has changed since the search, and no longer matches.
func (s *Server) describePage(page []cameraMatch, matchCount int, filters statusFilters) client.CameraList {
	list := client.CameraList{Cameras: make([]client.Camera, 0, len(page)), TotalCount: matchCount, Partial: s.Directory.IsPartial()}
	for _, match := range page {
		if list.Cameras = append(list.Cameras, s.Directory.DescribeLocally(match.camera)); !filters.accept(&list.Cameras[len(list.Cameras)-1]) {
			list.Cameras, list.TotalCount = list.Cameras[:len(list.Cameras)-1], list.TotalCount-1
		}
	}
	return list
}

func parsePoint(text string) (*media.Position, bool) {
	latitude, longitude, _ := strings.Cut(text, ",")
	area, isValid := parseBoundingBox(strings.Join([]string{longitude, latitude, longitude, latitude}, ","))
	return &media.Position{Latitude: area.South, Longitude: area.West}, isValid
}

// listCandidates returns the camera called name, or all cameras if name is empty.
func (s *Server) listCandidates(name string) []*fleet.Camera {
	if name == "" {
		return s.Fleet.ListCameras()
	}
	if camera := s.Fleet.FindCamera(name); camera != nil {
		return []*fleet.Camera{camera}
	}
	folded := textmatch.Fold(name)
	similar := slices.DeleteFunc(slices.Clone(s.Fleet.ListCameras()), func(camera *fleet.Camera) bool {
		return textmatch.Fold(camera.Name) != folded
	})
	if len(similar) > 1 {
		return nil // A guess could select the wrong camera for a revocation.
	}
	return similar
}

// statusFilters are the conditions of a search that need a camera's status.
type statusFilters []func(*client.Camera) bool

func (f statusFilters) accept(camera *client.Camera) bool {
	return !slices.ContainsFunc(f, func(accept func(*client.Camera) bool) bool { return !accept(camera) })
}

func (s *Server) readStatusFilters(query *queryParser) (filters statusFilters) {
	addFilter := func(isGiven bool, accept func(*client.Camera) bool) {
		if isGiven {
			filters = append(filters, accept)
		}
	}
	states := readParameter(query, "state", fmt.Sprintf("one of %q, or several with commas", directory.CameraStates), parseStates)
	addFilter(states != nil, func(camera *client.Camera) bool { return slices.Contains(states, camera.State) })
	silentFor := query.readDuration("silent_for")
	silentSince := s.getClusterTime().Add(-silentFor)
	addFilter(silentFor != 0, func(camera *client.Camera) bool { return camera.LastContact <= silentSince })
	minBacklogBytes := query.readInteger("min_backlog_bytes", math.MaxInt64)
	addFilter(minBacklogBytes != 0, func(camera *client.Camera) bool { return camera.BacklogBytes >= minBacklogBytes })
	addFilter(query.readBool("spool_full"), func(camera *client.Camera) bool { return camera.SpoolFull })
	addFilter(query.readBool("needs_approval"), func(camera *client.Camera) bool { return len(camera.ProvisionalDevices)+len(camera.Withheld) > 0 })
	positionSince, noPositionSince := query.readTime("position_since"), query.readTime("no_position_since")
	addFilter(positionSince != 0, func(camera *client.Camera) bool { return camera.PositionTime >= positionSince })
	addFilter(noPositionSince != 0, func(camera *client.Camera) bool { return camera.PositionTime < noPositionSince })
	return filters
}

func parseStates(text string) (states []client.CameraState, isValid bool) {
	for name := range strings.SplitSeq(text, ",") {
		if states = append(states, client.CameraState(name)); !slices.Contains(directory.CameraStates, client.CameraState(name)) {
			return nil, false
		}
	}
	return states, true
}

// matchesSearch takes a search text that is already folded.
func matchesSearch(search, name, group string) bool {
	return search == "" || strings.Contains(textmatch.Fold(name), search) || strings.Contains(textmatch.Fold(group), search)
}

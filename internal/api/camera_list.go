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
var cameraOrders = map[string]func(*fleet.Camera, *directory.Summary) int64{
	"name":         nil,
	"id":           func(camera *fleet.Camera, _ *directory.Summary) int64 { return int64(camera.ID) },
	"last_contact": func(_ *fleet.Camera, camera *directory.Summary) int64 { return int64(camera.LastContact) },
	"backlog":      func(_ *fleet.Camera, camera *directory.Summary) int64 { return -camera.BacklogBytes },
}

// cameraMatch is a camera of a search, with its sort key and its index in the order of names.
type cameraMatch struct {
	camera   *fleet.Camera
	key      int64
	position int
}

// serveFromStatuses is serveOnIndexNode for a handler that reads the node's own table of statuses.
func serveFromStatuses(e endpoint) endpoint {
	handle := e.handle
	e.handle = func(c *call) error {
		if err := c.server.Directory.WaitUntilMerged(c.ctx); err != nil {
			return err
		}
		return handle(c)
	}
	return serveOnIndexNode(e)
}

// serveCameraList is the endpoint of cameraListPath.
func (s *Server) serveCameraList() endpoint {
	return serveFromStatuses(serveJSON(s.listCameras, slices.Concat(listFilterParameters(), []string{"near", "sort", "offset", "limit"})...))
}

// listFilterParameters returns the query parameters that select cameras.
func listFilterParameters() []string {
	names := []string{
		"name", "external_id", "search", "group", "state", "silent_for", "min_backlog_bytes", "spool_full", "needs_approval", "position_since",
		"no_position_since",
	}
	return append(names, slices.Sorted(maps.Keys(agentFilters))...)
}

func (s *Server) listCameras(c *call) (client.CameraList, error) {
	name, externalID := c.query.readString("name"), c.query.readString("external_id")
	search, group := textmatch.Fold(c.query.readString("search")), strings.ToLower(c.query.readString("group"))
	states := readParameter(&c.query, "state", fmt.Sprintf("one of %q, or several with commas", directory.CameraStates), parseStates)
	filters := s.readStatusFilters(&c.query, states)
	if name == "" && externalID == "" && search == "" && states == nil {
		filters = append(filters, func(camera *directory.Summary) bool { return camera.GetState() != client.CameraEnded })
	}
	getKey := cameraOrders[readChoice(&c.query, "sort", slices.Sorted(maps.Keys(cameraOrders)))]
	if origin := readParameter(&c.query, "near", "latitude,longitude in degrees", parsePoint); origin != nil {
		if c.query.values.Get("sort") != "" {
			c.query.reportProblem("give either the query parameter near or sort")
		}
		filters = append(filters, func(camera *directory.Summary) bool { return camera.PositionTime != 0 })
		getKey = func(_ *fleet.Camera, camera *directory.Summary) int64 {
			return int64(1000 * origin.DistanceTo(camera.Position))
		}
	}
	agentConditions := readAgentConditions(c)
	offset, limit := c.query.readPage()
	if c.query.err != nil {
		return client.CameraList{}, c.query.err
	}

	var named *fleet.Camera
	if name != "" {
		named = s.findNamedCamera(name)
	}
	var matches []cameraMatch
	s.Directory.ForEachSummary(c.principal.Groups, func(camera *fleet.Camera, summary *directory.Summary) {
		if (name == "" || named != nil && camera.ID == named.ID) && (externalID == "" || camera.ExternalID == externalID) &&
			(group == "" || camera.Group == group) && filters.accept(summary) {
			if matches = append(matches, cameraMatch{camera: camera, position: len(matches)}); getKey != nil {
				matches[len(matches)-1].key = getKey(camera, summary)
			}
		}
	})
	matches = slices.DeleteFunc(matches, func(match cameraMatch) bool {
		return !matchesSearch(search, match.camera.Name, match.camera.Group, match.camera.ExternalID) || !s.meetsAgentConditions(match.camera, agentConditions)
	})
	if getKey != nil {
		slices.SortFunc(matches, func(a, b cameraMatch) int {
			return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.position, b.position))
		})
	}
	return s.describePage(selectPage(matches, offset, limit), len(matches), states), nil
}

// describePage leaves out a camera whose state has changed since the search, and is none of states.
func (s *Server) describePage(page []cameraMatch, matchCount int, states []client.CameraState) client.CameraList {
	list := client.CameraList{Cameras: make([]client.Camera, 0, len(page)), TotalCount: matchCount, Partial: s.Directory.IsPartial()}
	for _, match := range page {
		if camera := s.Directory.DescribeLocally(match.camera); states == nil || slices.Contains(states, camera.State) {
			camera.Settings = s.describeSettings(camera.ID, s.Directory.GetAgentDetails(camera.ID))
			list.Cameras = append(list.Cameras, camera)
		} else {
			list.TotalCount--
		}
	}
	return list
}

func parsePoint(text string) (*media.Position, bool) {
	latitude, longitude, _ := strings.Cut(text, ",")
	area, isValid := parseBoundingBox(strings.Join([]string{longitude, latitude, longitude, latitude}, ","))
	return &media.Position{Latitude: area.South, Longitude: area.West}, isValid
}

// findNamedCamera returns the camera called name, or else the only one whose name differs from it in accents or typography, or nil.
func (s *Server) findNamedCamera(name string) *fleet.Camera {
	if camera := s.Fleet.FindCamera(name); camera != nil {
		return camera
	}
	folded := textmatch.Fold(name)
	similar := slices.DeleteFunc(slices.Clone(s.Fleet.ListCameras()), func(camera *fleet.Camera) bool {
		return textmatch.Fold(camera.Name) != folded
	})
	if len(similar) != 1 {
		return nil // A guess could select the wrong camera for a revocation.
	}
	return similar[0]
}

// statusFilters are the conditions of a search that need a camera's status.
type statusFilters []func(*directory.Summary) bool

func (f statusFilters) accept(camera *directory.Summary) bool {
	return !slices.ContainsFunc(f, func(accept func(*directory.Summary) bool) bool { return !accept(camera) })
}

func (s *Server) readStatusFilters(query *queryParser, states []client.CameraState) (filters statusFilters) {
	addFilter := func(isGiven bool, accept func(*directory.Summary) bool) {
		if isGiven {
			filters = append(filters, accept)
		}
	}
	addFilter(states != nil, func(camera *directory.Summary) bool { return slices.Contains(states, camera.GetState()) })
	silentFor := query.readDuration("silent_for")
	silentSince := s.getClusterTime().Add(-silentFor)
	addFilter(silentFor != 0, func(camera *directory.Summary) bool { return camera.LastContact <= silentSince })
	minBacklogBytes := query.readInteger("min_backlog_bytes", math.MaxInt64)
	addFilter(minBacklogBytes != 0, func(camera *directory.Summary) bool { return camera.BacklogBytes >= minBacklogBytes })
	addFilter(query.readBool("spool_full"), func(camera *directory.Summary) bool { return camera.IsSpoolFull })
	addFilter(query.readBool("needs_approval"), func(camera *directory.Summary) bool { return camera.NeedsApproval })
	positionSince, noPositionSince := query.readTime("position_since"), query.readTime("no_position_since")
	addFilter(positionSince != 0, func(camera *directory.Summary) bool { return camera.PositionTime >= positionSince })
	addFilter(noPositionSince != 0, func(camera *directory.Summary) bool { return camera.PositionTime < noPositionSince })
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
func matchesSearch(search string, texts ...string) bool {
	return search == "" || slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(textmatch.Fold(text), search) })
}

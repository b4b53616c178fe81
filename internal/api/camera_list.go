package api

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
)

// cameraOrders are applied, stably, to a list that is sorted by name.
var cameraOrders = map[string]func(a, b *client.Camera) int{
	"name":         nil,
	"id":           func(a, b *client.Camera) int { return cmp.Compare(a.ID, b.ID) },
	"last_contact": func(a, b *client.Camera) int { return cmp.Compare(a.LastContact, b.LastContact) },
	"backlog":      func(a, b *client.Camera) int { return cmp.Compare(b.BacklogBytes, a.BacklogBytes) },
}

func (s *Server) listCameras(c *call) (client.CameraList, error) {
	candidates := s.listCandidates(c.query.readString("name"))
	matchesFilter := s.readCameraFilter(&c.query)
	compare := cameraOrders[readChoice(&c.query, "sort", slices.Sorted(maps.Keys(cameraOrders)))]
	offset := int(c.query.readInteger("offset", fleet.MaxCameraCount))
	limit := cmp.Or(int(c.query.readInteger("limit", fleet.MaxCameraCount)), fleet.MaxCameraCount)
	if c.query.err != nil {
		return client.CameraList{}, c.query.err
	}

	var matches []*client.Camera
	totalCount := 0
	for camera := range s.describeCameras(c.ctx, candidates, c.principal.CoversGroup) {
		if !matchesFilter(camera) {
			continue
		}
		if totalCount++; compare != nil || totalCount <= offset+limit {
			matches = append(matches, new(camera))
		}
	}
	if compare != nil {
		slices.SortStableFunc(matches, compare)
	}
	page := matches[min(offset, len(matches)):min(offset+limit, len(matches))]
	return client.CameraList{Cameras: convertSlice(page, func(camera *client.Camera) client.Camera { return *camera }), TotalCount: totalCount}, nil
}

// listCandidates returns the camera called name, or all cameras if name is empty.
func (s *Server) listCandidates(name string) []*fleet.Camera {
	if name == "" {
		return s.Fleet.ListCameras()
	}
	if camera := s.Fleet.FindCamera(name); camera != nil {
		return []*fleet.Camera{camera}
	}
	return nil
}

func (s *Server) readCameraFilter(query *queryParser) func(client.Camera) bool {
	search := strings.ToLower(query.readString("search"))
	group := strings.ToLower(query.readString("group"))
	state := readChoice(query, "state", cameraStates)
	silentFor := query.readDuration("silent_for")
	silentSince := s.getClusterTime().Add(-silentFor)
	minBacklogBytes := query.readInteger("min_backlog_bytes", math.MaxInt64)
	spoolFull := query.readBool("spool_full")
	needsApproval := query.readBool("needs_approval")

	return func(camera client.Camera) bool {
		return (group == "" || camera.Group == group) &&
			(state == "" || camera.State == state) &&
			(silentFor == 0 || camera.LastContact <= silentSince) &&
			camera.BacklogBytes >= minBacklogBytes &&
			(!spoolFull || camera.SpoolFull) &&
			(!needsApproval || len(camera.ProvisionalDevices)+len(camera.Withheld) > 0) &&
			(strings.Contains(camera.Group, search) || strings.Contains(strings.ToLower(camera.Name), search))
	}
}

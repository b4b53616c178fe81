package api

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/textmatch"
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
	offset, limit := c.query.readPage()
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
	page := convertSlice(selectPage(matches, offset, limit), func(camera *client.Camera) client.Camera { return *camera })
	return client.CameraList{Cameras: page, TotalCount: totalCount}, nil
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

func (s *Server) readCameraFilter(query *queryParser) func(client.Camera) bool {
	search := textmatch.Fold(query.readString("search"))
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
			matchesSearch(search, camera.Name, camera.Group)
	}
}

// matchesSearch takes a search text that is already folded.
func matchesSearch(search, name, group string) bool {
	return search == "" || strings.Contains(textmatch.Fold(name), search) || strings.Contains(textmatch.Fold(group), search)
}

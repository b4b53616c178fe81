package api

import (
	"cmp"
	"encoding/hex"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
)

const (
	defaultIncidentPageSize = 100
	maxIncidentPageSize     = 1000
	maxIncidentTextSize     = 1024
)

func (s *Server) readIncidentQuery(c *call) (audit.IncidentQuery, error) {
	query := audit.IncidentQuery{
		GetVisibleName: c.getVisibleName,
		Period:         c.query.readOpenPeriod(),
		Action:         audit.ActionByMarkerKind[readChoice(&c.query, "kind", []media.MarkerKind{media.MarkerAlert, media.MarkerBookmark})],
		Text:           c.query.readString("text"),
		Before:         c.query.readCursor(),
	}
	if len(query.Text) > maxIncidentTextSize {
		c.query.reportProblem("query parameter text has %d bytes, and the limit is %d", len(query.Text), maxIncidentTextSize)
	}
	if !c.query.values.Has("camera") && !c.query.values.Has("camera_name") {
		return query, c.query.err
	}
	var cameras []*fleet.Camera
	err := c.query.err
	if c.query.values.Has("camera") {
		cameras, err = c.findQueryCameras()
	}
	query.Cameras = []media.CameraID{}
	if name := c.query.readString("camera_name"); name != "" && err == nil {
		var named []*fleet.Camera
		named, err = s.findCamerasEverNamed(name)
		cameras = append(cameras, named...)
	}
	for _, camera := range cameras {
		if c.principal.CoversGroup(camera.Group) {
			query.Cameras = append(query.Cameras, camera.ID)
		}
	}
	if err == nil && len(query.Cameras) == 0 && c.query.values.Has("camera_name") {
		err = newUnknownNameError(c.query.readString("camera_name"))
	}
	return query, err
}

// getVisibleName returns the name of a camera in the caller's groups, or "".
func (c *call) getVisibleName(id media.CameraID) string {
	if camera := c.server.Fleet.GetCamera(id); camera != nil && c.principal.CoversGroup(camera.Group) {
		return camera.Name
	}
	return ""
}

// findCamerasEverNamed returns the registered cameras that have or had name.
func (s *Server) findCamerasEverNamed(name string) ([]*fleet.Camera, error) {
	ids, err := s.Audit.FindCameras(name)
	cameras := append(convertSlice(ids, s.Fleet.GetCamera), s.Fleet.FindCamera(name))
	return slices.DeleteFunc(cameras, func(camera *fleet.Camera) bool { return camera == nil }), err
}

func (s *Server) searchIncidentLog(c *call) (client.IncidentPage, error) {
	pageSize := cmp.Or(int(c.query.readInteger("limit", maxIncidentPageSize)), defaultIncidentPageSize)
	// The former names of cameras come from the log too.
	unreachableNodes, err := s.catchUpAudit(c.ctx, audit.Confirmed)
	if err != nil {
		return client.IncidentPage{}, err
	}
	query, err := s.readIncidentQuery(c)
	if err != nil {
		return client.IncidentPage{}, err
	}
	page, err := s.Audit.SearchIncidents(c.ctx, query, pageSize)
	lookUpRetention := s.Recording.NewRetentionLookup()
	describeIncident := func(marker audit.Marker) client.IncidentEvent {
		retention := lookUpRetention(marker.Added.Camera, marker.Added.Marker.Time)
		if !c.principal.Role.Includes(supervisor) {
			retention.CaseNumbers = nil
		}
		event := client.IncidentEvent{Event: incident.DescribeMarker(marker), FootageExpired: retention.IsExpired, HoldCases: retention.CaseNumbers}
		if name := c.getVisibleName(event.Camera); name != event.CameraName {
			event.CurrentCameraName = name
		}
		return event
	}
	related := slices.DeleteFunc(page.Related, func(marker audit.Marker) bool { return c.getVisibleName(marker.Added.Camera) == "" })
	return client.IncidentPage{
		Events: convertSlice(page.Markers, describeIncident), RelatedEvents: convertSlice(related, describeIncident),
		Next: hex.EncodeToString(page.Next), UnreachableNodes: unreachableNodes, Indexing: page.IsIndexing,
	}, err
}

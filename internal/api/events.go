package api

import (
	"context"
	"strconv"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const maxListedEvents = 10_000

// commitEvents fails unless events, and all that this node recorded before them, reach a disk. It marks the
// response unless they also reach a second one.
func (c *call) commitEvents(events ...audit.Event) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), durabilityTimeout)
	defer cancel()
	if err := c.server.Audit.CommitEvents(ctx, events...); err != nil {
		return apierror.Errorf(apierror.Unavailable, "store the event: %v", err)
	}
	if !c.server.Audit.WaitForSecondCopy(ctx) {
		c.response.Header().Set(client.SingleCopyHeader, "true")
	}
	return nil
}

func (s *Server) listEvents(c *call) (client.EventList, error) {
	period := c.query.readPeriod()
	camera, err := c.findPathCamera()
	if err != nil {
		return client.EventList{}, err
	}
	unreachableNodes, err := s.catchUpAudit(c.ctx)
	if err != nil {
		return client.EventList{}, err
	}
	markers, err := s.Audit.ListMarkers(camera.ID, period, maxListedEvents+1)
	events := convertSlice(selectPage(markers, 0, maxListedEvents), describeMarker)
	return client.EventList{Events: events, Truncated: len(markers) > maxListedEvents, UnreachableNodes: unreachableNodes}, err
}

// catchUpMarkers fails on a node whose copy of the log is being refilled. Concurrent callers share one check.
func (s *Server) catchUpMarkers(ctx context.Context) error {
	return runSharedCheck(&s.catchUpGroup, func() error {
		_, err := s.Audit.WaitUntilCaughtUp(context.WithoutCancel(ctx))
		return err
	})
}

func (s *Server) acknowledgeAlert(c *call) (noContent, error) {
	if strings.HasPrefix(c.principal.Name, "token:") && c.principal.Role == viewer {
		return noContent{}, apierror.Errorf(apierror.Forbidden,
			"%s is an API token with the viewer role; acknowledging an alert needs a user or a supervisor token", c.principal.Name)
	}
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	alert, err := s.findAlert(c.ctx, camera, c.request.PathValue("event"))
	if err != nil {
		return noContent{}, err
	}
	if alert.Acknowledged != nil {
		return noContent{}, c.commitEvents()
	}
	event := c.newEvent(audit.ActionAcknowledge, camera, alert.Added.Detail)
	event.Marker = alert.Added.Marker
	return noContent{}, c.commitEvents(event)
}

// findAlert waits for the peers only if this node lacks the alert, so that a hung peer delays no acknowledgement.
func (s *Server) findAlert(ctx context.Context, camera *fleet.Camera, id string) (audit.Marker, error) {
	number, _ := strconv.ParseUint(id, 16, 64) // An invalid ID is not found.
	markers, err := s.Audit.FindMarkers(camera.ID, number, number)
	if err == nil && len(markers) == 0 {
		if _, err = s.Audit.WaitUntilCaughtUp(ctx); err == nil {
			markers, err = s.Audit.FindMarkers(camera.ID, number, number)
		}
	}
	if err != nil {
		return audit.Marker{}, err
	}
	if len(markers) == 0 || markers[0].Added.Action != audit.ActionAlert {
		return audit.Marker{}, apierror.Errorf(apierror.NotFound, "camera %q has no alert %q", camera.Name, id)
	}
	return markers[0], nil
}

func describeMarker(marker audit.Marker) client.Event {
	added := marker.Added
	event := client.Event{
		ID:         strconv.FormatUint(added.Marker.Number, 16),
		Camera:     added.Camera,
		CameraName: added.CameraName,
		Kind:       media.MarkerBookmark,
		Text:       added.Detail,
		Time:       added.Marker.Time,
		CreatedAt:  added.Time,
		CreatedBy:  added.Actor,
	}
	if added.Action == audit.ActionAlert {
		event.Kind = media.MarkerAlert
	}
	if added.Marker.Press != 0 {
		event.PressID = added.Marker.Press.String()
	}
	if marker.Acknowledged != nil {
		event.AcknowledgedBy, event.AcknowledgedAt = marker.Acknowledged.Actor, marker.Acknowledged.Time
	}
	return event
}

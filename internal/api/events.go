package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const maxListedEvents = 10_000

var actionByKind = map[media.MarkerKind]string{media.MarkerAlert: audit.ActionAlert, media.MarkerBookmark: audit.ActionBookmark}

// RecordEventFrame records the alert or bookmark in a frame of media.TrackEvent that this node has
// accepted as the camera's owner or replica. It does not block.
func (s *Server) RecordEventFrame(frame *media.Frame) {
	marker, err := media.ParseMarker(frame.Payload)
	if err != nil {
		return // The track also carries other records.
	}
	camera := cmp.Or(s.Fleet.GetCamera(frame.Camera), &fleet.Camera{ID: frame.Camera})
	event := s.newEvent(actionByKind[marker.Kind], camera, marker.Text)
	event.Marker = audit.MarkerReference{Number: uint64(frame.Sequence), Time: frame.CaptureTime}
	s.Audit.Record(event)
}

func (s *Server) addEvent(c *call, request client.NewEvent) (client.Event, error) {
	if err := (media.Marker{Kind: request.Kind, Text: request.Text}).Validate(); err != nil {
		return client.Event{}, apierror.Errorf(apierror.Invalid, "%v", err)
	}
	if request.Time < 0 || request.Time.Sub(s.getClusterTime()) > time.Minute {
		return client.Event{}, apierror.Errorf(apierror.Invalid, "time %s is in the future or before 1970", request.Time)
	}
	if err := c.requireRole(supervisor); err != nil && request.Kind == media.MarkerAlert {
		return client.Event{}, err
	}
	camera, err := c.findPathCamera()
	if err != nil {
		return client.Event{}, err
	}
	event := c.newEvent(actionByKind[request.Kind], camera, request.Text)
	digest := sha256.Sum256([]byte(event.Actor + " " + event.Action + " " + cmp.Or(request.IdempotencyKey, rand.Text())))
	event.Marker = audit.MarkerReference{Number: binary.BigEndian.Uint64(digest[:]), Time: cmp.Or(request.Time, event.Time)}
	c.recordChange(event)
	return describeMarker(audit.Marker{Added: event}), nil
}

func (s *Server) listEvents(c *call) (client.EventList, error) {
	period := c.query.readPeriod()
	camera, err := c.findPathCamera()
	if err == nil {
		err = s.catchUpMarkers(c.ctx)
	}
	if err != nil {
		return client.EventList{}, err
	}
	markers, err := s.Audit.ListMarkers(camera.ID, period, maxListedEvents+1)
	events := convertSlice(selectPage(markers, 0, maxListedEvents), describeMarker)
	return client.EventList{Events: events, Truncated: len(markers) > maxListedEvents}, err
}

// catchUpMarkers fails on a node whose copy of the log is being refilled. Concurrent callers share one check.
func (s *Server) catchUpMarkers(ctx context.Context) error {
	_, err, _ := s.catchUpGroup.Do("", func() (any, error) { return s.Audit.WaitUntilCaughtUp(context.WithoutCancel(ctx)) })
	return err
}

func (s *Server) acknowledgeAlert(c *call) (noContent, error) {
	camera, err := c.findPathCamera()
	if err == nil {
		_, err = s.Audit.WaitUntilCaughtUp(c.ctx)
	}
	if err != nil {
		return noContent{}, err
	}
	id := c.request.PathValue("event")
	number, _ := strconv.ParseUint(id, 16, 64) // An invalid ID is not found.
	marker, err := s.Audit.FindMarker(camera.ID, number)
	switch {
	case err != nil:
		return noContent{}, err
	case marker == nil || marker.Added.Action != audit.ActionAlert:
		return noContent{}, apierror.Errorf(apierror.NotFound, "camera %q has no alert %q", camera.Name, id)
	case marker.Acknowledged == nil:
		event := c.newEvent(audit.ActionAcknowledge, camera, marker.Added.Detail)
		event.Marker = marker.Added.Marker
		c.recordChange(event)
	}
	return noContent{}, nil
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
	if marker.Acknowledged != nil {
		event.AcknowledgedBy, event.AcknowledgedAt = marker.Acknowledged.Actor, marker.Acknowledged.Time
	}
	return event
}

package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

const (
	// contentMask selects the bits of a marker's number that depend on the request's text and time. The others
	// depend on its idempotency key. Conflicting requests that do not see each other, as in a partition,
	// therefore add one marker each, and no confirmed text is discarded.
	contentMask = 1<<16 - 1
	// keyLookupTimeout bounds how long a hung peer delays an alert.
	keyLookupTimeout = 250 * time.Millisecond
)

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
	keyBits := hashText(event.Actor+" "+event.Action+" "+cmp.Or(request.IdempotencyKey, rand.Text())) &^ contentMask
	contentBits := hashText(request.Time.String()+" "+request.Text) & contentMask
	event.Marker = audit.MarkerReference{Number: keyBits | contentBits, Time: cmp.Or(request.Time, event.Time)}

	if request.IdempotencyKey != "" {
		ctx, cancel := context.WithTimeout(c.ctx, keyLookupTimeout)
		defer cancel()
		_, _ = s.Audit.WaitUntilCaughtUp(ctx) // An incomplete copy can only miss a conflict.
	}
	stored, err := s.Audit.FindMarkers(camera.ID, keyBits, keyBits|contentMask)
	if err != nil {
		return client.Event{}, err
	}
	if len(stored) == 0 {
		return describeMarker(audit.Marker{Added: event}), c.commitEvents(event)
	}
	for _, marker := range stored {
		if marker.Added.Detail == request.Text && (request.Time == 0 || request.Time == marker.Added.Marker.Time) {
			return describeMarker(marker), c.commitEvents()
		}
	}
	return client.Event{}, apierror.Errorf(apierror.Conflict, "idempotency_key %.80q was used for the %s with text %q and time %s",
		request.IdempotencyKey, request.Kind, stored[0].Added.Detail, stored[0].Added.Marker.Time)
}

func hashText(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(digest[:])
}

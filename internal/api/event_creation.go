package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
)

const (
	// contentMask selects the bits of a marker's number that depend on the request's text and time. The others
	// depend on its idempotency key. Conflicting requests that do not see each other, as in a partition,
	// therefore add one marker each, and no confirmed text is discarded.
	contentMask = 1<<16 - 1
	// keyLookupTimeout bounds how long a hung peer delays each step of an alert.
	keyLookupTimeout = 250 * time.Millisecond
)

var (
	keyClaimSchema = control.Schema[audit.MarkerReference]{Prefix: "api/key-claims/", Version: 1}
	errKeyClaimed  = errors.New("another request has claimed the idempotency key")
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
	event := c.newEvent(audit.ActionByMarkerKind[request.Kind], camera, request.Text)
	event.ExternalID = camera.ExternalID
	keyBits := hashText(event.Actor+" "+event.Action+" "+cmp.Or(request.IdempotencyKey, rand.Text())) &^ contentMask
	contentBits := hashText(request.Time.String()+" "+request.Text) & contentMask
	event.Marker = audit.MarkerReference{Number: keyBits | contentBits, Time: cmp.Or(request.Time, event.Time)}
	if request.Kind == media.MarkerAlert {
		c.fetchAlertFootage(camera.ID, event.Marker.Time)
	}

	if request.IdempotencyKey == "" {
		return incident.DescribeMarker(audit.Marker{Added: event}), c.commitEvents(event)
	}
	return s.addEventOnce(c, request, event)
}

// claimKey returns the marker of the first among the running requests with event's idempotency key. The nodes that
// this one reaches decide first, so that an alert need not wait for a quorum that is absent or slow.
func (s *Server) claimKey(ctx context.Context, event audit.Event) (first audit.MarkerReference, release func()) {
	name := fmt.Sprintf("%d-%x", event.Camera, event.Marker.Number&^contentMask)
	timeout := durabilityTimeout
	if event.Action == audit.ActionAlert {
		timeout = keyLookupTimeout
	}
	if !s.HasQuorum() {
		return s.Audit.ClaimMarker(ctx, name, event.Marker, timeout), func() {}
	}
	first = s.Audit.ClaimMarker(ctx, name, event.Marker, keyLookupTimeout)
	claiming, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := keyClaimSchema.Modify(claiming, s.Store, name, func(claim *audit.MarkerReference, exists bool) error {
		if exists {
			first = *claim
			return errKeyClaimed
		}
		*claim = first
		return nil
	})
	if errors.Is(err, errKeyClaimed) {
		return first, func() {}
	}
	return first, func() {
		releasing, cancel := context.WithTimeout(context.WithoutCancel(ctx), keyLookupTimeout)
		defer cancel()
		_, _ = s.Store.Commit(releasing, keyClaimSchema.DeleteOp(name)) // A claim that remains refuses only other content.
	}
}

func (s *Server) addEventOnce(c *call, request client.NewEvent, event audit.Event) (client.Event, error) {
	first, release := s.claimKey(c.ctx, event)
	defer release()
	ctx, cancel := context.WithTimeout(c.ctx, keyLookupTimeout)
	defer cancel()
	// An incomplete or missing answer can only miss a conflict, and a repeated event adds no further marker.
	stored, _, _ := s.findMarkers(ctx, audit.BestEffort, event.Camera, event.Marker.Number&^contentMask, event.Marker.Number|contentMask)
	switch {
	case len(stored) == 0 && first.Number != event.Marker.Number:
		return client.Event{}, apierror.Errorf(apierror.Conflict, "idempotency_key %.80q is in use by a request with another text or time",
			request.IdempotencyKey)
	case len(stored) == 0:
		event.Marker = first
		return incident.DescribeMarker(audit.Marker{Added: event}), c.commitEvents(event)
	}
	for _, marker := range stored {
		if marker.Added.Detail == request.Text && (request.Time == 0 || request.Time == marker.Added.Marker.Time) {
			return incident.DescribeMarker(marker), c.commitEvents()
		}
	}
	return client.Event{}, apierror.Errorf(apierror.Conflict, "idempotency_key %.80q was used for the %s with text %q and time %s",
		request.IdempotencyKey, request.Kind, stored[0].Added.Detail, stored[0].Added.Marker.Time)
}

func hashText(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(digest[:])
}

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"

	"example.com/fieldcam/internal/media"
)

// EventKind tells an alert from a bookmark.
type EventKind = media.MarkerKind

// The kinds of event. An alert shows on every console until someone acknowledges it.
const (
	EventAlert    = media.MarkerAlert
	EventBookmark = media.MarkerBookmark
)

// NewEvent describes an alert or a bookmark to add. A zero Time means now.
type NewEvent struct {
	Kind EventKind `json:"kind"`
	Text string    `json:"text,omitempty"`
	Time Timestamp `json:"time,omitzero"`
	// IdempotencyKey is any text. Requests with the same key, kind, caller and camera add one event. One with
	// another Text or Time fails with apierror.Conflict.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
}

// Event marks a moment of a camera.
type Event struct {
	// ID is unique for the camera.
	ID         string   `json:"id"`
	Camera     CameraID `json:"camera"`
	CameraName string   `json:"camera_name"`
	// CameraExternalID is the external ID that the camera had at CreatedAt.
	CameraExternalID string    `json:"camera_external_id,omitempty"`
	Kind             EventKind `json:"kind"`
	Text             string    `json:"text,omitempty"`
	// Time is the marked moment, and CreatedAt the time at which the cluster learned of it.
	Time      Timestamp `json:"time"`
	CreatedAt Timestamp `json:"created_at"`
	// CreatedBy is empty for an event of the camera itself.
	CreatedBy      string    `json:"created_by,omitempty"`
	AcknowledgedBy string    `json:"acknowledged_by,omitempty"`
	AcknowledgedAt Timestamp `json:"acknowledged_at,omitzero"`
	// PressID is shared by the events that one press of a vehicle's button added to its cameras.
	PressID string `json:"press_id,omitempty"`
	// OtherCameras is set in an alert stream, which has one event for each press: the caller's other cameras with that press.
	OtherCameras []CameraID `json:"other_cameras,omitempty"`
}

// EventList holds events, oldest first.
type EventList struct {
	Events []Event `json:"events"`
	// Truncated means that the period has later events than the 10,000 listed.
	Truncated bool `json:"truncated,omitempty"`
	// UnreachableNodes did not answer, so the list may lack events and acknowledgements that only they have.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// AlertUpdate is one line of an alert stream. The first has all unacknowledged alerts in Opened. One
// without changes is a heartbeat.
type AlertUpdate struct {
	Opened []Event `json:"opened,omitempty"`
	// Updated alerts are still open, and their OtherCameras have changed.
	Updated []Event `json:"updated,omitempty"`
	// Closed alerts were acknowledged, or their camera has left the caller's groups.
	Closed []Event `json:"closed,omitempty"`
	// NoQuorum means that the node has no quorum now, so it may not learn of the other nodes' alerts.
	NoQuorum bool `json:"no_quorum,omitempty"`
}

// AddEvent raises an alert or adds a bookmark. It tries other nodes if one fails.
func (c *Client) AddEvent(ctx context.Context, camera CameraID, event NewEvent) (Event, error) {
	event.IdempotencyKey = cmp.Or(event.IdempotencyKey, rand.Text())
	r := newRequest(http.MethodPost, formatCameraPath(camera, "/events"), event)
	r.idempotent = true
	return fetchJSON[Event](ctx, c, r)
}

// ListEvents returns a camera's alerts and bookmarks in period.
func (c *Client) ListEvents(ctx context.Context, camera CameraID, period TimeRange) (EventList, error) {
	return fetchJSON[EventList](ctx, c, newQuery(formatCameraPath(camera, "/events"), encodePeriod(period)))
}

// AcknowledgeAlert removes an alert from every console, with the other alerts of its press.
func (c *Client) AcknowledgeAlert(ctx context.Context, camera CameraID, eventID string) error {
	r := newRequest(http.MethodPost, formatCameraPath(camera, "/events/"+url.PathEscape(eventID)+"/acknowledge"), nil)
	r.idempotent = true
	return c.sendCommand(ctx, r)
}

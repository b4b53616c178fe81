package client

import (
	"context"
	"net/http"
	"net/url"
)

// WebhookEventType says what a WebhookMessage reports.
type WebhookEventType string

// The types of a WebhookMessage. Every webhook gets WebhookTest on request.
const (
	WebhookAlertRaised       WebhookEventType = "alert.raised"
	WebhookAlertAcknowledged WebhookEventType = "alert.acknowledged"
	WebhookAlarmRaised       WebhookEventType = "alarm.raised"
	WebhookAlarmUpdated      WebhookEventType = "alarm.updated"
	WebhookAlarmCleared      WebhookEventType = "alarm.cleared"
	WebhookCameraOffline     WebhookEventType = "camera.offline"
	WebhookCameraOnline      WebhookEventType = "camera.online"
	WebhookTest              WebhookEventType = "webhook.test"
)

// ListWebhookEventTypes returns the types to which a webhook can subscribe.
func ListWebhookEventTypes() []WebhookEventType {
	return []WebhookEventType{
		WebhookAlertRaised, WebhookAlertAcknowledged, WebhookAlarmRaised, WebhookAlarmUpdated, WebhookAlarmCleared,
		WebhookCameraOffline, WebhookCameraOnline,
	}
}

// WebhookMessage is the body that the cluster posts to a webhook.
type WebhookMessage struct {
	Type WebhookEventType `json:"type"`
	// Timestamp is the time of the event. The header webhook-timestamp has that of the attempt.
	Timestamp Timestamp   `json:"timestamp"`
	Data      WebhookData `json:"data"`
}

// WebhookData has the fields that apply to the type of its message.
type WebhookData struct {
	Camera *WebhookCamera `json:"camera,omitempty"`
	Alert  *Event         `json:"alert,omitempty"`
	Alarm  *Alarm         `json:"alarm,omitempty"`
	// LastContact is set for WebhookCameraOffline.
	LastContact Timestamp `json:"last_contact,omitzero"`
	// Node is the name of the node that saw an alarm, or that sent a test.
	Node string `json:"node,omitempty"`
}

// WebhookCamera is a camera as it was at the time of an event.
type WebhookCamera struct {
	ID         CameraID `json:"id"`
	Name       string   `json:"name"`
	Group      string   `json:"group"`
	ExternalID string   `json:"external_id,omitempty"`
}

// NewWebhook is the body of AddWebhook.
type NewWebhook struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Events defaults to all of ListWebhookEventTypes.
	Events []WebhookEventType `json:"events,omitempty"`
	// Groups limits the events of cameras to those of these groups. It defaults to all groups, and does not apply to alarms.
	Groups []string `json:"groups,omitempty"`
	// CACertificate has, in PEM, the authorities that replace the system's for this URL.
	CACertificate string `json:"ca_certificate,omitempty"`
}

// WebhookUpdate changes the fields of a webhook that are set. An empty CACertificate returns to the system's authorities.
type WebhookUpdate struct {
	URL           string  `json:"url,omitempty"`
	CACertificate *string `json:"ca_certificate,omitempty"`
}

// Webhook is a URL to which the cluster posts events, and the state of their delivery.
type Webhook struct {
	NewWebhook
	CreatedBy string    `json:"created_by"`
	CreatedAt Timestamp `json:"created_at"`
	WebhookDelivery
}

// WebhookDelivery is the state of the delivery to one webhook.
type WebhookDelivery struct {
	// Failing is set while the webhook raises the alarm AlarmWebhookFailing.
	Failing         bool      `json:"failing"`
	PendingCount    int       `json:"pending_count"`
	OldestPendingAt Timestamp `json:"oldest_pending_at,omitzero"`
	DeliveredCount  int64     `json:"delivered_count"`
	// AbandonedCount counts the events that were not delivered within a day, or for which there was no room.
	AbandonedCount  int64     `json:"abandoned_count"`
	LastDeliveredAt Timestamp `json:"last_delivered_at,omitzero"`
	// LastError is the cause of the latest failed attempt, which was at LastErrorAt.
	LastError   string    `json:"last_error,omitempty"`
	LastErrorAt Timestamp `json:"last_error_at,omitzero"`
}

// WebhookList is the result of ListWebhooks.
type WebhookList struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookSecret verifies the signatures of a webhook. No later request returns it.
type WebhookSecret struct {
	Name   string `json:"name"`
	Secret string `json:"secret"`
}

// WebhookTestResult is the outcome of one attempt to deliver a WebhookTest message.
type WebhookTestResult struct {
	Delivered bool `json:"delivered"`
	// Node is the name of the node that sent it.
	Node  string `json:"node"`
	Error string `json:"error,omitempty"`
}

func formatWebhookPath(name, suffix string) string {
	return "/webhooks/" + url.PathEscape(name) + suffix
}

// ListWebhooks returns the webhooks by name.
func (c *Client) ListWebhooks(ctx context.Context) ([]Webhook, error) {
	list, err := fetchJSON[WebhookList](ctx, c, newQuery("/webhooks", nil))
	return list.Webhooks, err
}

// AddWebhook registers a webhook for the events from now on, and returns its secret.
func (c *Client) AddWebhook(ctx context.Context, webhook NewWebhook) (WebhookSecret, error) {
	return fetchJSON[WebhookSecret](ctx, c, newRequest(http.MethodPost, "/webhooks", webhook))
}

// UpdateWebhook changes where a webhook's events go, including those that are pending.
func (c *Client) UpdateWebhook(ctx context.Context, name string, update WebhookUpdate) error {
	return c.sendCommand(ctx, newRequest(http.MethodPatch, formatWebhookPath(name, ""), update))
}

// RotateWebhookSecret returns a new secret. For a day, messages are signed with both it and the previous one.
func (c *Client) RotateWebhookSecret(ctx context.Context, name string) (WebhookSecret, error) {
	return fetchJSON[WebhookSecret](ctx, c, newRequest(http.MethodPost, formatWebhookPath(name, "/rotate"), nil))
}

// TestWebhook makes one attempt to deliver a WebhookTest message.
func (c *Client) TestWebhook(ctx context.Context, name string) (WebhookTestResult, error) {
	return fetchJSON[WebhookTestResult](ctx, c, newRequest(http.MethodPost, formatWebhookPath(name, "/test"), nil))
}

// DeleteWebhook removes a webhook, and drops its pending events.
func (c *Client) DeleteWebhook(ctx context.Context, name string) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, formatWebhookPath(name, ""), nil))
}

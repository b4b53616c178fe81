package client

import (
	"context"
	"net/http"
)

// CameraEnded is the state of a caller's camera once its link has ended or expired. Only a search by name or by this state lists it.
const CameraEnded CameraState = "ended"

// CallerLinkRequest is the body of CreateCallerLink. Each field is optional.
type CallerLinkRequest struct {
	// Label, such as an incident number, follows "Caller" and the ID in the camera's name.
	Label string `json:"label,omitempty"`
	// Group decides who sees the caller. The default is "callers" if the account covers that group, and otherwise its first.
	Group string `json:"group,omitempty"`
	// LifetimeSeconds is from 1 to 86,400. The default is two hours.
	LifetimeSeconds int `json:"lifetime_s,omitempty"`
}

// CallerLink is a new link with its camera. The cluster does not keep the URL.
type CallerLink struct {
	Camera    CameraID  `json:"camera"`
	Name      string    `json:"name"`
	Group     string    `json:"group"`
	URL       string    `json:"url"`
	ExpiresAt Timestamp `json:"expires_at"`
	// QRCode is a data URL of a PNG image of URL.
	QRCode string `json:"qr_code"`
}

// CallerStatus describes the link of a caller's camera.
type CallerStatus struct {
	CreatedBy string    `json:"created_by"`
	ExpiresAt Timestamp `json:"expires_at"`
	// Bound is set once a caller has consented on a phone.
	Bound bool `json:"bound"`
	// EndedAt is not before ExpiresAt if the link has expired.
	EndedAt Timestamp `json:"ended_at,omitzero"`
}

// PhoneAction is what a caller's phone does with its link.
type PhoneAction string

// The actions of a phone. Each is idempotent.
const (
	PhoneRead  PhoneAction = "read"
	PhoneClaim PhoneAction = "claim"
	PhoneEnd   PhoneAction = "end"
)

// PhoneRequest is the request of a caller's phone, which a gateway relays.
type PhoneRequest struct {
	Action PhoneAction `json:"action"`
	// Link is the fragment of CallerLink.URL, and Phone the random token of the phone's browser.
	Link  string `json:"link"`
	Phone string `json:"phone"`
	// Address is the phone's IP address, for the audit log.
	Address string `json:"address,omitempty"`
}

// LinkState is the state of a link for one phone.
type LinkState string

// The states of a link. A taken one is bound to another phone.
const (
	LinkOpen    LinkState = "open"
	LinkTaken   LinkState = "taken"
	LinkEnded   LinkState = "ended"
	LinkExpired LinkState = "expired"
	LinkInvalid LinkState = "invalid"
)

// PhoneResponse answers a PhoneRequest.
type PhoneResponse struct {
	State LinkState `json:"state"`
	// PushSecret is set for the claim of an open link.
	PushSecret string `json:"push_secret,omitempty"`
}

// CreateCallerLink adds a camera that the first phone to open the link feeds.
func (c *Client) CreateCallerLink(ctx context.Context, request CallerLinkRequest) (CallerLink, error) {
	return fetchJSON[CallerLink](ctx, c, newRequest(http.MethodPost, "/caller-links", request))
}

// EndCallerLink ends the link of a caller's camera, and its video. The footage remains.
func (c *Client) EndCallerLink(ctx context.Context, camera CameraID) (Camera, error) {
	return fetchJSON[Camera](ctx, c, newRepeatableRequest(formatCameraPath(camera, "/end-link"), nil))
}

// RelayPhoneRequest needs the token of a gateway.
func (c *Client) RelayPhoneRequest(ctx context.Context, request PhoneRequest) (PhoneResponse, error) {
	return fetchJSON[PhoneResponse](ctx, c, newRepeatableRequest("/gateway/phone-requests", request))
}

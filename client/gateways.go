package client

import (
	"context"
	"net/http"
	"net/url"
)

// Gateway is a process that takes video from cameras that have no agent.
type Gateway struct {
	Name string `json:"name"`
	// State is "online", "offline", or "awaiting_enrolment" until a process has used its token.
	State   GatewayState `json:"state"`
	Version string       `json:"version,omitempty"`
	// IsCopied says that several processes report with this gateway's key.
	IsCopied bool `json:"copied,omitempty"`
	// LastContact is known only while some index node has run since then.
	LastContact Timestamp        `json:"last_contact,omitzero"`
	Endpoints   GatewayEndpoints `json:"endpoints"`
	// PullNetworks are the networks from which the gateway's own configuration lets it pull.
	PullNetworks []string `json:"pull_networks,omitempty"`
	// CameraCount is the number of cameras that it pulls or receives. It and BacklogBytes are as of LastContact.
	CameraCount  int   `json:"camera_count"`
	BacklogBytes int64 `json:"backlog_bytes"`
}

// GatewayState summarizes a gateway's connection.
type GatewayState string

// The states of a gateway.
const (
	GatewayOnline            GatewayState = "online"
	GatewayOffline           GatewayState = "offline"
	GatewayAwaitingEnrolment GatewayState = "awaiting_enrolment"
)

// GatewayEndpoints are the public base URLs of a gateway's listeners. That of a disabled listener is empty.
type GatewayEndpoints struct {
	RTMPS string `json:"rtmps,omitempty"`
	RTMP  string `json:"rtmp,omitempty"`
	SRT   string `json:"srt,omitempty"`
	HTTPS string `json:"https,omitempty"`
}

// GatewayList is the result of ListGateways.
type GatewayList struct {
	Gateways []Gateway `json:"gateways"`
}

// NewGateway is the body of AddGateway.
type NewGateway struct {
	Name string `json:"name"`
}

// GatewayToken enrols one process as a gateway. The cluster does not keep the token.
type GatewayToken struct {
	Name           string `json:"name"`
	EnrolmentToken string `json:"enrolment_token"`
}

// GatewaySource describes how gateways get a camera's video.
type GatewaySource struct {
	// Kind is "push", "pull" or "caller".
	Kind string `json:"kind"`
	// Holder is the name of the gateway that had the camera last.
	Holder string `json:"holder,omitempty"`
	// Position is that of a fixed camera.
	Position *Position `json:"position,omitempty"`
	// SourceDelay is an administrator's bound of the delay before the gateway, such as "500ms".
	SourceDelay string `json:"source_delay,omitempty"`
}

// NewGatewayCamera is the body of AddGatewayCamera.
type NewGatewayCamera struct {
	NewCamera
	// URL is the rtsp or rtsps location that a gateway pulls. Without it, the camera pushes.
	URL         string    `json:"url,omitempty"`
	Position    *Position `json:"position,omitempty"`
	SourceDelay string    `json:"source_delay,omitempty"`
}

// SourceUpdate changes the fields of a gateway camera that are set.
type SourceUpdate struct {
	URL            string    `json:"url,omitempty"`
	Position       *Position `json:"position,omitempty"`
	RemovePosition bool      `json:"remove_position,omitempty"`
	// SourceDelay is a duration, or "unknown".
	SourceDelay string `json:"source_delay,omitempty"`
}

// PushURLs are the locations to which a camera can push. Each holds its secret. That of a protocol that no gateway offers is empty.
type PushURLs struct {
	RTMPS string `json:"rtmps,omitempty"`
	RTMP  string `json:"rtmp,omitempty"`
	SRT   string `json:"srt,omitempty"`
	WHIP  string `json:"whip,omitempty"`
}

// ListGateways returns the gateways by name.
func (c *Client) ListGateways(ctx context.Context) ([]Gateway, error) {
	list, err := fetchJSON[GatewayList](ctx, c, newQuery("/gateways", nil))
	return list.Gateways, err
}

// AddGateway registers a gateway and returns its enrolment token.
func (c *Client) AddGateway(ctx context.Context, name string) (GatewayToken, error) {
	return fetchJSON[GatewayToken](ctx, c, newRequest(http.MethodPost, "/gateways", NewGateway{name}))
}

// RevokeGateway removes a gateway. No node accepts its frames afterward, except for the cameras in the result.
func (c *Client) RevokeGateway(ctx context.Context, name string) (RevokeResult, error) {
	return fetchJSON[RevokeResult](ctx, c, newRequest(http.MethodDelete, "/gateways/"+url.PathEscape(name), nil))
}

// AddGatewayCamera registers a camera that gateways serve. The result has PushURLs unless camera has a URL.
func (c *Client) AddGatewayCamera(ctx context.Context, camera NewGatewayCamera) (CameraKey, error) {
	return fetchJSON[CameraKey](ctx, c, newRequest(http.MethodPost, "/gateway-cameras", camera))
}

// UpdateSource changes the URL, the position or the delay of a gateway camera.
func (c *Client) UpdateSource(ctx context.Context, camera CameraID, update SourceUpdate) (Camera, error) {
	return fetchJSON[Camera](ctx, c, newRequest(http.MethodPatch, formatCameraPath(camera, "/source"), update))
}

package client

import (
	"context"
	"net/http"
)

// GatewayEnrolment binds a gateway's credential to its enrolment token.
type GatewayEnrolment struct {
	Name   string `json:"name"`
	Secret string `json:"secret"`
	// CredentialDigest is the SHA-256 of the bearer token that the gateway has drawn.
	CredentialDigest []byte `json:"credential_digest"`
}

// GatewayReport is the heartbeat of a gateway.
type GatewayReport struct {
	// Run is drawn at each start of the process.
	Run          uint32           `json:"run,omitempty"`
	Version      string           `json:"version"`
	Endpoints    GatewayEndpoints `json:"endpoints"`
	PullNetworks []string         `json:"pull_networks,omitempty"`
	// RefusedCameras are those that this gateway has recently failed to pull.
	RefusedCameras []CameraID `json:"refused_cameras,omitempty"`
	CameraCount    int        `json:"camera_count"`
	BacklogBytes   int64      `json:"backlog_bytes"`
	// FinishedRequests are the Requests of the assignment for whose cameras this gateway has neither a source nor a backlog.
	FinishedRequests []GatewayRequest `json:"finished_requests,omitempty"`
	// IsStopping passes the gateway's cameras to the others at once.
	IsStopping bool `json:"stopping,omitempty"`
	// NeedsCurrentState makes the node wait for the latest commit, which may have issued a secret.
	NeedsCurrentState bool `json:"needs_current_state,omitempty"`
	// AssignmentDigest is the Digest of the gateway's current assignment.
	AssignmentDigest string `json:"assignment_digest,omitempty"`
}

// GatewayAssignment is what a gateway serves. Only Digest is set if it equals that of the report.
type GatewayAssignment struct {
	Digest string `json:"digest"`
	// Addresses are the base URLs of the nodes.
	Addresses []string `json:"addresses,omitempty"`
	// StreamKey has the cluster's public key and some ingest addresses. Its camera and private key are zero.
	StreamKey string `json:"stream_key,omitempty"`
	// HasPeers says that another gateway is online.
	HasPeers bool `json:"has_peers,omitempty"`
	// Cameras has every gateway camera whose secret is valid, by ID.
	Cameras []AssignedCamera `json:"cameras,omitempty"`
	// Requests has open footage requests of the cameras that push.
	Requests []GatewayRequest `json:"requests,omitempty"`
}

// GatewayRequest identifies a FootageRequest.
type GatewayRequest struct {
	Camera CameraID `json:"camera"`
	ID     uint32   `json:"id"`
}

// AssignedCamera is one camera of a GatewayAssignment.
type AssignedCamera struct {
	ID           CameraID `json:"id"`
	Kind         string   `json:"kind"`
	SecretDigest []byte   `json:"secret_digest"`
	// SRTPassphrase is set for a camera of kind "push".
	SRTPassphrase string `json:"srt_passphrase,omitempty"`
	// URL is set for a camera that this gateway is to pull.
	URL string `json:"url,omitempty"`
	// HasOtherHolder says that another gateway that is online has the pulled camera. This one then claims it only once it has video.
	HasOtherHolder bool      `json:"other_holder,omitempty"`
	Position       *Position `json:"position,omitempty"`
	SourceDelay    string    `json:"source_delay,omitempty"`
	// ExpiresAt is set for a camera of kind "caller".
	ExpiresAt Timestamp `json:"expires_at,omitzero"`
}

// GatewayClaim asks the cluster to accept a camera's frames from a gateway.
type GatewayClaim struct {
	Camera       CameraID `json:"camera"`
	SecretDigest []byte   `json:"secret_digest"`
	// PublicKey is that of the gateway's stream key for this camera and secret.
	PublicKey []byte `json:"public_key"`
	Spool     uint64 `json:"spool"`
	// IsRenewal makes the claim fail with a conflict if another gateway has claimed the camera since this one's last grant.
	IsRenewal bool `json:"renewal,omitempty"`
	// IsBacklogOnly leaves the live video to the gateway that has the camera.
	IsBacklogOnly bool `json:"backlog_only,omitempty"`
}

// EnrolGateway is called by a gateway, once. It needs no token.
func (c *Client) EnrolGateway(ctx context.Context, enrolment GatewayEnrolment) error {
	return c.sendCommand(ctx, newRepeatableRequest("/gateway/enrolment", enrolment))
}

// ReportGateway is called by a gateway, with its own token.
func (c *Client) ReportGateway(ctx context.Context, report GatewayReport) (GatewayAssignment, error) {
	return fetchJSON[GatewayAssignment](ctx, c, newRepeatableRequest("/gateway/reports", report))
}

// ClaimCamera is called by a gateway, with its own token.
func (c *Client) ClaimCamera(ctx context.Context, claim GatewayClaim) error {
	return c.sendCommand(ctx, newRepeatableRequest("/gateway/claims", claim))
}

// newRepeatableRequest returns a POST that may reach several nodes.
func newRepeatableRequest(path string, body any) request {
	r := newRequest(http.MethodPost, path, body)
	r.idempotent = true
	return r
}

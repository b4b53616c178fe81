package client

import (
	"context"
	"fmt"
	"net/url"
	"time"
)

// CameraState summarizes a camera's connection.
type CameraState string

// The states of a camera.
const (
	CameraLive           CameraState = "live"
	CameraStandby        CameraState = "standby"      // It records, and uploads only on demand. It is live once it is watched.
	CameraWeakLink       CameraState = "weak_link"    // It captures video, which does not arrive in time.
	CameraRateLimited    CameraState = "rate_limited" // It is healthy, and is live again once it is watched.
	CameraNoVideo        CameraState = "no_video"
	CameraUnknown        CameraState = "unknown" // Its owner node runs, but has not reported in time.
	CameraOffline        CameraState = "offline"
	CameraNeverConnected CameraState = "never_connected"
	CameraRevoked        CameraState = "revoked"
)

// IsConnected reports whether a camera in state s is known to be in contact with the cluster.
func (s CameraState) IsConnected() bool {
	return s != CameraUnknown && s != CameraOffline && s != CameraNeverConnected && s != CameraRevoked && s != CameraEnded
}

// Camera is a registered camera and its latest state.
type Camera struct {
	ID    CameraID    `json:"id"`
	Name  string      `json:"name"`
	Group string      `json:"group"`
	State CameraState `json:"state"`
	// ExternalID is the name of the camera in another system. No two cameras have the same.
	ExternalID string `json:"external_id,omitempty"`
	// Gateway is set for a camera that has no agent of its own.
	Gateway *GatewaySource `json:"gateway,omitempty"`
	// Caller is set for a caller's phone.
	Caller *CallerStatus `json:"caller,omitempty"`
	// SourceDelayUnknown means that the age of the video omits the delay before the gateway, which nothing bounds.
	SourceDelayUnknown bool `json:"source_delay_unknown,omitempty"`
	// AwaitingKey means that the camera is offline because no device has used its new key.
	AwaitingKey bool `json:"awaiting_key,omitempty"`
	// AwaitingApproval means that the camera is offline, and that its ProvisionalDevices are refused while nodes are unreachable.
	AwaitingApproval bool `json:"awaiting_approval,omitempty"`
	// SourceError is why the agent got no video from its source when it last reported.
	SourceError    string `json:"source_error,omitempty"`
	LowSourceError string `json:"low_source_error,omitempty"`
	// AudioError is why the recorded sound is wrong.
	AudioError string `json:"audio_error,omitempty"`
	// SpoolError is why the disk of the spool fails.
	SpoolError   string `json:"spool_error,omitempty"`
	AgentVersion string `json:"agent_version,omitempty"`
	// Management is empty until the agent has reported.
	Management Management `json:"management,omitempty"`
	// Settings is nil if the agent's settings have never been changed. A camera view omits it.
	Settings *SettingsStatus `json:"settings,omitempty"`
	// RateLimitKbps is set while the cluster slows this camera's upload for watched cameras.
	RateLimitKbps uint32 `json:"rate_limit_kbps,omitempty"`
	// LowRate means that the camera is live on its low-rate video, and uploads the main video later.
	LowRate bool `json:"low_rate,omitempty"`
	// Provisional means that the latest video comes from a device that is not the enrolled one.
	Provisional bool `json:"provisional,omitempty"`
	// ProvisionalDevices have used the camera's key and await ApproveDevice.
	ProvisionalDevices []string `json:"provisional_devices,omitempty"`
	// Withheld lists the capture times whose footage is uploaded only after ApproveFootage.
	Withheld     []TimeRange `json:"withheld,omitempty"`
	LastContact  Timestamp   `json:"last_contact,omitzero"`
	LastVideo    Timestamp   `json:"last_video,omitzero"`
	Position     *Position   `json:"position,omitempty"`
	PositionTime Timestamp   `json:"position_time,omitzero"`
	// PositionLastKnown means that the position is more than 15 s old, or that the camera is out of contact.
	PositionLastKnown bool `json:"position_last_known,omitempty"`
	// BacklogBytes and SpoolFull are as of LastContact.
	BacklogBytes int64 `json:"backlog_bytes,omitempty"`
	SpoolFull    bool  `json:"spool_full,omitempty"`
	// UploadPolicy is "on_demand", or empty for continuous upload.
	UploadPolicy string `json:"upload_policy,omitempty"`
	// PolicyUnsupported means that the agent is too old to follow the upload policy or the budget, and uploads everything.
	PolicyUnsupported bool `json:"policy_unsupported,omitempty"`
	// UploadDeferred is "policy" or "budget" if the agent keeps unwatched footage, whose only copy is then its backlog.
	UploadDeferred string `json:"upload_deferred,omitempty"`
	// UploadOverride is why deferred footage is uploaded all the same: "upload_within", "spool_half_full", "disk_failing" or "upload_only".
	UploadOverride string `json:"upload_override,omitempty"`
	// ModemsOverBudget names the modems that are past their monthly budget.
	ModemsOverBudget []string `json:"modems_over_budget,omitempty"`
	// BacklogOrphanedOn is a camera whose device has a backlog of this camera, and no longer its key.
	BacklogOrphanedOn CameraID `json:"backlog_orphaned_on,omitempty"`
}

// Modem describes one uplink path as the camera measures it.
type Modem struct {
	Name         string `json:"name"`
	State        string `json:"state"`
	RateKbps     uint32 `json:"rate_kbps"`
	EstimateKbps uint32 `json:"estimate_kbps"`
	RTTMs        uint32 `json:"rtt_ms"`
	// Loss is the share of packets lost, from 0 to 1.
	Loss float32 `json:"loss"`
	// Transport is "udp", or "tls" on a network that blocks UDP.
	Transport string `json:"transport"`
	// MonthBytes is the modem's traffic in this month, for all cameras of its vehicle. It is set if any modem has a BudgetBytes.
	MonthBytes  int64 `json:"month_bytes,omitempty"`
	BudgetBytes int64 `json:"budget_bytes,omitempty"`
}

// CameraDetail is a Camera with its modems and its ownership.
type CameraDetail struct {
	Camera
	Modems            []Modem `json:"modems"`
	BitrateTargetKbps uint32  `json:"bitrate_target_kbps"`
	BacklogFrames     uint64  `json:"backlog_frames"`
	// LostFrames counts frames that the spool could not keep and the cluster never stored.
	LostFrames uint64 `json:"lost_frames"`
	// RefusedFrames counts frames that the cluster refused for good, and that the spool keeps.
	RefusedFrames uint64 `json:"refused_frames"`
	Epoch         Epoch  `json:"epoch"`
	// PullAddress is the scheme and the host from which a gateway pulls the camera. Only an administrator gets it.
	PullAddress string `json:"pull_address,omitempty"`
	// OwnerNode and ReplicaNode are node IDs, or 0 while the camera has no owner.
	OwnerNode   int `json:"owner_node"`
	ReplicaNode int `json:"replica_node"`
	// StandbyNode is the third member, or 0 if the camera has none.
	StandbyNode int `json:"standby_node,omitempty"`
}

// CameraList is one page of cameras.
type CameraList struct {
	Cameras []Camera `json:"cameras"`
	// TotalCount is the number of cameras that match the filter, on all pages.
	TotalCount int `json:"total_count"`
	// Partial means that the node reaches no index node, and knows only the statuses of its own cameras.
	Partial bool `json:"partial,omitempty"`
}

// CameraFilter selects and orders cameras. The zero value lists all of them by name.
type CameraFilter struct {
	// Name matches the whole name, and Search any part of the name, group or external ID. Both ignore case.
	Name, Search string
	// ExternalID matches exactly.
	ExternalID string
	Group      string
	State      CameraState
	// SilentFor selects cameras with no contact for at least this long.
	SilentFor       time.Duration
	MinBacklogBytes int64
	SpoolFull       bool
	// NeedsApproval selects cameras with a provisional device or withheld footage.
	NeedsApproval bool
	// AgentVersion matches the whole version. With a leading "!" it selects the agents that have reported any other.
	AgentVersion string
	// HasError selects the cameras whose agent reports an error, or the others, and Error those with that text in one.
	HasError   *bool
	Error      string
	Management Management
	// Settings has values of SettingsState, with commas between them.
	Settings string
	// Parameters has further query parameters of the list.
	Parameters map[string]string
	// Sort is "name", "id", "last_contact" (oldest first) or "backlog" (largest first).
	Sort          string
	Offset, Limit int
}

// ListCameras returns the cameras in the caller's groups that match filter.
func (c *Client) ListCameras(ctx context.Context, filter CameraFilter) (CameraList, error) {
	return fetchJSON[CameraList](ctx, c, newQuery("/cameras", filter.encode()))
}

func (filter CameraFilter) encode() url.Values {
	query := url.Values{}
	for name, value := range filter.Parameters {
		setParameter(query, name, value)
	}
	setParameter(query, "name", filter.Name)
	setParameter(query, "external_id", filter.ExternalID)
	setParameter(query, "search", filter.Search)
	setParameter(query, "group", filter.Group)
	setParameter(query, "state", filter.State)
	setParameter(query, "silent_for", filter.SilentFor)
	setParameter(query, "min_backlog_bytes", filter.MinBacklogBytes)
	setParameter(query, "spool_full", filter.SpoolFull)
	setParameter(query, "needs_approval", filter.NeedsApproval)
	setParameter(query, "agent_version", filter.AgentVersion)
	if filter.HasError != nil {
		query.Set("has_error", fmt.Sprint(*filter.HasError))
	}
	setParameter(query, "error", filter.Error)
	setParameter(query, "management", filter.Management)
	setParameter(query, "settings", filter.Settings)
	setParameter(query, "sort", filter.Sort)
	setParameter(query, "offset", filter.Offset)
	setParameter(query, "limit", filter.Limit)
	return query
}

// GetCamera returns one camera with its modems.
func (c *Client) GetCamera(ctx context.Context, camera CameraID) (CameraDetail, error) {
	return fetchJSON[CameraDetail](ctx, c, newQuery(formatCameraPath(camera, ""), nil))
}

func formatCameraPath(camera CameraID, suffix string) string {
	return fmt.Sprintf("/cameras/%d%s", camera, suffix)
}

package client

import (
	"context"
	"net/http"
	"net/url"
)

// Release is a signed executable of the agent that the cluster stores.
type Release struct {
	Version  string `json:"version"`
	Platform string `json:"platform"`
	// Bytes is what an agent downloads.
	Bytes int64 `json:"bytes"`
	// KeyID names the key that the signature claims. Only the agents can verify it.
	KeyID   string    `json:"key_id"`
	AddedAt Timestamp `json:"added_at"`
	AddedBy string    `json:"added_by"`
	// Missing is set while the node that answered lacks the file.
	Missing bool `json:"missing,omitempty"`
}

// ReleaseList is the result of ListReleases.
type ReleaseList struct {
	Releases []Release `json:"releases"`
}

// NewRollout asks for the upgrade of the selected cameras' agents.
type NewRollout struct {
	AgentSelection
	Version string `json:"version"`
	// StagePercents has the rising shares of the cameras that each stage reaches. The default is 1, 10, 50 and 100.
	StagePercents []int `json:"stage_percents,omitempty"`
	// TrialSeconds is how long a release must stream before an agent keeps it. The default is 300.
	TrialSeconds int `json:"trial_s,omitempty"`
	RolloutOptions
}

// RolloutOptions can also change when a rollout is resumed. A nil field keeps its value.
type RolloutOptions struct {
	// AllowMetered lets the agents download over metered modems. The default is false.
	AllowMetered *bool `json:"allow_metered,omitempty"`
	// MaxFailurePercent is the share of the finished upgrades that may fail before the rollout stops. The default is 5.
	MaxFailurePercent *int `json:"max_failure_percent,omitempty"`
}

// RolloutState is the state of a whole rollout.
type RolloutState string

// The states of a rollout. Agents are offered the release only in the first.
const (
	RolloutRunning RolloutState = "running"
	RolloutPaused  RolloutState = "paused"
	// RolloutStopped is that of a rollout that has stopped itself because of failures.
	RolloutStopped  RolloutState = "stopped"
	RolloutComplete RolloutState = "complete"
	RolloutCanceled RolloutState = "canceled"
)

// UpgradePhase is the state of one camera in a rollout.
type UpgradePhase string

// The phases of a camera.
const (
	// UpgradeScheduled is that of a camera in a later stage, and UpgradePending that of one whose agent has not answered.
	UpgradeScheduled   UpgradePhase = "scheduled"
	UpgradePending     UpgradePhase = "pending"
	UpgradeDownloading UpgradePhase = "downloading"
	UpgradeWaiting     UpgradePhase = "waiting"
	UpgradeTrial       UpgradePhase = "trial"
	UpgradeUpgraded    UpgradePhase = "upgraded"
	UpgradeSkipped     UpgradePhase = "skipped"
	UpgradeFailed      UpgradePhase = "failed"
)

// ListUpgradePhases returns every phase, in order.
func ListUpgradePhases() []UpgradePhase {
	return []UpgradePhase{UpgradeScheduled, UpgradePending, UpgradeDownloading, UpgradeWaiting, UpgradeTrial, UpgradeUpgraded, UpgradeSkipped, UpgradeFailed}
}

// Rollout is the upgrade of a fixed set of cameras to one version.
type Rollout struct {
	ID      string       `json:"id"`
	Version string       `json:"version"`
	State   RolloutState `json:"state"`
	// Reason says why the rollout is paused or stopped.
	Reason string `json:"reason,omitempty"`
	// StageSizes has the number of cameras up to the end of each stage. Stage counts from 1.
	StageSizes []int `json:"stage_sizes"`
	Stage      int   `json:"stage"`
	// Counts has the number of cameras in each phase that has any. Those of a complete or canceled rollout no longer change.
	Counts            map[UpgradePhase]int `json:"counts"`
	TrialSeconds      int                  `json:"trial_s"`
	AllowMetered      bool                 `json:"allow_metered"`
	MaxFailurePercent int                  `json:"max_failure_percent"`
	StartedAt         Timestamp            `json:"started_at"`
	StartedBy         string               `json:"started_by"`
}

// StartedRollout is the result of StartRollout.
type StartedRollout struct {
	Rollout
	// The rollout leaves out the selected cameras that already run the version or a newer one, and those that cannot be managed.
	CurrentCount     int `json:"current_count"`
	UnsupportedCount int `json:"unsupported_count"`
}

// RolloutList is the result of ListRollouts.
type RolloutList struct {
	Rollouts []Rollout `json:"rollouts"`
}

// RolloutCamera is the present state of one camera of a rollout.
type RolloutCamera struct {
	ID           CameraID     `json:"id"`
	Name         string       `json:"name"`
	Stage        int          `json:"stage"`
	Phase        UpgradePhase `json:"phase"`
	AgentVersion string       `json:"agent_version,omitempty"`
	Connected    bool         `json:"connected"`
	// Percent is the downloaded part of the release.
	Percent int `json:"percent,omitempty"`
	// Detail says what the agent waits for, or why it was skipped or has failed.
	Detail string `json:"detail,omitempty"`
}

// RolloutCameraList is one page of a rollout's cameras: the failed ones first, and otherwise in the order of their stages.
type RolloutCameraList struct {
	Cameras []RolloutCamera `json:"cameras"`
	Total   int             `json:"total"`
}

func formatRolloutPath(id, suffix string) string { return "/rollouts/" + url.PathEscape(id) + suffix }

// AddRelease stores a file of `fieldcam release sign`. It returns once two nodes have synced it. Adding the same file again is no error.
func (c *Client) AddRelease(ctx context.Context, file []byte) (Release, error) {
	r := newRequest(http.MethodPost, "/releases", nil)
	r.contentType, r.body = "application/octet-stream", file
	return fetchJSON[Release](ctx, c, r)
}

// ListReleases returns the releases, the newest first.
func (c *Client) ListReleases(ctx context.Context) ([]Release, error) {
	list, err := fetchJSON[ReleaseList](ctx, c, newQuery("/releases", nil))
	return list.Releases, err
}

// DeleteRelease removes a version for all platforms, unless a rollout that has not ended uses it.
func (c *Client) DeleteRelease(ctx context.Context, version string) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, "/releases/"+url.PathEscape(version), nil))
}

// StartRollout offers a release to the cameras of the first stage.
func (c *Client) StartRollout(ctx context.Context, rollout NewRollout) (StartedRollout, error) {
	return fetchJSON[StartedRollout](ctx, c, newRequest(http.MethodPost, "/rollouts", rollout))
}

// ListRollouts returns the rollouts, the latest first.
func (c *Client) ListRollouts(ctx context.Context) ([]Rollout, error) {
	list, err := fetchJSON[RolloutList](ctx, c, newQuery("/rollouts", nil))
	return list.Rollouts, err
}

// ListRolloutCameras returns up to limit cameras of a rollout, or all for 0. phase may be empty.
func (c *Client) ListRolloutCameras(ctx context.Context, id string, phase UpgradePhase, limit int) (RolloutCameraList, error) {
	query := url.Values{}
	setParameter(query, "phase", phase)
	setParameter(query, "limit", limit)
	return fetchJSON[RolloutCameraList](ctx, c, newQuery(formatRolloutPath(id, "/cameras"), query))
}

// PauseRollout withdraws the offer. Trials that have begun go on.
func (c *Client) PauseRollout(ctx context.Context, id string) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatRolloutPath(id, "/pause"), nil))
}

// ResumeRollout applies options and runs the rollout. If it had stopped itself, the cameras that have failed try again.
func (c *Client) ResumeRollout(ctx context.Context, id string, options RolloutOptions) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatRolloutPath(id, "/resume"), options))
}

// AdvanceRollout begins the next stage without waiting for the present one.
func (c *Client) AdvanceRollout(ctx context.Context, id string) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatRolloutPath(id, "/advance"), nil))
}

// CancelRollout ends a rollout for good. Upgraded agents keep the release.
func (c *Client) CancelRollout(ctx context.Context, id string) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatRolloutPath(id, "/cancel"), nil))
}

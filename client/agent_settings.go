package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// SettingsState says how far an agent has come with its camera's desired settings.
type SettingsState string

// The values of SettingsStatus.State.
const (
	SettingsPending  SettingsState = "pending"  // The agent has not reported on the desired revision.
	SettingsTrial    SettingsState = "trial"    // It is in effect, and is undone unless the connection and the video work.
	SettingsDeferred SettingsState = "deferred" // The agent will try it later by itself.
	SettingsApplied  SettingsState = "applied"
	SettingsPartial  SettingsState = "partial" // It is applied, but some of its settings are not in effect, such as locked ones.
	SettingsUndone   SettingsState = "undone"  // It failed its trial.
	SettingsRefused  SettingsState = "refused" // It does not fit the vehicle's configuration.
	SettingsAhead    SettingsState = "ahead"   // The agent has a later revision, which a restore of the cluster has lost.
)

// SettingsStates has every SettingsState.
var SettingsStates = []SettingsState{
	SettingsPending, SettingsTrial, SettingsDeferred, SettingsApplied, SettingsPartial, SettingsUndone, SettingsRefused, SettingsAhead,
}

// SettingsStatus compares the settings that the cluster has for a camera with those that its agent has applied.
type SettingsStatus struct {
	State           SettingsState `json:"state"`
	DesiredRevision uint32        `json:"desired_revision"`
	// AppliedRevision is 0 while the agent has only its vehicle's own configuration.
	AppliedRevision uint32 `json:"applied_revision"`
	// Detail is the agent's reason for State.
	Detail string `json:"detail,omitempty"`
}

// SettingsChange edits the desired settings of cameras, and gives each a new revision. With neither Set nor Reset, it makes
// their agents try again what they have undone.
type SettingsChange struct {
	AgentSelection
	// Set has values by the names of their settings, such as "max_bitrate_kbps": "2000".
	Set map[string]string `json:"set,omitempty"`
	// Reset names the settings that return to the vehicle's own values.
	Reset []string `json:"reset,omitempty"`
	// Interrupt applies a change that interrupts the video also while the camera has a viewer or an open alert.
	Interrupt bool `json:"interrupt,omitempty"`
}

// SettingsChangeResult lists the cameras of a SettingsChange.
type SettingsChangeResult struct {
	Changed []ChangedSettings `json:"changed"`
	Skipped []SkippedSettings `json:"skipped"`
}

// ChangedSettings is a camera with its new desired revision.
type ChangedSettings struct {
	ID       CameraID `json:"id"`
	Revision uint32   `json:"revision"`
}

// SkippedSettings is a camera whose agent cannot be managed.
type SkippedSettings struct {
	ID     CameraID `json:"id"`
	Name   string   `json:"name"`
	Reason string   `json:"reason"`
}

// CameraSettings describes the settings of one camera. A source is reduced to its scheme and host.
type CameraSettings struct {
	// Status is nil if the camera's settings have never been changed.
	Status   *SettingsStatus `json:"status,omitempty"`
	Settings []Setting       `json:"settings"`
	// AgentError is why the agent has not said which values are in effect.
	AgentError string `json:"agent_error,omitempty"`
}

// Setting is one setting that the cluster can change.
type Setting struct {
	Name string `json:"name"`
	// Desired is empty if the cluster leaves the setting to the vehicle.
	Desired   string `json:"desired,omitempty"`
	Effective string `json:"effective,omitempty"`
	// Origin is that of Effective: "vehicle", "locked" by the vehicle, "cluster", or "other_camera" of the same vehicle.
	Origin string `json:"origin,omitempty"`
}

// ChangeSettings stores the change, and does not wait for the agents.
func (c *Client) ChangeSettings(ctx context.Context, change SettingsChange) (SettingsChangeResult, error) {
	return fetchJSON[SettingsChangeResult](ctx, c, newRequest(http.MethodPost, "/agents/settings", change))
}

// GetCameraSettings returns the desired settings of a camera, and those in effect if its agent is connected.
func (c *Client) GetCameraSettings(ctx context.Context, camera CameraID) (CameraSettings, error) {
	return fetchJSON[CameraSettings](ctx, c, newQuery(fmt.Sprintf("/cameras/%d/settings", camera), nil))
}

// ListSettingsStatuses returns every camera in the caller's groups that has a Camera.Settings.
func (c *Client) ListSettingsStatuses(ctx context.Context) (CameraList, error) {
	names := make([]string, len(SettingsStates))
	for index, state := range SettingsStates {
		names[index] = string(state)
	}
	return c.ListCameras(ctx, CameraFilter{Settings: strings.Join(names, ",")})
}

package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// UploadPolicy says when a camera uploads over metered links.
type UploadPolicy string

const (
	// UploadContinuous uploads all footage at once. It is the default.
	UploadContinuous UploadPolicy = "continuous"
	// UploadOnDemand records everything, and uploads while someone watches, an alert is open, or the footage is requested.
	UploadOnDemand UploadPolicy = "on_demand"
)

// UploadSettings are those of a group, or the override of a camera. A field that a camera omits has its group's value, and one that
// a group omits has the default.
type UploadSettings struct {
	Policy UploadPolicy `json:"policy,omitempty"`
	// UploadWithinSeconds is the age from which footage uploads over metered links under any policy. The default is 24 h.
	UploadWithinSeconds int64 `json:"upload_within_s,omitempty"`
	// ModemBudgetBytes is each metered modem's allowance for a calendar month in UTC. A value of 0, the default, means no limit.
	ModemBudgetBytes *int64 `json:"modem_budget_bytes,omitempty"`
}

// UploadConfiguration describes the upload of a group or a camera.
type UploadConfiguration struct {
	// Settings is what was set for this very group or camera.
	Settings UploadSettings `json:"settings"`
	// Effective has every field. Its UploadWithinSeconds is at most half of the group's retention period.
	Effective UploadSettings `json:"effective"`
}

// ParsedBudget is a budget that was typed as text.
type ParsedBudget struct {
	// Bytes is 0 for no limit.
	Bytes int64 `json:"bytes"`
}

// SetGroupUpload replaces the upload settings of a group.
func (c *Client) SetGroupUpload(ctx context.Context, group string, settings UploadSettings) error {
	return c.sendCommand(ctx, newRequest(http.MethodPut, "/groups/"+url.PathEscape(group)+"/upload", settings))
}

// SetCameraUpload replaces a camera's override of its group's upload settings. The zero value removes it.
func (c *Client) SetCameraUpload(ctx context.Context, camera CameraID, settings UploadSettings) error {
	return c.sendCommand(ctx, newRequest(http.MethodPut, fmt.Sprintf("/cameras/%d/upload", camera), settings))
}

// GetCameraUpload returns a camera's override, and the settings that apply to it.
func (c *Client) GetCameraUpload(ctx context.Context, camera CameraID) (UploadConfiguration, error) {
	return fetchJSON[UploadConfiguration](ctx, c, newQuery(fmt.Sprintf("/cameras/%d/upload", camera), nil))
}

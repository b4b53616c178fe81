package client

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"net/url"
	"time"
)

// Group is a camera group.
type Group struct {
	Name        string `json:"name"`
	CameraCount int    `json:"camera_count"`
	// FormerCameraCount counts the cameras that have left the group. Its retention period also applies to their earlier footage.
	FormerCameraCount int `json:"former_camera_count,omitempty"`
	// RetentionSeconds is the age at which footage is deleted, or 0 if it never is.
	RetentionSeconds int64               `json:"retention_s"`
	Upload           UploadConfiguration `json:"upload"`
}

// GroupList is the response of ListGroups.
type GroupList struct {
	Groups []Group `json:"groups"`
}

// RetentionRequest is the body of SetRetention.
type RetentionRequest struct {
	// RetentionSeconds is the age at which footage is deleted, or 0 to keep all footage.
	RetentionSeconds int64 `json:"retention_s"`
}

// NewHold describes footage that must outlast retention.
type NewHold struct {
	CaseNumber string     `json:"case_number"`
	Cameras    []CameraID `json:"cameras"`
	TimeRange
	Note string `json:"note,omitempty"`
}

// Hold is a legal hold. A case may have several.
type Hold struct {
	ID string `json:"id"`
	NewHold
	// CameraNames are in the order of Cameras.
	CameraNames []string `json:"camera_names"`
	// FormerCameraNames has, in the same order, the other names that each camera has had since Start. It is nil if there are none.
	FormerCameraNames [][]string `json:"former_camera_names,omitempty"`
	// Partial means that the hold also covers cameras outside the caller's groups, who cannot release it.
	Partial   bool      `json:"partial,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt Timestamp `json:"created_at"`
	// ExpiredBefore is the end of the part that was past its retention period at CreatedAt, or zero. The hold
	// keeps only what was not yet deleted of that part.
	ExpiredBefore Timestamp `json:"expired_before,omitzero"`
	// Missing lists the footage that is already expired or lost, or unavailable. Only AddHold sets it.
	Missing []CameraGap `json:"missing,omitempty"`
}

// CameraGap is a gap in the recording of Camera.
type CameraGap struct {
	Camera CameraID `json:"camera_id"`
	ReplayGap
}

// DeletionOption is an option of a change that may delete stored footage.
type DeletionOption string

// ConfirmDeletion allows the change to delete footage. Without it, such a change has no effect and returns an
// apierror.Error whose Deletion says how much.
const ConfirmDeletion DeletionOption = "any"

// ConfirmShownDeletion is ConfirmDeletion for the apierror.Deletion that has token. If the holds, periods or cameras behind its
// amount have changed since, the change is refused again. The empty token of an earlier release confirms any amount.
func ConfirmShownDeletion(token string) DeletionOption {
	return cmp.Or(DeletionOption(token), ConfirmDeletion)
}

func (c *Client) sendPolicyChange(ctx context.Context, r request, options []DeletionOption) error {
	if r.query == nil {
		r.query = url.Values{}
	}
	option := cmp.Or(options...)
	if setParameter(r.query, "confirm_deletion", option != ""); option != ConfirmDeletion {
		setParameter(r.query, "deletion_token", string(option))
	}
	return c.sendCommand(ctx, r)
}

// HoldList is the response of ListHolds.
type HoldList struct {
	Holds []Hold `json:"holds"`
}

// ListGroups returns the caller's camera groups with their retention periods.
func (c *Client) ListGroups(ctx context.Context) ([]Group, error) {
	list, err := fetchJSON[GroupList](ctx, c, newQuery("/groups", nil))
	return list.Groups, err
}

// SetRetention deletes a group's footage once it is older than period, except for footage under a
// hold. A period of 0 keeps all footage.
func (c *Client) SetRetention(ctx context.Context, group string, period time.Duration, options ...DeletionOption) error {
	body := RetentionRequest{RetentionSeconds: int64(math.Ceil(period.Seconds()))}
	return c.sendPolicyChange(ctx, newRequest(http.MethodPut, "/groups/"+url.PathEscape(group)+"/retention", body), options)
}

// ConfirmRetention resumes deletion after a restore or a step of cluster time has paused it.
func (c *Client) ConfirmRetention(ctx context.Context, options ...DeletionOption) error {
	return c.sendPolicyChange(ctx, newRequest(http.MethodPost, "/retention/confirm", nil), options)
}

// ListHolds returns the part of each hold that covers cameras in the caller's groups.
func (c *Client) ListHolds(ctx context.Context) ([]Hold, error) {
	list, err := fetchJSON[HoldList](ctx, c, newQuery("/holds", nil))
	return list.Holds, err
}

// AddHold places a legal hold.
func (c *Client) AddHold(ctx context.Context, hold NewHold) (Hold, error) {
	return fetchJSON[Hold](ctx, c, newRequest(http.MethodPost, "/holds", hold))
}

// ReleaseHold removes a legal hold. Its footage is then deleted if it is past retention.
func (c *Client) ReleaseHold(ctx context.Context, id string, options ...DeletionOption) error {
	return c.sendPolicyChange(ctx, newRequest(http.MethodDelete, "/holds/"+url.PathEscape(id), nil), options)
}

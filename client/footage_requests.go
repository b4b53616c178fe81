package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"example.com/fieldcam/client/apierror"
)

const footagePollInterval = 250 * time.Millisecond

// FootageRequestState is the progress of a FootageRequest.
type FootageRequestState string

const (
	// FootageWaitingForCamera means that the camera is not connected. The request continues when it is.
	FootageWaitingForCamera FootageRequestState = "waiting_for_camera"
	// FootageUploading means that the camera is connected and has footage of the period, or has not yet said.
	FootageUploading FootageRequestState = "uploading"
	// FootageUnprioritized means that the camera's agent is too old to follow requests. It uploads its backlog in its own order.
	FootageUnprioritized FootageRequestState = "unprioritized"
	// FootageBlocked means that all that is left on the camera is withheld until a supervisor approves it, refused or unreadable.
	FootageBlocked FootageRequestState = "blocked"
	// FootageComplete means that the camera has no footage of the period left to upload. The timeline says what it had.
	FootageComplete FootageRequestState = "complete"
)

// FootageRequest asks a camera to upload a period before the rest of its backlog.
type FootageRequest struct {
	// ID is unique among the requests of Camera.
	ID         uint32   `json:"id"`
	Camera     CameraID `json:"camera_id"`
	CameraName string   `json:"camera_name"`
	TimeRange
	// Origin is "request", "export", "replay" or "alert".
	Origin      string              `json:"origin"`
	RequestedBy string              `json:"requested_by"`
	RequestedAt Timestamp           `json:"requested_at"`
	CompletedAt Timestamp           `json:"completed_at,omitzero"`
	State       FootageRequestState `json:"state"`
	// RemainingBytes of TotalBytes is what the camera last reported of the period. Both are absent until it has.
	RemainingBytes *int64 `json:"remaining_bytes,omitempty"`
	TotalBytes     int64  `json:"total_bytes,omitempty"`
	// RemainingSeconds includes the requests that the camera serves first. It is absent unless they are making progress.
	RemainingSeconds *int64 `json:"remaining_s,omitempty"`
}

// FootageRequestList is the response of ListFootageRequests.
type FootageRequestList struct {
	Requests []FootageRequest `json:"requests"`
	// TotalCount includes the requests outside the page.
	TotalCount int `json:"total_count"`
}

// RequestFootage makes a camera upload period before the rest of its backlog, under any policy. An End in the future is replaced
// by the present. If the caller has an open request for the same period, that one is returned.
func (c *Client) RequestFootage(ctx context.Context, camera CameraID, period TimeRange) (FootageRequest, error) {
	r := newRequest(http.MethodPost, fmt.Sprintf("/cameras/%d/footage-requests", camera), period)
	r.idempotent = true
	return fetchJSON[FootageRequest](ctx, c, r)
}

// GetFootageRequest returns the progress of a request. A complete request is kept for an hour.
func (c *Client) GetFootageRequest(ctx context.Context, camera CameraID, id uint32) (FootageRequest, error) {
	return fetchJSON[FootageRequest](ctx, c, newQuery(fmt.Sprintf("/cameras/%d/footage-requests/%d", camera, id), nil))
}

// ListFootageRequests returns the open and recently completed requests of cameras, or of all the caller's cameras if there are none.
func (c *Client) ListFootageRequests(ctx context.Context, cameras ...CameraID) ([]FootageRequest, error) {
	query := url.Values{}
	for _, camera := range cameras {
		query.Add("camera", fmt.Sprint(camera))
	}
	list, err := fetchJSON[FootageRequestList](ctx, c, newQuery("/footage-requests", query))
	return list.Requests, err
}

// CancelFootageRequest removes a request. What has been uploaded stays.
func (c *Client) CancelFootageRequest(ctx context.Context, camera CameraID, id uint32) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, fmt.Sprintf("/cameras/%d/footage-requests/%d", camera, id), nil))
}

// WaitForFootage returns once request is complete or blocked. It passes each state before that to reportProgress, unless that is nil.
// It outlasts the failure of any nodes, so ctx should have a deadline or be canceled by the user.
func (c *Client) WaitForFootage(ctx context.Context, request FootageRequest, reportProgress func(FootageRequest)) (FootageRequest, error) {
	ticker := time.NewTicker(footagePollInterval)
	defer ticker.Stop()
	for request.State != FootageComplete && request.State != FootageBlocked {
		if reportProgress != nil {
			reportProgress(request)
		}
		select {
		case <-ctx.Done():
			return request, ctx.Err()
		case <-ticker.C:
		}
		current, err := c.GetFootageRequest(ctx, request.Camera, request.ID)
		if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal && refusal.Code != apierror.Unavailable {
			return request, err
		} else if err == nil {
			request = current
		}
	}
	return request, nil
}

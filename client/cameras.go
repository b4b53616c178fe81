package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/fieldcam/client/apierror"
)

// revokeRetryInterval is the pause between two rounds of RevokeCameras.
const revokeRetryInterval = 25 * time.Millisecond

// CameraState summarizes a camera's connection.
type CameraState string

// The states of a camera.
const (
	CameraLive           CameraState = "live"
	CameraNoVideo        CameraState = "no_video"
	CameraOffline        CameraState = "offline"
	CameraNeverConnected CameraState = "never_connected"
	CameraRevoked        CameraState = "revoked"
)

// Camera is a registered camera and its latest state.
type Camera struct {
	ID    CameraID    `json:"id"`
	Name  string      `json:"name"`
	Group string      `json:"group"`
	State CameraState `json:"state"`
	// Provisional means that a device other than the enrolled one uses the key; see ApproveDevice.
	Provisional bool `json:"provisional,omitempty"`
	// Withheld lists the capture times whose footage is uploaded only after ApproveFootage.
	Withheld     []TimeRange `json:"withheld,omitempty"`
	LastContact  Timestamp   `json:"last_contact,omitzero"`
	LastVideo    Timestamp   `json:"last_video,omitzero"`
	Position     *Position   `json:"position,omitempty"`
	BacklogBytes int64       `json:"backlog_bytes,omitempty"`
	SpoolFull    bool        `json:"spool_full,omitempty"`
}

// CameraList is one page of cameras.
type CameraList struct {
	Cameras []Camera `json:"cameras"`
	// TotalCount is the number of cameras that match the filter, on all pages.
	TotalCount int `json:"total_count"`
}

// CameraFilter selects and orders cameras. The zero value lists all of them by name.
type CameraFilter struct {
	// Name matches the whole name, and Search any part of the name or group. Both ignore case.
	Name, Search string
	Group        string
	State        CameraState
	// SilentFor selects cameras with no contact for at least this long.
	SilentFor       time.Duration
	MinBacklogBytes int64
	SpoolFull       bool
	// NeedsApproval selects cameras with a provisional device or withheld footage.
	NeedsApproval bool
	// Sort is "name", "id", "last_contact" (oldest first) or "backlog" (largest first).
	Sort          string
	Offset, Limit int
}

// NewCamera describes a camera to register. An empty Group means "default".
type NewCamera struct {
	Name  string `json:"name"`
	Group string `json:"group,omitempty"`
}

// AddCamerasRequest is the body of AddCameras.
type AddCamerasRequest struct {
	Cameras []NewCamera `json:"cameras"`
}

// CameraKey is a camera with its new stream key. The cluster does not keep the key.
type CameraKey struct {
	ID        CameraID `json:"id"`
	Name      string   `json:"name"`
	Group     string   `json:"group"`
	StreamKey string   `json:"stream_key"`
}

// ImportResult reports what adding or importing cameras changed.
type ImportResult struct {
	// Added is in the order of the request. A dry run leaves ID and StreamKey empty.
	Added          []CameraKey `json:"added"`
	UpdatedCount   int         `json:"updated_count"`
	UnchangedCount int         `json:"unchanged_count"`
	// Interrupted is the failure that stopped the operation after the changes listed here.
	Interrupted string `json:"interrupted,omitempty"`
}

// CameraUpdate changes the fields that are not empty.
type CameraUpdate struct {
	Name  string `json:"name,omitempty"`
	Group string `json:"group,omitempty"`
}

// RevokeRequest is the body of a revocation.
type RevokeRequest struct {
	Cameras []CameraID `json:"cameras"`
}

// RevokeResult lists the cameras whose keys an unreachable node may still accept.
type RevokeResult struct {
	Pending []CameraID `json:"pending"`
}

// AddCameras registers cameras and returns their stream keys in the same order. It adds none if a
// name is invalid or in use. If the cluster fails midway, it returns the keys issued and an error.
func (c *Client) AddCameras(ctx context.Context, cameras ...NewCamera) ([]CameraKey, error) {
	result, err := c.fetchImportResult(ctx, newRequest(http.MethodPost, "/cameras", AddCamerasRequest{cameras}))
	return result.Added, err
}

// ImportCameras adds and regroups the cameras of a CSV file. It changes nothing if dryRun is set or
// a row is invalid. If the cluster fails midway, it returns the keys issued and an error.
func (c *Client) ImportCameras(ctx context.Context, csv []byte, dryRun bool) (ImportResult, error) {
	r := newRequest(http.MethodPost, "/cameras/import", nil)
	r.query, r.contentType, r.body = url.Values{"dry_run": {strconv.FormatBool(dryRun)}}, "text/csv", csv
	return c.fetchImportResult(ctx, r)
}

func (c *Client) fetchImportResult(ctx context.Context, r request) (ImportResult, error) {
	result, err := fetchJSON[ImportResult](ctx, c, r)
	if result.Interrupted != "" {
		err = &apierror.Error{Code: apierror.Unavailable, Message: result.Interrupted}
	}
	return result, err
}

// ListCameras returns the cameras in the caller's groups that match filter.
func (c *Client) ListCameras(ctx context.Context, filter CameraFilter) (CameraList, error) {
	query := url.Values{}
	setParameter(query, "name", filter.Name)
	setParameter(query, "search", filter.Search)
	setParameter(query, "group", filter.Group)
	setParameter(query, "state", filter.State)
	setParameter(query, "silent_for", filter.SilentFor)
	setParameter(query, "min_backlog_bytes", filter.MinBacklogBytes)
	setParameter(query, "spool_full", filter.SpoolFull)
	setParameter(query, "needs_approval", filter.NeedsApproval)
	setParameter(query, "sort", filter.Sort)
	setParameter(query, "offset", filter.Offset)
	setParameter(query, "limit", filter.Limit)
	return fetchJSON[CameraList](ctx, c, newQuery("/cameras", query))
}

// UpdateCamera renames a camera or moves it to another group.
func (c *Client) UpdateCamera(ctx context.Context, camera CameraID, update CameraUpdate) (Camera, error) {
	return fetchJSON[Camera](ctx, c, newRequest(http.MethodPatch, formatCameraPath(camera, ""), update))
}

// RotateKey replaces a camera's stream key, whether or not it was revoked.
func (c *Client) RotateKey(ctx context.Context, camera CameraID) (CameraKey, error) {
	return fetchJSON[CameraKey](ctx, c, newRequest(http.MethodPost, formatCameraPath(camera, "/rotate"), nil))
}

// RevokeCameras revokes stream keys and returns nil once no node can accept them. It tries another
// node after a failure, a pending result or 300 ms without a response, until ctx ends.
func (c *Client) RevokeCameras(ctx context.Context, cameras ...CameraID) error {
	var lastError error
	for {
		r := newRequest(http.MethodPost, "/cameras/revoke", RevokeRequest{cameras})
		r.idempotent = true
		result, err := fetchJSON[RevokeResult](ctx, c, r)
		apiError, isAPIError := errors.AsType[*apierror.Error](err)
		switch {
		case isAPIError && apiError.Code != apierror.Unavailable:
			return err
		case err == nil && len(result.Pending) == 0:
			return nil
		case err == nil:
			cameras = result.Pending
			lastError = fmt.Errorf("revocation of cameras %v is pending: every reachable node refuses their keys, but an unreachable node may not", cameras)
			baseURLs := c.addresses()
			c.preferAddress(baseURLs[1%len(baseURLs)])
		case ctx.Err() == nil:
			lastError = err
		}
		select {
		case <-ctx.Done():
			return errors.Join(lastError, ctx.Err())
		case <-time.After(revokeRetryInterval):
		}
	}
}

// ApproveDevice enrolls the provisional device of a camera instead of the earlier one.
func (c *Client) ApproveDevice(ctx context.Context, camera CameraID) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatCameraPath(camera, "/approve-device"), nil))
}

// ApproveFootage lets a camera upload what it captured while its key was revoked.
func (c *Client) ApproveFootage(ctx context.Context, camera CameraID) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatCameraPath(camera, "/approve-footage"), nil))
}

func formatCameraPath(camera CameraID, suffix string) string {
	return fmt.Sprintf("/cameras/%d%s", camera, suffix)
}

// setParameter adds value to query unless it is the zero value.
func setParameter[T comparable](query url.Values, name string, value T) {
	var zero T
	if value != zero {
		query.Set(name, fmt.Sprint(value))
	}
}

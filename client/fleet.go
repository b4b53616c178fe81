package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/fieldcam/client/apierror"
)

// revokeRetryInterval is the pause between two rounds of RevokeCameras.
const revokeRetryInterval = 25 * time.Millisecond

// NewCamera describes a camera to register. An empty Group means "default".
type NewCamera struct {
	Name       string `json:"name"`
	Group      string `json:"group,omitempty"`
	ExternalID string `json:"external_id,omitempty"`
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
	// PushURLs replaces StreamKey for a camera that pushes to gateways. A pulled camera has neither.
	PushURLs *PushURLs `json:"push_urls,omitempty"`
	// Pending means that an unreachable node may still accept the key that this one replaces.
	Pending bool `json:"pending,omitempty"`
}

// CameraMove is a camera that an import moves to another group.
type CameraMove struct {
	ID       CameraID `json:"id"`
	Name     string   `json:"name"`
	OldGroup string   `json:"old_group"`
	Group    string   `json:"group"`
}

// ImportResult reports what adding or importing cameras changed.
type ImportResult struct {
	// Added is in the order of the request. A dry run leaves ID and StreamKey empty.
	Added          []CameraKey  `json:"added"`
	Moved          []CameraMove `json:"moved,omitempty"`
	UpdatedCount   int          `json:"updated_count"`
	UnchangedCount int          `json:"unchanged_count"`
	// ExternalIDCount is the number of registered cameras that get a new external ID. UpdatedCount has those and Moved.
	ExternalIDCount int `json:"external_id_count,omitempty"`
	// NewGroups are the groups that had no camera before, among which a misspelled one shows.
	NewGroups []string `json:"new_groups,omitempty"`
	// IgnoredColumns are the headings of a CSV file that are not the name, the group or the external ID.
	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	// PreviewDigest identifies the changes of a dry run. An import with it makes these changes or none.
	PreviewDigest string `json:"preview_digest,omitempty"`
	// UnusedKeyCameras lists, in a dry run, the file's registered cameras whose key no device has used.
	UnusedKeyCameras []CameraID `json:"unused_key_cameras,omitempty"`
	// Interrupted is the failure that stopped the operation after the changes listed here.
	Interrupted string `json:"interrupted,omitempty"`
}

// MaxReissuedKeys is the largest number of cameras in one ReissueRequest.
const MaxReissuedKeys = 5000

// ReissueRequest is the body of ReissueKeys.
type ReissueRequest struct {
	Cameras []CameraID `json:"cameras"`
}

// ReissueResult holds the new keys of the cameras that were not skipped.
type ReissueResult struct {
	Keys []CameraKey `json:"keys"`
	// Interrupted is the failure that kept the other cameras from getting a key.
	Interrupted string `json:"interrupted,omitempty"`
}

// CameraUpdate changes the fields that are not empty.
type CameraUpdate struct {
	Name  string `json:"name,omitempty"`
	Group string `json:"group,omitempty"`
	// An empty ExternalID removes it.
	ExternalID *string `json:"external_id,omitempty"`
}

// DeleteCamerasRequest is the body of DeleteCameras.
type DeleteCamerasRequest struct {
	Cameras []CameraID `json:"cameras"`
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
	return result, cmp.Or(err, convertInterruption(result.Interrupted))
}

func convertInterruption(message string) error {
	if message == "" {
		return nil
	}
	return &apierror.Error{Code: apierror.Unavailable, Message: message}
}

// UpdateCamera renames a camera or moves it to another group.
func (c *Client) UpdateCamera(ctx context.Context, camera CameraID, update CameraUpdate) (Camera, error) {
	return fetchJSON[Camera](ctx, c, newRequest(http.MethodPatch, formatCameraPath(camera, ""), update))
}

// DeleteCameras deletes all of cameras or none. Each must be revoked or never connected, and have
// neither saved footage nor a legal hold.
func (c *Client) DeleteCameras(ctx context.Context, cameras ...CameraID) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, "/cameras/delete", DeleteCamerasRequest{cameras}))
}

// RotateKey replaces a camera's stream key, whether or not it was revoked.
func (c *Client) RotateKey(ctx context.Context, camera CameraID) (CameraKey, error) {
	return fetchJSON[CameraKey](ctx, c, newRequest(http.MethodPost, formatCameraPath(camera, "/rotate"), nil))
}

// ReissueKeys replaces lost stream keys. It skips each camera whose key is revoked or was used by a
// device. If the cluster fails midway, it returns the keys issued and an error.
func (c *Client) ReissueKeys(ctx context.Context, cameras ...CameraID) (keys []CameraKey, err error) {
	for batch := range slices.Chunk(cameras, MaxReissuedKeys) {
		result, err := fetchJSON[ReissueResult](ctx, c, newRequest(http.MethodPost, "/cameras/reissue-keys", ReissueRequest{batch}))
		keys = append(keys, result.Keys...)
		if err := cmp.Or(err, convertInterruption(result.Interrupted)); err != nil {
			return keys, err
		}
	}
	return keys, nil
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
			lastError = fmt.Errorf("revocation of cameras %v is pending: "+
				"every reachable node refuses their keys, but an unreachable node may not", cameras)
			c.avoidAddress(c.addresses()[0])
		case ctx.Err() == nil:
			lastError = err
		}
		select {
		case <-ctx.Done():
			return errors.Join(lastError, fmt.Errorf("the revocation is unconfirmed and may have taken effect; repeat it to find out: %w", ctx.Err()))
		case <-time.After(revokeRetryInterval):
		}
	}
}

// ApproveDevice enrolls a provisional device instead of the camera's earlier one. device may be
// empty if the camera has exactly one.
func (c *Client) ApproveDevice(ctx context.Context, camera CameraID, device string) error {
	r := newRequest(http.MethodPost, formatCameraPath(camera, "/approve-device"), nil)
	r.query = url.Values{"device": {device}}
	return c.sendCommand(ctx, r)
}

// ApproveFootage lets a camera upload what it captured while its key was revoked.
func (c *Client) ApproveFootage(ctx context.Context, camera CameraID) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, formatCameraPath(camera, "/approve-footage"), nil))
}

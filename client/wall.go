package client

import (
	"context"
	"net/http"
	"net/url"
)

// MaxLayoutCameraCount is the most tiles of a wall.
const MaxLayoutCameraCount = 64

// Layout is a wall that an account has saved for itself.
type Layout struct {
	// Name has 1 to 60 characters. Case is ignored.
	Name    string     `json:"name"`
	Cameras []CameraID `json:"cameras"`
	// Enlarged is one of Cameras, or zero.
	Enlarged CameraID `json:"enlarged,omitempty"`
}

// LayoutList is the response of ListLayouts.
type LayoutList struct {
	Layouts []Layout `json:"layouts"`
}

// Snapshot is the body of RecordSnapshot.
type Snapshot struct {
	// Time is that of the picture.
	Time Timestamp `json:"time"`
	// SHA256 is the digest of the file, in lower-case hexadecimal.
	SHA256 string `json:"sha256"`
}

// ListLayouts returns the caller's layouts by name, without the cameras that it may no longer see.
func (c *Client) ListLayouts(ctx context.Context) ([]Layout, error) {
	list, err := fetchJSON[LayoutList](ctx, c, newQuery("/layouts", nil))
	return list.Layouts, err
}

// SaveLayout adds a layout, or replaces the one of that name. An account has at most 32.
func (c *Client) SaveLayout(ctx context.Context, layout Layout) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, "/layouts", layout))
}

// DeleteLayout deletes one of the caller's layouts.
func (c *Client) DeleteLayout(ctx context.Context, name string) error {
	r := newRequest(http.MethodDelete, "/layouts", nil)
	r.query = url.Values{"name": {name}}
	return c.sendCommand(ctx, r)
}

// RecordSnapshot tells the audit log that the caller is saving a picture of camera as a file.
func (c *Client) RecordSnapshot(ctx context.Context, camera CameraID, snapshot Snapshot) error {
	return c.sendCommand(ctx, newRepeatableRequest(formatCameraPath(camera, "/snapshots"), snapshot))
}

package client

import (
	"context"
	"net/http"
)

// MaxMovedCameras is the most cameras of one MoveCameras.
const MaxMovedCameras = 5000

// MoveCamerasRequest is the body of MoveCameras.
type MoveCamerasRequest struct {
	Cameras []CameraID `json:"cameras"`
	Group   string     `json:"group"`
}

// MoveCameras moves all of cameras to group, or none.
func (c *Client) MoveCameras(ctx context.Context, group string, cameras ...CameraID) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, "/cameras/move", MoveCamerasRequest{Cameras: cameras, Group: group}))
}

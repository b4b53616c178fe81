// Package control is the agent's local interface: HTTP on a Unix socket, which serves the agent's
// status, takes alerts and bookmarks and says what becomes of them, plays the dispatchers' speech, and tells the encoder its
// bitrate target and when to send a keyframe.
//
// A Server is safe for concurrent use, and no client can block its callers. The package imports
// media, wire and speech.
package control

import (
	"cmp"
	"path/filepath"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The paths that a Server serves.
const (
	StatusPath  = "/v1/status"
	EncoderPath = "/v1/encoder"
	EventsPath  = "/v1/events"
)

// SocketPath returns the default path of the socket of a camera. cameraName is empty without a vehicle file.
func SocketPath(spoolDirectory, cameraName string) string {
	return filepath.Join(spoolDirectory, cmp.Or(cameraName, "agent")+".sock")
}

// Status is the response at StatusPath.
type Status struct {
	// Name is the camera's name in the vehicle file.
	Name        string         `json:"name,omitempty"`
	Camera      media.CameraID `json:"camera"`
	Connected   bool           `json:"connected"`
	Epoch       media.Epoch    `json:"epoch"`
	Provisional bool           `json:"provisional"`
	// Refusal is why the cluster refused the latest handshake.
	Refusal string `json:"refusal,omitempty"`
	// ReceivingVideo is true if the source gave a frame in the last few seconds.
	ReceivingVideo bool   `json:"receiving_video"`
	SourceError    string `json:"source_error,omitempty"`
	LowSourceError string `json:"low_source_error,omitempty"`
	AudioError     string `json:"audio_error,omitempty"`
	wire.AgentStatus
	// WithheldFrames wait for a supervisor's approval.
	WithheldFrames int `json:"withheld_frames"`
	// UnreadableFrames are in segments whose reads have failed for a minute.
	UnreadableFrames int    `json:"unreadable_frames,omitempty"`
	SpoolBytes       int64  `json:"spool_bytes"`
	SpoolLimitBytes  int64  `json:"spool_limit_bytes"`
	SpoolError       string `json:"spool_error,omitempty"`
	// FrameRefusal is why the cluster refused the latest of RefusedFrames.
	FrameRefusal string `json:"frame_refusal,omitempty"`
	// SendErrors says, by modem, why one that is down reaches no node.
	SendErrors     map[string]string `json:"send_errors,omitempty"`
	OrphanedSpools []OrphanedSpool   `json:"orphaned_spools,omitempty"`
	UploadState    UploadState       `json:"upload"`
	// Speaker is the dispatcher who is talking to the unit.
	Speaker string `json:"speaker,omitempty"`
	// Alerts has the newest alerts of this camera, oldest first.
	Alerts []Alert `json:"alerts,omitempty"`
}

// UploadState says how the agent follows its upload policy.
type UploadState struct {
	// Deferral and Override are the names of a wire.DeferralReason and a wire.OverrideReason.
	Deferral string `json:"deferral,omitempty"`
	Override string `json:"override,omitempty"`
	IsIdle   bool   `json:"idle"`
	// RequestedBytes is what is left to upload of the footage requests.
	RequestedBytes int64 `json:"requested_bytes"`
	// Budgets lists the modems that have one.
	Budgets []ModemBudget `json:"budgets,omitempty"`
}

// ModemBudget is a modem's traffic in this month, for all cameras of the vehicle.
type ModemBudget struct {
	Name       string `json:"name"`
	UsedBytes  int64  `json:"used_bytes"`
	LimitBytes int64  `json:"limit_bytes"`
}

// OrphanedSpool has the backlog of a camera that is no longer configured on this device.
type OrphanedSpool struct {
	ID           media.SpoolID `json:"-"`
	Directory    string        `json:"directory"`
	Camera       string        `json:"camera"`
	BacklogBytes int64         `json:"backlog_bytes"`
}

// EncoderCommand is one line of the JSON Lines stream at EncoderPath.
type EncoderCommand struct {
	BitrateKbps int `json:"bitrate_kbps"`
	// Keyframe asks for the next frame to be a keyframe.
	Keyframe bool `json:"keyframe"`
}

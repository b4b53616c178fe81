package upgrade

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
)

// Level is how well one camera works.
type Level uint8

// The levels, from worst to best.
const (
	LevelOffline Level = iota
	LevelConnected
	// LevelStreaming is that of a connected camera whose video reaches the spool and, unless its upload is deferred, is acknowledged.
	LevelStreaming
)

// Levels has each camera of the vehicle.
type Levels map[media.CameraID]Level

// isAtLeast reports whether a camera is connected, and none works worse than in baseline. A camera that has since left the
// vehicle's file does not count.
func (l Levels) isAtLeast(baseline Levels) (isAnyConnected bool) {
	for camera, level := range l {
		if level < baseline[camera] {
			return false
		}
		isAnyConnected = isAnyConnected || level >= LevelConnected
	}
	return isAnyConnected
}

// Health is the agent's state at one moment.
type Health struct {
	Levels Levels `json:"levels"`
	// NotRecording has the cameras whose video does not reach the spool.
	NotRecording []media.CameraID `json:"not_recording,omitempty"`
	// IsInUse is set while a connected camera is watched, or has an open alert or a talk.
	IsInUse bool `json:"-"`
	// IsStreamInUse is set if such a camera also streams.
	IsStreamInUse bool `json:"stream_in_use,omitempty"`
	// Obstacle says why the agent must not stop now, if there is a further reason.
	Obstacle         string `json:"-"`
	HasUnmeteredLink bool   `json:"-"`
}

// describeObstacle returns "" if the agent may switch to another release now.
func (h Health) describeObstacle() string {
	switch {
	case h.IsInUse:
		return "a camera is watched or has an open alert"
	case !h.Levels.isAtLeast(nil):
		return "no camera is connected"
	case !slices.Contains(slices.Collect(maps.Values(h.Levels)), LevelStreaming):
		return "no camera streams, so a trial would prove nothing"
	}
	return h.Obstacle
}

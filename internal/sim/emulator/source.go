package emulator

import (
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/plan"
)

// Source is a camera's encoder.
type Source interface {
	// Restart is called at the start of each agent run. The next sample is a keyframe captured at start.
	Restart(start media.Instant)
	// NextCaptureTime returns the capture time of the next sample, or media.Never after the last.
	NextCaptureTime() media.Instant
	NextSample() core.Sample
	// SetTarget and RequestKeyframe pass on the agent's encoder control. A source may ignore them.
	SetTarget(now media.Instant, kbps float64)
	RequestKeyframe()
}

type modelSource struct {
	*encoder.Camera
	captureEnd media.Instant
}

// NewModelSource returns the models of a camera's encoders as a Source that captures until captureEnd.
func NewModelSource(camera *plan.Camera, captureEnd media.Instant) Source {
	return &modelSource{encoder.NewCamera(camera.Encoder, camera.Tracks, 0), captureEnd}
}

func (s *modelSource) NextCaptureTime() media.Instant {
	if next := s.Camera.NextCaptureTime(); next < s.captureEnd {
		return next
	}
	return media.Never
}

func (s *modelSource) NextSample() core.Sample {
	frame := s.NextFrame()
	return core.Sample{Track: frame.Track, Keyframe: frame.IsKeyframe, Captured: frame.CaptureTime, Payload: frame.Payload()}
}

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
	// alerts are the presses that have yet to happen. They may follow captureEnd.
	alerts []*plan.Alert
}

// NewModelSource returns the models of a camera's encoders as a Source that captures until captureEnd.
func NewModelSource(camera *plan.Camera, captureEnd media.Instant) Source {
	return &modelSource{encoder.NewCamera(camera.Encoder, camera.Tracks, 0), captureEnd, camera.Alerts}
}

func (s *modelSource) NextCaptureTime() media.Instant {
	if len(s.alerts) > 0 {
		return min(s.alerts[0].Time, s.getNextFrameTime())
	}
	return s.getNextFrameTime()
}

func (s *modelSource) getNextFrameTime() media.Instant {
	if next := s.Camera.NextCaptureTime(); next < s.captureEnd {
		return next
	}
	return media.Never
}

func (s *modelSource) NextSample() core.Sample {
	if len(s.alerts) > 0 && s.alerts[0].Time <= s.getNextFrameTime() {
		alert := s.alerts[0]
		s.alerts = s.alerts[1:]
		marker := media.Marker{Kind: media.MarkerAlert, PressID: alert.GetPressID()}
		return core.Sample{Track: media.TrackEvent, Keyframe: true, Captured: alert.Time, Payload: marker.Encode()}
	}
	return newSample(s.NextFrame())
}

func newSample(frame encoder.Frame) core.Sample {
	return core.Sample{Track: frame.Track, Keyframe: frame.IsKeyframe, Captured: frame.CaptureTime, Payload: frame.Payload()}
}

package source

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxLatencyDifference is the most by which two encoders of a camera differ. Sender reports that imply more do not share a clock.
	maxLatencyDifference = 500 * time.Millisecond
	// maxAlignmentStep is below the shortest audio frame, so that capture times still rise.
	maxAlignmentStep = 2 * time.Millisecond
)

// Aligner puts a camera's main and low sources on one timeline. Each is dated by its own arrival, so
// the one with the higher latency is dated later than the other. Where both give the camera's clock,
// that one is moved back, with its audio.
type Aligner struct{ main, low alignedSource }

type alignedSource struct {
	// captured and cameraTime are those of the latest picture, before the shift.
	captured   media.Instant
	cameraTime time.Time
	shift      time.Duration
}

// AlignFrame returns the capture time of the next frame of either source.
func (a *Aligner) AlignFrame(frame Frame) media.Instant {
	own, other := &a.main, &a.low
	if frame.Track == media.TrackLowVideo {
		own, other = other, own
	}
	if frame.Track.IsVideo() {
		step := min(frame.Captured.Sub(own.captured)/slewDivisor, maxAlignmentStep)
		own.captured, own.cameraTime = frame.Captured, frame.cameraTime
		own.shift += min(max(own.measureExcessLatency(other)-own.shift, -step), step)
	}
	return frame.Captured.Add(-own.shift)
}

func (s *alignedSource) measureExcessLatency(other *alignedSource) time.Duration {
	elapsed := s.captured.Sub(other.captured)
	excess := elapsed - s.cameraTime.Sub(other.cameraTime)
	if s.cameraTime.IsZero() || other.cameraTime.IsZero() || elapsed > readTimeout || excess > maxLatencyDifference {
		return 0
	}
	return max(excess, 0)
}

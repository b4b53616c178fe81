package whep

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minFrameStep separates the timestamps of two frames of a track.
	minFrameStep = time.Millisecond
	// maxLag is how far a frame may be dated behind the session's clock. Only a step of the camera's clock exceeds it for long.
	maxLag = 5 * time.Second
)

// presentationClock gives frames the intervals of their capture, but never a time ahead of their sending. A join's
// cached GOP therefore neither delays a player nor misleads its jitter buffer: see journal/whep.md. The zero value has dated no frame.
type presentationClock struct {
	// origin is the presentation time that is dated zero.
	origin   media.Timestamp
	earliest [media.TrackCount]time.Duration
}

// dateFrame returns the time of a frame that is sent at elapsed. Both count from the start of the session.
func (c *presentationClock) dateFrame(frame *media.Frame, elapsed time.Duration) time.Duration {
	presentedAt := frame.CaptureTime.Add(frame.PresentationOffset)
	if lag := elapsed - presentedAt.Sub(c.origin); lag < 0 || lag > maxLag {
		c.origin = presentedAt.Add(-elapsed)
	}
	dated := max(presentedAt.Sub(c.origin), c.earliest[frame.Track])
	c.earliest[frame.Track] = dated + minFrameStep
	return dated
}

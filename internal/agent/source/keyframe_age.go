package source

import (
	"time"

	"example.com/fieldcam/internal/media/video"
)

// checkKeyframeAge reports errFewKeyframes until the next keyframe. An H.265 encoder with intra refresh sends only one.
func (s *stream) checkKeyframeAge(picture video.Picture, interval time.Duration) {
	// A longer interval is a pause or a jump of the timestamps.
	s.keyframeAge += min(max(interval, 0), maxLiveTimestampJump)
	if picture.IsKeyframe {
		if s.keyframeAge = 0; s.lacksKeyframe {
			s.lacksKeyframe = false
			s.setError(nil)
		}
	} else if s.keyframeAge > maxKeyframeAge && !s.lacksKeyframe {
		s.lacksKeyframe = true
		s.reportFailure(errFewKeyframes)
	}
}

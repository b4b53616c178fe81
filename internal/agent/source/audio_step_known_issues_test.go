//go:build knownissues

package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// Audio arrives muxDelay after the picture with the same timestamp, as in ffmpeg's MPEG-TS.
func TestKnownIssueAudioBeforeARemovedTimestampStepKeepsItsCaptureTime(t *testing.T) {
	const muxDelay, stepAt, step = 8 * testInterval, 5 * time.Second, 2 * time.Second
	addStep := func(nominal time.Duration) time.Duration { return nominal + nominal/stepAt*step }
	var s synchronizer
	for nominal := time.Duration(0); nominal < 2*stepAt; nominal += testInterval {
		frame := timedFrame{decodeTime: addStep(nominal), arrived: media.Instant(nominal), isFirst: nominal == 0, followsPicture: true}
		s.addFrame(new(frame))
		if nominal >= muxDelay {
			timestamp := addStep(nominal - muxDelay)
			frame.Track, frame.decodeTime, frame.videoTime, frame.isFirst = media.TrackAudio, timestamp, &timestamp, nominal == muxDelay
			s.addFrame(new(frame))
		}
	}
	require.Greater(t, len(s.datedAudio), 200)
	for index, frame := range s.datedAudio {
		require.Less(t, (frame.Captured.Sub(0) - time.Duration(index)*testInterval).Abs(), 100*time.Millisecond, "capture time error, index=%d", index)
	}
}

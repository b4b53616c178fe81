//go:build knownissues

package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestKnownIssueRescalingASlowClockLeavesAudioGaps(t *testing.T) {
	const packetDuration, maxAudioPause = 200 * time.Millisecond, 128 * time.Millisecond
	var s synchronizer
	for nominal := time.Duration(0); nominal < 15*time.Second; nominal += packetDuration {
		timestamp := nominal * 7 / 10
		frame := timedFrame{decodeTime: timestamp, arrived: media.Instant(nominal), isFirst: nominal == 0, followsPicture: true}
		s.addFrame(new(frame))
		frame.Track, frame.videoTime = media.TrackAudio, &timestamp
		s.addFrame(new(frame))
	}
	for index, frame := range s.datedAudio[1:] {
		require.LessOrEqual(t, frame.Captured.Sub(s.datedAudio[index].Captured)-packetDuration, maxAudioPause, "pause before audio frame %d", index+1)
	}
}

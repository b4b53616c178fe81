//go:build knownissues

package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// The source sends 5 frames a second, with timestamps in milliseconds on a 90 kHz clock.
func TestKnownIssueFirstFramesOfASlowClockAreAccurateOrEstimated(t *testing.T) {
	var s synchronizer
	for nominal := time.Duration(0); nominal < 15*time.Second; nominal += 200 * time.Millisecond {
		s.addFrame(&timedFrame{decodeTime: nominal / 90, arrived: media.Instant(nominal), isFirst: nominal == 0, followsPicture: true})
	}
	require.NotEmpty(t, s.pictures)
	for index, picture := range s.pictures {
		if !picture.IsTimeEstimated {
			require.LessOrEqual(t, picture.arrived.Sub(picture.Captured), stallTolerance, "capture time error of frame %d", index)
		}
	}
}

func TestKnownIssueLinkThatSlowsAfterTheOpeningIsTakenForASlowClock(t *testing.T) {
	var s synchronizer
	for nominal := time.Duration(0); nominal < 15*time.Second; nominal += testInterval {
		arrived := max(nominal, min(2*nominal, 6*time.Second)) // The delay grows to 3 s, and then the link recovers.
		s.addFrame(&timedFrame{decodeTime: nominal, arrived: media.Instant(arrived), isFirst: nominal == 0, followsPicture: true})
	}
	for index, picture := range s.pictures {
		if !picture.IsTimeEstimated {
			require.LessOrEqual(t, picture.Captured.Sub(0)-time.Duration(index)*testInterval, stallTolerance, "capture time error of frame %d", index)
		}
	}
}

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

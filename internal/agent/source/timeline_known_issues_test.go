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

func TestKnownIssueRescalingASlowClockKeepsThePresentationOrder(t *testing.T) {
	pictures := encodeReorderedPictures(t, 0, 0)
	for _, picture := range pictures {
		picture.arrived *= 2
	}
	presentationTimes := make([]media.Instant, len(pictures))
	origin := pictures[0].decodeTime + pictures[0].PresentationOffset
	for index, frame := range emitLivePictures(t, pictures) {
		presentationIndex := (pictures[index].decodeTime + pictures[index].PresentationOffset - origin) / testInterval
		presentationTimes[presentationIndex] = frame.Captured.Add(frame.PresentationOffset)
	}
	require.IsIncreasing(t, presentationTimes)
}

func TestKnownIssueShortStepOfRTPTimestampsWithBFramesIsRemoved(t *testing.T) {
	checkRTPTimestampStepIsRemoved(t, encodeReorderedPictures(t, 0, 0), -800*time.Millisecond)
}

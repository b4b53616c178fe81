package encoder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

func TestCameraInterleavesTracksAtTheirRates(t *testing.T) {
	const seconds = 64
	group := scenario.DefaultCameraGroup()
	group.LowBitrateKbps, group.LowFPS, group.AudioKbps = new(scenario.Fixed(250)), new(12.0), 32
	main := DrawConfig(group, 1)
	camera, mainOnly := NewCamera(main, DrawTracks(group, main), 0), New(main, 0)
	var frameCounts, byteCounts [media.TrackCount]int
	var previous, previousMain Frame
	for camera.NextCaptureTime() < media.Instant(seconds*time.Second) {
		frame := camera.NextFrame()
		require.GreaterOrEqual(t, frame.CaptureTime, previous.CaptureTime)
		switch frame.Track {
		case media.TrackVideo:
			require.Equal(t, mainOnly.NextFrame(), frame)
			previousMain = frame
		case media.TrackLowVideo:
			require.Equal(t, previousMain.CaptureTime, frame.CaptureTime)
		}
		frameCounts[frame.Track]++
		byteCounts[frame.Track] += len(frame.Payload())
		previous = frame
	}
	assert.Equal(t, 12*seconds, frameCounts[media.TrackLowVideo])
	assert.Equal(t, 1000, frameCounts[media.TrackAudio])
	assert.InEpsilon(t, 250, byteCounts[media.TrackLowVideo]*8/1000/seconds, 0.05)
	assert.Equal(t, 32, byteCounts[media.TrackAudio]*8/1000/seconds)
}

package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// A frame that reaches the agent late shortens the step after it, which is then no measure of the frame interval.
func TestNewIncarnationSoonAfterALateFrameLosesNoPicture(t *testing.T) {
	const lateIndex, jumpIndex = 11, 13
	frames, _ := encodeClip(t, "96x64", "bframes=0", 0)
	for index := range frames {
		frames[index].CaptureTime = testStart.Add(time.Duration(index) * 125 * time.Millisecond)
		if index >= jumpIndex {
			frames[index].Sequence = media.NewSequence(9, uint32(index))
		}
	}
	frames[lateIndex].CaptureTime = frames[lateIndex].CaptureTime.Add(50 * time.Millisecond)
	_, manifest := extractArchive(t, buildArchive(t, frames))
	require.Zero(t, manifest.Cameras[0].UndecodableFrameCount)
}

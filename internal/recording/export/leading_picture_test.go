package export

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestPictureThatIsPresentedBeforeItsIDRPictureIsExported(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=0", 0)
	frames[2].PresentationOffset = -400 * time.Millisecond
	_, manifest := extractArchive(t, buildArchive(t, frames))
	require.Zero(t, manifest.Cameras[0].UndecodableFrameCount)
}

func TestPictureOfALaterGOPDoesNotLeadTheFirstKeyframe(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=2:b-adapt=0:open-gop=1:keyint=6:min-keyint=6", 0)
	findNextKeyframe := func() int {
		index := 1 + slices.IndexFunc(frames[1:], func(frame media.Frame) bool { return frame.IsKeyframe() })
		require.Positive(t, index)
		return index
	}
	frames = frames[findNextKeyframe():]
	lastIndex := findNextKeyframe() + 1
	frames[lastIndex].PresentationOffset = -10 * time.Minute
	var filter PictureFilter
	for index := range lastIndex {
		filter.AcceptFrame(&frames[index])
	}
	require.True(t, filter.AcceptFrame(&frames[lastIndex]))
}

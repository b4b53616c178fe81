package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPictureOfAnotherTrackIsDisplayedOnlyIfItIsProvablyNotOlder(t *testing.T) {
	newPicture := func(track Track, captureMs, earliestMs int64) Picture {
		return Picture{
			Track: track, CaptureTime: Timestamp(captureMs * 1e3), IsTimeSettled: true,
			EarliestCapture: Instant(earliestMs * 1e6), ReceivedAt: Instant(2 * time.Second), SourceDelay: 300 * time.Millisecond,
		}
	}
	displayed, leading := newPicture(TrackLowVideo, 0, 0), newPicture(TrackVideo, 300, 300)
	assert.True(t, newPicture(TrackLowVideo, -1, -1).Replaces(displayed), "same track")
	assert.True(t, leading.Replaces(displayed))
	assert.False(t, newPicture(TrackVideo, 299, 299).Replaces(displayed), "lead below the source delay")
	assert.False(t, newPicture(TrackVideo, 5000, 100).Replaces(displayed), "clock stepped forward")
	assert.False(t, newPicture(TrackVideo, 100, 1900).Replaces(displayed), "age bound tightened")
	assert.True(t, newPicture(TrackVideo, -5000, 2001).Replaces(displayed), "captured after the displayed picture arrived")

	unsettled, earlierRun := displayed, displayed
	unsettled.IsTimeSettled, earlierRun.Run = false, 1
	assert.False(t, leading.Replaces(unsettled))
	assert.False(t, leading.Replaces(earlierRun))
}

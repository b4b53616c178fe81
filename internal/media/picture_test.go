package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPictureWithAnEarlierTimeIsDisplayedOnlyIfItIsProvablyNewer(t *testing.T) {
	const second = Instant(time.Second)
	displayed := Picture{Track: TrackLowVideo, CaptureTime: 1000, EarliestCapture: 5 * second, ReceivedAt: 10 * second}
	assert.False(t, Picture{Track: TrackVideo, CaptureTime: 900, EarliestCapture: 9 * second}.Replaces(displayed))
	assert.True(t, Picture{Track: TrackVideo, CaptureTime: 900, EarliestCapture: 11 * second}.Replaces(displayed))
}

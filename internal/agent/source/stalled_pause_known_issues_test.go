//go:build knownissues

package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// The last frames before the pause arrive together with the first one after it.
func TestKnownIssuePauseWithinADeliveryStallKeepsOrMarksTheCaptureTimes(t *testing.T) {
	const interval, pause, firstStalledIndex, resumedIndex = 100 * time.Millisecond, 1800 * time.Millisecond, 3, 5
	var s synchronizer
	for index := range 60 {
		frame := timedFrame{decodeTime: time.Duration(index) * interval, isFirst: index == 0}
		if index >= resumedIndex {
			frame.decodeTime += pause
		}
		if frame.arrived = media.Instant(frame.decodeTime); index >= firstStalledIndex {
			frame.arrived = max(frame.arrived, media.Instant(resumedIndex*interval+pause))
		}
		s.addFrame(&frame)
	}
	for index, picture := range s.pictures {
		if picture.isDated && !picture.IsTimeEstimated {
			require.Less(t, (picture.Captured.Sub(0) - picture.decodeTime).Abs(), picture.Uncertainty+interval, "capture time error, index=%d", index)
		}
	}
}

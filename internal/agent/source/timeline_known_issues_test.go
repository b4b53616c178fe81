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

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

func TestTimelineShowsLowRateVideoWithoutHidingABacklog(t *testing.T) {
	newRange := func(start, end media.Timestamp, state string) client.TimelineRange {
		return client.TimelineRange{TimeRange: client.TimeRange{Start: start, End: end}, State: state}
	}
	main := []client.TimelineRange{newRange(0, 20, "never_captured"), newRange(20, 30, "unknown"), newRange(30, 40, stateNotUploaded)}
	withLowRate := []client.TimelineRange{newRange(0, 5, "never_captured"), newRange(5, 35, stateLowRate), newRange(35, 40, stateNotUploaded)}
	require.Equal(t, []client.TimelineRange{newRange(0, 5, "never_captured"), newRange(5, 30, stateLowRate), newRange(30, 40, stateNotUploaded)},
		markLowRate(main, withLowRate))
}

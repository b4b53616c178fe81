package continuity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestPositionAtTheEndIsOmittedAndHidesNoMissingFrame(t *testing.T) {
	const end = 100
	var marker Marker
	for _, step := range []struct {
		frame               media.Frame
		isSelected, hasFlag bool
	}{
		{media.Frame{Sequence: 1, CaptureTime: 10, Flags: media.FlagKeyframe}, true, false},
		{media.Frame{Sequence: 2, CaptureTime: end - 1, Track: media.TrackPosition}, true, false},
		{media.Frame{Sequence: 3, CaptureTime: end, Track: media.TrackPosition}, false, false},
		{media.Frame{Sequence: 4, CaptureTime: 20}, true, true},
		{media.Frame{Sequence: 5, CaptureTime: 30}, true, false},
		{media.Frame{Sequence: 7, CaptureTime: end + 1, Track: media.TrackPosition}, false, false},
		{media.Frame{Sequence: 8, CaptureTime: 50}, true, false},
	} {
		require.Equal(t, step.isSelected, marker.SelectFrame(&step.frame, end), "sequence %d", step.frame.Sequence)
		require.Equal(t, step.hasFlag, step.frame.Flags&media.FlagContinuous != 0, "sequence %d", step.frame.Sequence)
	}
}

func TestEventIsSelectedIfItDescribesTimeBeforeTheEnd(t *testing.T) {
	pause := media.Pause{Times: media.TimeRange{Start: 90, End: 110}}
	event := media.Frame{Track: media.TrackEvent, CaptureTime: 109, Payload: pause.Encode()}
	require.True(t, new(Marker).SelectFrame(&event, 91))
	require.False(t, new(Marker).SelectFrame(&event, 90))
}

package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

func TestPressIsOpenedOnceWhileItsCamerasChange(t *testing.T) {
	formatAlerts := func(alerts []client.Event) (text string) {
		for _, alert := range alerts {
			text += fmt.Sprint(alert.Camera, alert.OtherCameras)
		}
		return text
	}
	var set AlertSet
	for _, step := range []struct {
		cameras                 []media.CameraID
		opened, updated, closed string
	}{
		{cameras: []media.CameraID{2}, opened: "2 []"},
		{cameras: []media.CameraID{1, 2, 3}, updated: "2 [1 3]"},
		{cameras: []media.CameraID{1, 1, 2, 2, 3}},
		{cameras: []media.CameraID{1, 3}, opened: "1 [3]", closed: "2 [1 3]"},
		{closed: "1 [3]"},
	} {
		update := set.ReplaceAlerts(convertSlice(step.cameras, func(camera media.CameraID) *audit.Event {
			return &audit.Event{Camera: camera, Marker: audit.MarkerReference{Press: 7}}
		}))
		require.Equal(t, []string{step.opened, step.updated, step.closed},
			[]string{formatAlerts(update.Opened), formatAlerts(update.Updated), formatAlerts(update.Closed)}, step.cameras)
	}
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

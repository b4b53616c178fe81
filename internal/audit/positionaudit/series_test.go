package positionaudit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func TestSearchSeriesAuditsEachCameraOnce(t *testing.T) {
	var cameras []*fleet.Camera
	for id := range media.CameraID(4001) {
		cameras = append(cameras, &fleet.Camera{ID: id + 1, Group: fmt.Sprint((id + 1) % 2)})
	}
	var set SeriesSet
	auditSearch := func(actor string, startSecond, endSecond time.Duration, cameraCount int) (events []audit.Event) {
		period := media.TimeRange{Start: media.Timestamp(0).Add(startSecond * time.Second), End: media.Timestamp(0).Add(endSecond * time.Second)}
		set.RecordSearch(audit.Event{Actor: actor}, store.Area{}, period, cameras[:cameraCount],
			func(_ *audit.Series, _ audit.Event, added []audit.Event) { events = added })
		return events
	}
	events, audited := auditSearch("desk1", 0, 15, 4000), map[media.CameraID]bool{}
	require.Len(t, events, 32)
	for _, event := range events {
		for _, id := range event.Cameras {
			require.Equal(t, fmt.Sprint(id%2), event.Group)
			audited[id] = true
		}
	}
	require.Len(t, audited, 4000)
	union := FormatSearch(media.TimeRange{End: media.Timestamp(0).Add(20 * time.Second)}, store.Area{})
	require.Equal(t, []audit.Event{{Actor: "desk1", Camera: 4001, Group: "1", Detail: union}}, auditSearch("desk1", 5, 20, 4001), "next step")
	require.Len(t, auditSearch("desk2", 5, 20, 2), 2, "another actor")
	require.Len(t, auditSearch("desk1", 5, 3600, 2), 2, "longer period")
	require.Len(t, auditSearch("desk1", 100, 115, 2), 2, "seek")
}

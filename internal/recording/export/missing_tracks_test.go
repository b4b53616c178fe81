package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func newTestRange(start, end time.Duration) media.TimeRange {
	return media.TimeRange{Start: testStart.Add(start), End: testStart.Add(end)}
}

func TestReportSaysThatEventsAndPositionsOfAnOfflineCameraMayBeMissing(t *testing.T) {
	offline := newTestRange(time.Minute, 2*time.Minute)
	report, _, manifest := exportReport(t, testRequest, Gap{offline, StateNotUploaded, media.TrackVideo})
	require.Contains(t, manifest.Cameras[0].Gaps, Gap{offline, StateNotUploaded, media.TrackEvent})
	require.Contains(t, report, "Alerts and bookmarks may be missing")
	require.Contains(t, report, "There is no GPS position")
	require.NotContains(t, report, "<p>None.</p>")
}

func TestTimesWithoutAFixAreListed(t *testing.T) {
	var track gpsTrack
	for _, second := range []time.Duration{-1, 10, 20, 50, 55} {
		track.fixes = append(track.fixes, fix{time: testStart.Add(second * time.Second)})
	}
	require.Equal(t, []media.TimeRange{newTestRange(20*time.Second, 50*time.Second), newTestRange(55*time.Second, 2*time.Minute)},
		track.listTimesWithoutFix(newTestRange(0, 2*time.Minute)))
}

func TestReportDoesNotBlameTheCameraForFutureTime(t *testing.T) {
	request := testRequest
	request.Range = newTestRange(0, 250*time.Hour)
	report, _, _ := exportReport(t, request, Gap{newTestRange(240*time.Hour, 250*time.Hour), StateNotUploaded, media.TrackVideo})
	require.Contains(t, report, "in the future")
	require.NotContains(t, report, "had not uploaded")
}

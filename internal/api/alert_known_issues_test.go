//go:build knownissues

package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

// A node of 8e56d09 stores the whole payload after the colon as the event's Detail, and sets no Marker.Press.
func TestKnownIssuePressThatAnEarlierReleaseRecordedOpensOneAlert(t *testing.T) {
	marker := media.Marker{Kind: media.MarkerAlert, Text: "help", PressID: 7}
	_, detail, _ := strings.Cut(string(marker.Encode()), ":")
	var alerts alertSet
	update := alerts.replaceAlerts([]*audit.Event{
		{Action: audit.ActionAlert, Camera: 1, Detail: detail, Marker: audit.MarkerReference{Number: 1, Time: 10}},
		{Action: audit.ActionAlert, Camera: 2, Detail: detail, Marker: audit.MarkerReference{Number: 5, Time: 10}},
	})
	require.Len(t, update.Opened, 1)
}

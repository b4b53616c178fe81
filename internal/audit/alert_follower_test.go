package audit

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

func TestAlertFollowerReadsEachChangeInAnyOrderOfArrival(t *testing.T) {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	runLog(t, log)
	follower := log.NewAlertFollower()
	insertAndRead := func(events ...Event) (changes []string) {
		_, err := log.database.insertBatch(eventBatch{Origin: index.NewOrigin(), Events: events})
		require.NoError(t, err)
		markers, _, err := follower.ReadChanges(t.Context(), 100)
		require.NoError(t, err)
		for _, marker := range markers {
			changes = append(changes, fmt.Sprint(marker.Added.Camera, " ", marker.Acknowledged != nil))
		}
		return changes
	}
	newEvent := func(action string, camera media.CameraID, at media.Timestamp, press media.PressID) Event {
		return Event{Action: action, Camera: camera, Time: at, Marker: MarkerReference{Number: 1, Time: 1, Press: press}}
	}
	_, err := log.database.insertBatch(eventBatch{Events: []Event{newEvent(ActionAlert, 1, 50, 0), newEvent(ActionAlert, 2, 200, 7)}})
	require.NoError(t, err)
	log.database.recentAlerts.takeReferences() // An earlier process has stored them.
	require.Equal(t, []string{"2 false"}, insertAndRead(newEvent(ActionBookmark, 9, 200, 0)), "the first search")
	require.Empty(t, insertAndRead())
	require.Equal(t, []string{"1 true"}, insertAndRead(newEvent(ActionAcknowledge, 1, 300, 0)), "an old alert")
	require.Empty(t, insertAndRead(newEvent(ActionAcknowledge, 4, 400, 0)))
	require.Equal(t, []string{"4 true"}, insertAndRead(newEvent(ActionAlert, 4, 150, 0)), "an alert that arrives after its acknowledgement")
	require.Contains(t, insertAndRead(newEvent(ActionAlert, 3, 200, 7)), "3 false")
	require.Equal(t, []string{"2 true", "3 true"}, insertAndRead(newEvent(ActionAcknowledge, 2, 500, 7)), "the cameras of one press")

	var burst []Event
	for camera := range media.CameraID(maxRecentAlerts + 10) {
		burst = append(burst, newEvent(ActionAlert, 100+camera, 600, 0))
	}
	require.Len(t, insertAndRead(burst...), len(burst)+4)
}

package audit

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
)

func TestMarkersAreTheSameForAnyOrderOfRepeatedEvents(t *testing.T) {
	first := Event{Time: 10, Action: ActionAlert, Camera: 1, Marker: MarkerReference{Number: 1, Time: 5}}
	acknowledgement := Event{Time: 20, Actor: "desk1", Action: ActionAcknowledge, Camera: 1, Marker: first.Marker}
	open := Event{Time: 30, Action: ActionAlert, Camera: 2, Marker: first.Marker}
	bookmark := Event{Time: 40, Action: ActionBookmark, Camera: 1, Marker: MarkerReference{Number: 2, Time: 3}}
	events := []Event{
		first, acknowledgement, open, bookmark,
		{Time: 21, Actor: "desk2", Action: ActionAcknowledge, Camera: 1, Marker: first.Marker},
		{Time: 22, Action: ActionAlert, Camera: 1, Marker: MarkerReference{Number: 1, Time: 6}},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		random.Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
		log := newFilledLog(t, events...)
		markers, err := log.database.listMarkers(1, media.TimeRange{End: 100}, 10)
		require.NoError(t, err)
		require.Equal(t, []Marker{{Added: bookmark}, {Added: first, Acknowledged: &acknowledgement}}, markers)
		require.Len(t, searchDetails(t, log, Query{Action: ActionAlert}), 2)
		alerts, _, err := log.database.getOpenAlerts()
		require.NoError(t, err)
		require.Equal(t, []*Event{&open}, alerts)
	}
}

func TestEveryUnacknowledgedAlertIsOpen(t *testing.T) {
	events := []Event{{Action: ActionAlert, Camera: 2, Marker: MarkerReference{Time: 1}}}
	for number := range uint64(160) {
		events = append(events, Event{Action: ActionAlert, Camera: 1, Marker: MarkerReference{Number: number, Time: 1}})
	}
	alerts, _, err := newFilledLog(t, events...).database.getOpenAlerts()
	require.NoError(t, err)
	require.Len(t, alerts, len(events))
	require.Contains(t, alerts, &events[0])
}

func TestPressIsListedOnceAndAcknowledgedOnEveryCameraForAnyOrder(t *testing.T) {
	newAlert := func(time media.Timestamp, camera media.CameraID, number uint64, press media.PressID) Event {
		return Event{Time: time, Action: ActionAlert, Camera: camera, Marker: MarkerReference{Number: number, Time: time, Press: press}}
	}
	front, rear, otherPress := newAlert(10, 1, 1, 7), newAlert(30, 2, 5, 7), newAlert(50, 3, 1, 8)
	acknowledgement := Event{Time: 20, Actor: "desk1", Action: ActionAcknowledge, Camera: 1, Marker: front.Marker}
	events := []Event{
		front, rear, otherPress, acknowledgement, newAlert(40, 1, 2, 7),
		{Time: 31, Actor: "desk2", Action: ActionAcknowledge, Camera: 2, Marker: rear.Marker},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		random.Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
		log := newFilledLog(t, events...)
		for _, added := range []Event{front, rear} {
			markers, err := log.database.listMarkers(added.Camera, media.TimeRange{End: 100}, 10)
			require.NoError(t, err)
			require.Equal(t, []Marker{{Added: added, Acknowledged: &acknowledgement}}, markers)
		}
		require.Len(t, searchDetails(t, log, Query{Action: ActionAlert}), 3)
		alerts, _, err := log.database.getOpenAlerts()
		require.NoError(t, err)
		require.Equal(t, []*Event{&otherPress}, alerts)
	}
}

func TestAlertIsQueuedBehindAFullQueueAndCommittedOnlyOnceSynced(t *testing.T) {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	for range maxQueuedEvents {
		log.Record(Event{})
	}
	ctx, cancel := context.WithTimeout(t.Context(), pollInterval)
	defer cancel()
	err := log.CommitEvents(ctx, Event{Action: ActionAlert, Detail: "help", Marker: MarkerReference{Number: 1}})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	runLog(t, log)
	require.NoError(t, log.CommitEvents(t.Context()))
	require.Equal(t, []string{"help"}, searchDetails(t, log, Query{Action: ActionAlert}))
}

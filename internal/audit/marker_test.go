package audit

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
		markers, err := log.ListMarkers(1, media.TimeRange{End: 100}, 10)
		require.NoError(t, err)
		require.Equal(t, []Marker{{Added: bookmark}, {Added: first, Acknowledged: &acknowledgement}}, markers)
		require.Len(t, searchDetails(t, log, Query{Action: ActionAlert}), 2)
		alerts, _, err := log.OpenAlerts()
		require.NoError(t, err)
		require.Equal(t, []Event{open}, alerts)
	}
}

func TestOneCamerasAlertsDoNotHideAnothers(t *testing.T) {
	events := []Event{{Action: ActionAlert, Camera: 2, Marker: MarkerReference{Time: 1}}}
	for number := range uint64(10 * maxOpenAlertsPerCamera) {
		events = append(events, Event{Action: ActionAlert, Camera: 1, Marker: MarkerReference{Number: number, Time: 1}})
	}
	alerts, _, err := newFilledLog(t, events...).OpenAlerts()
	require.NoError(t, err)
	require.Equal(t, events[:1], alerts[maxOpenAlertsPerCamera:])
}

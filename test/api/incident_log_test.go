package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// testIncidentLog kills a node, and so runs last on its cluster.
func (f fixture) testIncidentLog(t *testing.T) {
	ctx, now := t.Context(), client.NewTimestamp(time.Now())
	keys, err := f.admin.AddCameras(ctx, client.NewCamera{Name: "Engine 1", Group: "fire"}, client.NewCamera{Name: "Engine 2", Group: "fire"})
	require.NoError(t, err)
	var expected []client.IncidentEvent
	for index, age := range []time.Duration{time.Minute, 2 * time.Hour, 3 * time.Hour} {
		event, err := f.admin.AddEvent(ctx, keys[index%2].ID, client.NewEvent{Kind: client.EventBookmark, Text: "Smoke", Time: now.Add(-age)})
		require.NoError(t, err)
		expected = append(expected, client.IncidentEvent{Event: event})
	}
	heldTimes := client.TimeRange{Start: expected[2].Time, End: expected[2].Time.Add(time.Minute)}
	_, err = f.admin.AddHold(ctx, client.NewHold{CaseNumber: "27-1", Cameras: []client.CameraID{keys[0].ID}, TimeRange: heldTimes})
	require.NoError(t, err)
	require.NoError(t, f.admin.SetRetention(ctx, "fire", time.Hour, client.ConfirmDeletion))
	desk := f.newClient(t, 0, f.addUser(t, "fire-desk", viewer, "fire"))
	searchLog := func(caller *client.Client, filter client.IncidentFilter) client.IncidentPage {
		page, err := caller.SearchIncidentLog(ctx, filter, "", 0)
		require.NoError(t, err)
		return page
	}
	expected[1].FootageExpired = true
	require.Equal(t, expected, searchLog(desk, client.IncidentFilter{}).Events)
	expected[2].HoldCases = []string{"27-1"}
	require.Equal(t, expected, searchLog(f.admin, client.IncidentFilter{Text: "engine smoke"}).Events)

	admin := f.newClient(t, 0, f.Administrator.APIToken)
	_, err = admin.UpdateCamera(ctx, keys[0].ID, client.CameraUpdate{Name: "Ladder 9", Group: "patrol"})
	require.NoError(t, err)
	require.Len(t, searchLog(admin, client.IncidentFilter{Text: "ladder smoke"}).Events, 2)
	require.NoError(t, f.Kill(2))
	page := searchLog(desk, client.IncidentFilter{})
	require.Equal(t, expected[1:2], page.Events)
	require.Contains(t, page.UnreachableNodes, "node3")
}

package api_test

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

// followAlerts returns the first update of a stream, and a channel with its later changes.
func followAlerts(t testing.TB, apiClient *client.Client) (client.AlertUpdate, <-chan client.AlertUpdate) {
	updates := make(chan client.AlertUpdate, 16)
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		defer close(updates)
		isFirst := true
		for update, err := range apiClient.FollowAlerts(t.Context()) {
			if err == nil && (isFirst || len(update.Opened)+len(update.Closed) > 0) {
				updates <- update
			}
			isFirst = false
		}
	})
	return receiveUpdate(t, updates), updates
}

func receiveUpdate(t testing.TB, updates <-chan client.AlertUpdate) client.AlertUpdate {
	t.Helper()
	select {
	case update, isOpen := <-updates:
		require.True(t, isOpen, "the alert stream has ended")
		return update
	case <-time.After(waitTimeout):
		require.FailNow(t, "no alert update arrived")
		return client.AlertUpdate{}
	}
}

func TestAlertReachesItsGroupsAndSurvivesItsNode(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	camera := f.addPatrolCamera(t, "Unit 1")
	desk, outsider := f.newClient(t, 1, f.addUser(t, "desk1", viewer, "patrol")), f.newClient(t, 1, f.addUser(t, "desk2", viewer, "fire"))
	_, updates := followAlerts(t, desk)
	request := client.NewEvent{Kind: client.EventAlert, Text: "Shots fired", IdempotencyKey: "call 431"}
	_, err := desk.AddEvent(ctx, camera.ID, request)
	requireCode(t, apierror.Forbidden, err)
	alert, err := f.newClient(t, 0, f.Administrator.APIToken).AddEvent(ctx, camera.ID, request)
	require.NoError(t, err)
	require.Equal(t, []client.Event{alert}, receiveUpdate(t, updates).Opened)
	hidden, _ := followAlerts(t, outsider)
	require.Empty(t, hidden.Opened)

	require.NoError(t, f.Kill(0))
	_, err = f.admin.AddEvent(ctx, camera.ID, request)
	require.NoError(t, err)
	current, updates := followAlerts(t, f.newClient(t, 2, f.Administrator.APIToken))
	require.Equal(t, []client.Event{alert}, current.Opened)
	require.NoError(t, desk.AcknowledgeAlert(ctx, camera.ID, alert.ID))
	require.Equal(t, []client.Event{alert}, receiveUpdate(t, updates).Closed)

	w := f.newFirstNodeWorkstation(t, filepath.Join(f.Nodes()[1].DiskDirectory, "control"))
	w.runCommand("event bookmark id:1 Arrest --time 10m")
	require.Regexp(t, `(?s)bookmark +token:admin +- +Arrest.*alert +token:admin +desk1 +Shots fired`,
		w.runCommand("event list id:1 --start 1h"))
	require.Equal(t, "[]\n", w.runCommand("event open --json"))
	waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "desk1", Action: "alert.acknowledge"})
}

func TestAgentsAlertArrivesOnceAndKeepsItsTimeAcrossAnOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, w := f.addPatrolCamera(t, "214"), f.newWorkstation(t)
	spoolDirectory := createSpoolDirectory(t)
	stopAgent := startAgent(t, camera.StreamKey, spoolDirectory)
	f.waitForFootage(t, camera.ID)
	_, updates := followAlerts(t, f.admin)
	w.runCommand("agent alert online --spool-dir " + spoolDirectory)
	require.Equal(t, "online", receiveUpdate(t, updates).Opened[0].Text)
	waitUntil(t, "the alert is acknowledged", func() bool {
		list, _ := f.admin.ListEvents(t.Context(), camera.ID, client.NewTimeRange(time.Now().Add(-time.Hour), time.Now()))
		return len(list.Events) == 1 && f.admin.AcknowledgeAlert(t.Context(), camera.ID, list.Events[0].ID) == nil
	})

	require.NoError(t, errors.Join(f.Kill(0), f.Kill(1), f.Kill(2)))
	start := time.Now()
	w.runCommand("agent alert offline --spool-dir " + spoolDirectory)
	end := time.Now()
	stopAgent()
	for index := range f.Nodes() {
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	startAgent(t, camera.StreamKey, spoolDirectory)
	w.waitForOutput("event open", "offline")
	current, _ := followAlerts(t, f.admin)
	require.Len(t, current.Opened, 1)
	require.WithinRange(t, current.Opened[0].Time.Time(), start.Add(-time.Second/2), end.Add(time.Second/2))
}

// BenchmarkAlertDelivery times an alert from the start of its request until the last of 600 streams has it.
func BenchmarkAlertDelivery(b *testing.B) {
	f := newFixture(b, localcluster.Options{})
	camera := f.addPatrolCamera(b, "Unit 1")
	streams := make([]<-chan client.AlertUpdate, 600)
	for index := range streams {
		_, streams[index] = followAlerts(b, f.newClient(b, index%len(f.Nodes()), f.Administrator.APIToken))
	}
	waitForAll := func() {
		for _, updates := range streams {
			receiveUpdate(b, updates)
		}
	}
	var delays []time.Duration
	for b.Loop() {
		start := time.Now()
		alert, err := f.admin.AddEvent(b.Context(), camera.ID, client.NewEvent{Kind: client.EventAlert})
		require.NoError(b, err)
		waitForAll()
		delays = append(delays, time.Since(start))
		require.NoError(b, f.admin.AcknowledgeAlert(b.Context(), camera.ID, alert.ID))
		waitForAll()
	}
	slices.Sort(delays)
	b.Logf("median %v, p99 %v", delays[len(delays)/2], delays[len(delays)*99/100])
}

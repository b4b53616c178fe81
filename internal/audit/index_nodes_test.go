package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

// testFleet has one node for each letter of its domains. Its slices are indexed by node ID.
type testFleet struct {
	t      *testing.T
	store  *controltest.Store
	meshes []*indextest.CutMesh
	logs   []*Log
}

// startFleet starts the logs of all nodes except lateNodes.
func startFleet(t *testing.T, domains string, lateNodes ...mesh.NodeID) *testFleet {
	f := &testFleet{t: t, store: controltest.NewStore(), meshes: []*indextest.CutMesh{nil}, logs: make([]*Log, 1+len(domains))}
	for position, transport := range meshtest.New(t, len(domains)).Meshes {
		f.store.PutNode(control.NodeInfo{ID: transport.Self().Node, FailureDomain: domains[position : position+1]})
		f.meshes = append(f.meshes, &indextest.CutMesh{Mesh: transport})
	}
	for node := mesh.NodeID(1); int(node) <= len(domains); node++ {
		if !slices.Contains(lateNodes, node) {
			f.startLog(node, vfs.NewMem())
		}
	}
	return f
}

func readWallClock() media.Timestamp { return media.NewTimestamp(time.Now()) }

func (f *testFleet) startLog(node mesh.NodeID, disk vfs.FS) {
	service := indextest.NewServiceWithConfig(f.t, index.Config{Mesh: f.meshes[node], Store: f.store})
	indextest.RunService(f.t, service)
	log, err := Open(Config{Directories: []string{testDirectory}, FS: disk, Index: service, Now: readWallClock, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	f.logs[node] = log
	runLog(f.t, log)
}

// separateNodes makes nodes and all others suspect each other. With no nodes it ends the separation.
func (f *testFleet) separateNodes(nodes ...mesh.NodeID) {
	var others []mesh.NodeID
	for node := mesh.NodeID(1); int(node) < len(f.meshes); node++ {
		if !slices.Contains(nodes, node) {
			others = append(others, node)
			f.meshes[node].SetCutNodes(nodes...)
		}
	}
	for _, node := range nodes {
		f.meshes[node].SetCutNodes(others...)
	}
}

func (f *testFleet) confirmEvents(node mesh.NodeID, events ...Event) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(f.t, f.logs[node].CommitEvents(ctx, events...))
	require.True(f.t, f.logs[node].WaitForSecondCopy(ctx))
}

func (f *testFleet) countStoredEvents(node mesh.NodeID) (total uint64) {
	counts, err := f.logs[node].database.getCounts(nil)
	require.NoError(f.t, err)
	for _, count := range counts {
		total += count
	}
	return total
}

func (f *testFleet) waitForAlerts(node mesh.NodeID, isLocal bool, expected ...string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		view := f.logs[node].GetOpenAlerts()
		return view.IsLocal == isLocal && slices.EqualFunc(view.Alerts, expected, func(alert *Event, detail string) bool { return alert.Detail == detail })
	}, waitTimeout, pollInterval, "node %d", node)
}

func newMarkerEvent(action string, number uint64, age time.Duration) Event {
	return Event{Time: readWallClock().Add(-age), Action: action, Camera: 1, Detail: fmt.Sprint("alert ", number), Marker: MarkerReference{Number: number}}
}

func TestNodeDropsItsEventsOnlyOnceThreeIndexNodesHaveThem(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "abca", 3)
	f.confirmEvents(4, make([]Event, minDroppedEvents)...)
	require.Eventually(t, func() bool {
		return f.countStoredEvents(1) == minDroppedEvents && f.countStoredEvents(2) == minDroppedEvents && f.countStoredEvents(4) == minDroppedEvents
	}, waitTimeout, pollInterval)
	require.Never(t, func() bool { return f.countStoredEvents(4) == 0 }, time.Second, pollInterval)

	f.startLog(3, vfs.NewMem())
	require.Eventually(t, func() bool { return f.countStoredEvents(4) == 0 }, waitTimeout, pollInterval)
	require.EqualValues(t, minDroppedEvents, f.countStoredEvents(3))
	require.Empty(t, searchDetails(t, f.logs[4], Query{}))

	f.confirmEvents(4, Event{Time: 1, Detail: "after the drop"})
	f.store.PutNode(control.NodeInfo{ID: 1, FailureDomain: "a", Draining: true})
	require.True(t, f.logs[4].config.Index.IsIndexNode())
	require.Eventually(t, func() bool { return f.countStoredEvents(4) == minDroppedEvents+1 }, waitTimeout, pollInterval,
		"the new index node lacks the events that it had dropped")
}

func TestFormerHolderOfTheWholeLogHandsItToEmptyIndexNodes(t *testing.T) {
	t.Parallel()
	f, disk := startFleet(t, "abca", 4), vfs.NewMem()
	database, err := openDatabase(testDirectory, disk, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for origin := range index.Origin(3) {
		_, err = database.insertBatch(eventBatch{Origin: origin, Events: slices.Repeat([]Event{{Time: 1, Detail: "stored"}}, maxEventsPerBatch+1)})
		require.NoError(t, err)
	}
	require.NoError(t, database.close())
	f.startLog(4, disk)
	require.Eventually(t, func() bool { return f.countStoredEvents(4) == 0 }, waitTimeout, pollInterval)
	eventCount := 0
	for _, err := range f.logs[4].FetchEvents(t.Context(), Query{Text: "stored"}) {
		require.NoError(t, err)
		eventCount++
	}
	require.Equal(t, 3*(maxEventsPerBatch+1), eventCount)
}

func TestSecondCopyIsInAnotherDomainWhileOneIsReachable(t *testing.T) {
	t.Parallel()
	// The index nodes are 1, 2 and 3, and node 2 stores nothing.
	f := startFleet(t, "abaab", 2)
	f.confirmEvents(4, Event{Time: 1, Detail: "export"})
	require.Equal(t, []string{"export"}, searchDetails(t, f.logs[5], Query{}))

	f.separateNodes(2, 5)
	f.confirmEvents(4, Event{Time: 2, Detail: "one domain"})
}

func TestAlertsSurviveTheLossOfTheFollowedIndexNode(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "abcab")
	f.confirmEvents(5, newMarkerEvent(ActionAlert, 1, 0), newMarkerEvent(ActionAlert, 2, 0))
	require.NoError(t, f.logs[4].RefreshOpenAlerts(t.Context()))
	require.Len(t, f.logs[4].GetOpenAlerts().Alerts, 2)

	// Only index node 1 and its subscriber learn of the third alert.
	require.NoError(t, f.logs[1].database.runOperation(func(db *pebble.DB) error { // Without a count, it is never forwarded.
		writes := db.NewIndexedBatch()
		defer f.logs[1].database.openAlerts.invalidate()
		return errors.Join(writeEvent(writes, new(newMarkerEvent(ActionAlert, 3, 0)), 1, 0), writes.Commit(pebble.NoSync), writes.Close())
	}))
	f.waitForAlerts(4, false, "alert 1", "alert 2", "alert 3")

	f.separateNodes(1)
	f.confirmEvents(5, newMarkerEvent(ActionAcknowledge, 1, 0), newMarkerEvent(ActionAlert, 4, 0))
	f.waitForAlerts(4, false, "alert 2", "alert 3", "alert 4")
	f.confirmEvents(4, newMarkerEvent(ActionAcknowledge, 3, 0))
	require.NoError(t, f.logs[4].RefreshOpenAlerts(t.Context()))
	require.Len(t, f.logs[4].GetOpenAlerts().Alerts, 2)
}

func TestNodesWithoutAnIndexNodeServeTheirOwnAlerts(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "abcab")
	f.confirmEvents(4, newMarkerEvent(ActionAlert, 1, time.Hour), newMarkerEvent(ActionAlert, 2, time.Hour))
	f.confirmEvents(1, newMarkerEvent(ActionAcknowledge, 1, 0), newMarkerEvent(ActionAlert, 3, 0))
	f.waitForAlerts(5, false, "alert 2", "alert 3")

	f.separateNodes(4, 5)
	f.confirmEvents(4, newMarkerEvent(ActionAlert, 4, 0), newMarkerEvent(ActionAcknowledge, 3, 0))
	// Node 5 now holds the first alert, and not its acknowledgement.
	f.waitForAlerts(5, true, "alert 2", "alert 4")
	markers, coverage, err := f.logs[5].FetchMarkers(t.Context(), Confirmed, MarkerQuery{Cameras: []media.CameraID{1}, FirstNumber: 4, LastNumber: 4})
	require.NoError(t, err)
	require.Len(t, markers[0], 1)
	require.Equal(t, Coverage{Unreachable: []mesh.NodeID{1, 2, 3}, IsLocal: true}, coverage)
	f.confirmEvents(1, newMarkerEvent(ActionAcknowledge, 2, 0))

	f.separateNodes()
	for node := mesh.NodeID(1); node <= 5; node++ {
		f.waitForAlerts(node, false, "alert 4")
	}
}

func TestSubscriberThatIsFarBehindGetsASnapshot(t *testing.T) {
	log, feed := newFilledLog(t), alertFeed{}
	cursors := []feedCursor{}
	for number := range uint64(maxFeedChanges + 2) {
		_, err := log.database.insertBatch(eventBatch{Origin: 1, FirstIndex: number, Events: []Event{newMarkerEvent(ActionAlert, number+1, 0)}})
		require.NoError(t, err)
		changes, _, err := feed.readChanges(log.database, feedCursor{})
		require.NoError(t, err)
		cursors = append(cursors, changes.Cursor)
	}
	for position, expectedCount := range []int{maxFeedChanges + 2, maxFeedChanges, maxFeedChanges - 1} {
		changes, _, err := feed.readChanges(log.database, cursors[position])
		require.NoError(t, err)
		require.Equal(t, position == 0, changes.IsSnapshot)
		require.Len(t, changes.Opened, expectedCount)
	}
}

func TestRestartedNodeOpensNoAlertThatWasAcknowledgedElsewhere(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]mesh.NodeID{"index node": 3, "other node": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, disk := startFleet(t, "abca", restarted), vfs.NewMem()
			alert := newMarkerEvent(ActionAlert, 1, time.Second)
			f.confirmEvents(1, alert, newMarkerEvent(ActionAcknowledge, 1, 0), newMarkerEvent(ActionAlert, 2, 0))
			database, err := openDatabase(testDirectory, disk, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			_, err = database.insertBatch(eventBatch{Origin: 1, Events: []Event{alert}})
			require.NoError(t, errors.Join(err, database.close()))
			f.separateNodes(restarted)
			f.startLog(restarted, disk)
			require.NoError(t, f.logs[restarted].RefreshOpenAlerts(t.Context()))
			view := f.logs[restarted].GetOpenAlerts()
			require.True(t, view.IsLocal)
			f.separateNodes()
			for ; view.IsLocal; view = f.logs[restarted].GetOpenAlerts() {
				require.Empty(t, view.Alerts)
				<-view.Changed
			}
			require.Len(t, view.Alerts, 1)
			require.Equal(t, "alert 2", view.Alerts[0].Detail)
		})
	}
}

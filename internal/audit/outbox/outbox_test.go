package outbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/audit/audittest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
)

func TestEachCommitOfAnInterruptedDeletionIsAuditedOnce(t *testing.T) {
	log, ctx := audittest.RunLog(t, indextest.StartService(t, meshtest.New(t, 1).Meshes[0])), t.Context()
	s := New(Config{Log: log, IsChangeAction: func(string) bool { return true }})
	for _, action := range []string{"camera.revoke", "camera.delete", "camera.delete"} {
		events := []Event{{Action: action, Cameras: []Camera{{ID: 1}}}}
		require.NoError(t, s.recordMissingEvents(ctx, Commit{Change: "1", Caller: audit.Event{Time: 1, Actor: "admin"}, Events: events}))
		require.NoError(t, log.CommitEvents(ctx))
	}
	page, err := log.SearchPage(ctx, audit.Query{}, 3, auditTimeout)
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	require.Equal(t, []string{"camera.delete", "camera.revoke"}, []string{page.Events[0].Action, page.Events[1].Action})
}

func TestSearchOmitsRecoveredEventsThatRepeatAnotherEvent(t *testing.T) {
	log, ctx := audittest.RunLog(t, indextest.StartService(t, meshtest.New(t, 1).Meshes[0])), t.Context()
	original := audit.Event{Time: 1, Node: "node3", Actor: "admin", Action: "hold.add", Camera: 1}
	recovered := original
	recovered.Detail = audit.RecoveredEventNote
	others := slices.Repeat([]audit.Event{recovered}, 5)
	others[0].Time, others[1].Node, others[2].Actor, others[3].Action, others[4].Camera = 2, "node2", "bob", "camera.delete", 0
	recordAndSearch := func(events ...audit.Event) []audit.Event {
		for _, event := range events {
			log.RecordWithBackpressure(event)
		}
		require.NoError(t, log.CommitEvents(ctx))
		page, err := log.SearchPage(ctx, audit.Query{}, 100, auditTimeout)
		require.NoError(t, err)
		return page.Events
	}
	require.ElementsMatch(t, others, recordAndSearch(others...))
	require.ElementsMatch(t, append(others, recovered), recordAndSearch(recovered, recovered))
	require.ElementsMatch(t, append(others, original), recordAndSearch(original))
}

func TestCommitsOfOneImportGetOnlyTheirMissingEvents(t *testing.T) {
	log, ctx := audittest.RunLog(t, indextest.StartService(t, meshtest.New(t, 1).Meshes[0])), t.Context()
	s := New(Config{Log: log, IsChangeAction: func(string) bool { return true }})
	log.RecordWithBackpressure(audit.Event{Time: 1, Actor: "admin", Action: "camera.add", Camera: 2})
	require.NoError(t, log.CommitEvents(ctx))
	var commits []Commit
	for _, cameras := range [][]Camera{{{ID: 1}, {ID: 2}}, {{ID: 3}}} {
		commits = append(commits, Commit{Change: "1", Caller: audit.Event{Time: 1, Actor: "admin"}, Events: []Event{{Action: "camera.add", Cameras: cameras}}})
	}
	require.NoError(t, s.recordMissingEvents(ctx, commits...))
	require.NoError(t, log.CommitEvents(ctx))
	page, err := log.SearchPage(ctx, audit.Query{}, 10, auditTimeout)
	require.NoError(t, err)
	isRecovered := map[int]bool{}
	for _, event := range page.Events {
		isRecovered[int(event.Camera)] = event.IsRecovered()
	}
	require.Len(t, page.Events, 3)
	require.Equal(t, map[int]bool{1: true, 2: false, 3: true}, isRecovered)
}

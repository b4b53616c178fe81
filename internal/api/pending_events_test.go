package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

func TestEachCommitOfAnInterruptedDeletionIsAuditedOnce(t *testing.T) {
	log, ctx := runAuditLog(t, meshtest.New(t, 1).Meshes[0]), t.Context()
	s := &Server{Config: Config{Audit: log}}
	for _, action := range []string{"camera.revoke", "camera.delete", "camera.delete"} {
		events := []pendingEvent{{Action: action, Cameras: []pendingCamera{{ID: 1}}}}
		require.NoError(t, s.recordMissingEvents(ctx, pendingCommit{Change: "1", Caller: audit.Event{Time: 1, Actor: "admin"}, Events: events}))
		require.NoError(t, log.CommitEvents(ctx))
	}
	page, err := log.SearchPage(ctx, audit.Query{}, 3, requestTimeout)
	require.NoError(t, err)
	require.Equal(t, []string{"camera.delete", "camera.revoke"}, convertSlice(page.Events, func(event audit.Event) string { return event.Action }))
}

package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

func TestReplyWaitsForTheCopyOfTheControlStateAfterTheAuditLogHasTimedOut(t *testing.T) {
	t.Parallel()
	// The log's writer never runs, so no event becomes durable.
	stalledLog, err := audit.Open(audit.Config{
		Directories: []string{"/audit"}, FS: vfs.NewMem(), Index: indextest.StartService(t, meshtest.New(t, 1).Meshes[0]),
		Now: func() media.Timestamp { return 0 }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	var copyErrors []error
	server := &Server{Config: Config{
		Audit: stalledLog, HasQuorum: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		WaitUntilCopied: func(ctx context.Context) error {
			copyErrors = append(copyErrors, ctx.Err())
			return nil
		},
	}}
	c := &call{server: server, ctx: t.Context(), request: httptest.NewRequest(http.MethodPost, "/", nil)}
	c.recordChange(audit.Event{Action: audit.ActionBookmark})
	c.waitForAudit()
	require.Equal(t, []error{nil}, copyErrors)
}

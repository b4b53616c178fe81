package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
)

func TestSignInLinkIsRefusedUnlessADiskHasItsEvent(t *testing.T) {
	mesh, logger := meshtest.New(t, 1).Meshes[0], slog.New(slog.DiscardHandler)
	// The log does not run, so it syncs nothing, as with a stalled disk.
	log, err := audit.Open(audit.Config{Directories: []string{"/audit"}, FS: vfs.NewMem(), Index: indextest.NewService(t, mesh), Logger: logger})
	require.NoError(t, err)
	s := &Server{Config: Config{Audit: log, Mesh: mesh, Logger: logger}}
	s.auth, err = auth.New(auth.Config{Store: controltest.NewStore(), SigningKey: []byte(strings.Repeat("k", 32))})
	require.NoError(t, err)
	defer s.auth.Close()
	c := &call{
		server: s, ctx: t.Context(), request: httptest.NewRequest(http.MethodPost, "/", nil),
		response: &responseWriter{ResponseWriter: httptest.NewRecorder()},
	}
	_, err = s.createSignInLink(c, client.SignInLinkRequest{LifetimeSeconds: 60})
	require.ErrorContains(t, err, "no disk has synced")
}

package api

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/audit/audittest"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
)

func TestDownloadWithOneCopyOfItsEventIsRefusedOnlyIfOtherVotersRun(t *testing.T) {
	peers := meshtest.New(t, 1).Meshes[0]
	store := controltest.NewStore(control.NodeInfo{ID: 1, Voter: true})
	nodes := control.NewNodeTable(store, slog.New(slog.DiscardHandler), nil)
	defer nodes.Close()
	// HasQuorum stays true for some seconds after the other voters have failed.
	service := indextest.StartService(t, peers)
	s := &Server{Config: Config{Audit: audittest.RunLog(t, service), Index: service, Mesh: peers, Store: store, Nodes: nodes, HasQuorum: func() bool { return true }}}
	require.NoError(t, s.Audit.CommitEvents(t.Context(), audit.Event{Time: 1, Action: exportAction}))
	c := &call{server: s, ctx: t.Context(), response: &responseWriter{ResponseWriter: httptest.NewRecorder()}}
	require.NoError(t, c.requireAudit(), "the only voter")

	store.PutNode(control.NodeInfo{ID: 2, Voter: true})
	store.PutNode(control.NodeInfo{ID: 3, Voter: true})
	require.True(t, apierror.HasCode(c.requireAudit(), apierror.Unavailable), "only the mesh port is cut")

	store.SetQuorum(false)
	require.NoError(t, c.requireAudit(), "the last survivor")
}

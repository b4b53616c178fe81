package api

import (
	"context"
	"io"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/audit/audittest"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
)

// pausedPeerMesh is one of three nodes that all count as reachable. Requests to paused time out, and the others never do.
type pausedPeerMesh struct {
	*mesh.Mesh
	all    []*mesh.Mesh
	paused mesh.NodeID
}

func (m pausedPeerMesh) Peers() (peers []mesh.PeerState) {
	for _, peer := range m.all {
		if peer != m.Mesh {
			peers = append(peers, mesh.PeerState{Member: peer.Self(), Reachable: true})
		}
	}
	return peers
}

func (pausedPeerMesh) IsReachable(mesh.NodeID) bool { return true }

func (pausedPeerMesh) AfterUnreachable(mesh.NodeID, func()) (stop func()) { return func() {} }

func (m pausedPeerMesh) SendRequest(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	if node == m.paused {
		<-ctx.Done()
		return ctx.Err()
	}
	response := httptest.NewRecorder()
	m.all[node-1].Mux().ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, path, body))
	return readBody(response.Body)
}

func TestNodesAgreeOnAnIdempotencyKeyWhileItsCommitFails(t *testing.T) {
	for paused := range mesh.NodeID(3) {
		meshes, store := meshtest.New(t, 3).Meshes, controltest.NewStore()
		store.SetQuorum(false)
		var servers []*Server
		for _, node := range slices.Delete(slices.Clone(meshes), int(paused), int(paused)+1) {
			log := audittest.RunLog(t, indextest.StartService(t, pausedPeerMesh{node, meshes, paused + 1}))
			servers = append(servers, &Server{Config: Config{Audit: log, Store: store, HasQuorum: func() bool { return true }}})
		}
		for index, s := range servers {
			first, _ := s.claimKey(t.Context(), audit.Event{Action: audit.ActionAlert, Marker: audit.MarkerReference{Number: uint64(index + 1)}})
			require.EqualValues(t, 1, first.Number, "node %d is paused", paused+1)
		}
	}
}

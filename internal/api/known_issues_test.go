//go:build knownissues

package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/audit/audittest"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
)

// Each of two nodes counts the other as reachable, but its request to it times out, and its commit fails.
func TestKnownIssueNodesAgreeOnAnIdempotencyKeyIfEveryClaimTimesOut(t *testing.T) {
	meshes, store := meshtest.New(t, 2).Meshes, controltest.NewStore()
	store.SetQuorum(false)
	var servers []*Server
	for index, node := range meshes {
		log := audittest.RunLog(t, indextest.StartService(t, pausedPeerMesh{node, meshes, meshes[1-index].Self().Node}))
		servers = append(servers, &Server{Config: Config{Audit: log, Store: store, HasQuorum: func() bool { return true }}})
	}
	for index, s := range servers {
		first, _ := s.claimKey(t.Context(), audit.Event{Action: audit.ActionAlert, Marker: audit.MarkerReference{Number: uint64(index + 1)}})
		require.EqualValues(t, 1, first.Number, "number of the first marker on node %d", index+1)
	}
}

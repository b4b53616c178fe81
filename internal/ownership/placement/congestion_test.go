package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

func TestReplicaAvoidsACongestedLinkButStaysInAnotherDomain(t *testing.T) {
	nodes := []control.NodeInfo{{ID: 1, FailureDomain: "a"}, {ID: 2, FailureDomain: "a"}, {ID: 3, FailureDomain: "b"}, {ID: 4, FailureDomain: "c"}}
	listReplicas := func(congested map[mesh.NodeID]bool) map[mesh.NodeID]bool {
		var peers []mesh.PeerState
		for _, node := range nodes[1:] {
			peers = append(peers, mesh.PeerState{
				Member: mesh.Member{Node: node.ID, Process: 1}, Reachable: true, Reaches: []mesh.NodeID{1}, IsLinkCongested: congested[node.ID],
			})
		}
		view, replicas := NewView(mesh.Member{Node: 1, Process: 1}), map[mesh.NodeID]bool{}
		view.ApplyObservation(0, Observation{Nodes: nodes, Peers: peers, Links: peers})
		for camera := range media.CameraID(len(nodes)) {
			replicas[view.ChooseReplica(camera, view.Node(1)).Info.ID] = true
		}
		return replicas
	}
	require.Equal(t, map[mesh.NodeID]bool{4: true}, listReplicas(map[mesh.NodeID]bool{3: true}))
	require.Equal(t, map[mesh.NodeID]bool{3: true, 4: true}, listReplicas(map[mesh.NodeID]bool{3: true, 4: true}))
}

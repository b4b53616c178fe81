package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/store"
)

// clusterState is what node 1 of 4 knows. Node 4 is a voter only.
type clusterState struct {
	Mesh
	Recording
	peers     []mesh.PeerState
	health    mesh.Health
	storage   recording.Status
	hasQuorum bool
}

func (s *clusterState) Self() mesh.Member        { return mesh.Member{Node: 1} }
func (s *clusterState) Peers() []mesh.PeerState  { return s.peers }
func (s *clusterState) Status() recording.Status { return s.storage }

func TestAlarmsFollowClusterState(t *testing.T) {
	type kinds = []client.AlarmKind
	for name, test := range map[string]struct {
		changeState func(*clusterState)
		expected    kinds
	}{
		"25 h of disk":    {func(s *clusterState) { s.storage.DaysLeft = new(25.0 / 24) }, nil},
		"23 h of disk":    {func(s *clusterState) { s.storage.DaysLeft = new(23.0 / 24) }, kinds{client.AlarmDiskLow}},
		"no quorum":       {func(s *clusterState) { s.hasQuorum = false }, kinds{client.AlarmQuorumLost}},
		"one node down":   {func(s *clusterState) { s.peers[0].Reachable = false }, kinds{client.AlarmNodeDown}},
		"local disk full": {func(s *clusterState) { s.health.DiskFull = true }, kinds{client.AlarmDiskFault}},
		"one of two disks failed": {func(s *clusterState) {
			s.storage.Nodes = []recording.NodeStatus{{Node: 2, Disks: []store.DiskStatus{{}, {Failed: true}}}}
		}, kinds{client.AlarmDiskFault}},
		"one writable node": {func(s *clusterState) {
			s.health.DiskFull, s.peers[1].Health.DiskStalled = true, true
		}, kinds{client.AlarmNotSaving, client.AlarmDiskFault}},
	} {
		state := &clusterState{hasQuorum: true}
		nodes := []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, VoterOnly: true}}
		for _, node := range nodes[1:] {
			state.peers = append(state.peers, mesh.PeerState{Member: mesh.Member{Node: node.ID}, Reachable: true})
		}
		test.changeState(state)
		server := Server{Config: Config{
			Nodes: control.NewNodeTable(controltest.NewStore(nodes...), nil, nil), Mesh: state, Recording: state,
			HasQuorum: func() bool { return state.hasQuorum }, Health: func() mesh.Health { return state.health },
		}}
		require.ElementsMatch(t, test.expected, convertSlice(server.listAlarms(), func(alarm client.Alarm) client.AlarmKind { return alarm.Kind }), name)
	}
}

func TestSummaryKeepsTheLargestBacklogsInOrder(t *testing.T) {
	var cameras []client.Camera
	for index := range int64(23) {
		cameras = append(cameras, client.Camera{State: client.CameraLive, BacklogBytes: index * 7 % 23})
	}
	totals := summarizeCameras(slices.Values(cameras))
	require.Equal(t, 23, totals.CameraCounts[client.CameraLive])
	require.EqualValues(t, 253, totals.BacklogBytes)
	require.Equal(t, []int64{22, 21, 20, 19, 18, 17, 16, 15, 14, 13}, convertSlice(totals.LargestBacklogs, func(camera client.Camera) int64 { return camera.BacklogBytes }))
}

package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// nodeKnowledge is what node 1 of 4 knows. Node 4 is a voter only.
type nodeKnowledge struct {
	Mesh
	peers        []mesh.PeerState
	health       mesh.Health
	storage      repair.Status
	hasQuorum    bool
	clockOffsets map[mesh.NodeID]time.Duration
	rules        []retention.Rule
}

func (s *nodeKnowledge) Self() mesh.Member                { return mesh.Member{Node: 1} }
func (s *nodeKnowledge) ListNodeStates() []mesh.PeerState { return s.peers }
func (s *nodeKnowledge) Peers() []mesh.PeerState          { return s.peers }
func (s *nodeKnowledge) Links() []mesh.PeerState          { return s.peers }

func (s *nodeKnowledge) ClockOffsets() map[mesh.NodeID]time.Duration { return s.clockOffsets }

func TestAlarmsFollowClusterState(t *testing.T) {
	controlState := controltest.NewStore()
	_, err := controlState.Commit(t.Context(), control.Put("fleet/cameras/1", []byte(`{"version":1,"value":{"id":1,"group":"patrol"}}`)))
	require.NoError(t, err)
	type kinds = []client.AlarmKind
	for name, test := range map[string]struct {
		changeState func(*nodeKnowledge)
		expected    kinds
	}{
		"25 h of disk":    {func(s *nodeKnowledge) { s.storage.DaysLeft = new(25.0 / 24) }, kinds{client.AlarmDiskFilling}},
		"13 days of disk": {func(s *nodeKnowledge) { s.storage.DaysLeft = new(13.0) }, kinds{client.AlarmDiskFilling}},
		"15 days of disk": {func(s *nodeKnowledge) { s.storage.DaysLeft = new(15.0) }, nil},
		"retention ends the growth in time": {func(s *nodeKnowledge) {
			s.storage.DaysLeft = new(4.0)
			s.rules = []retention.Rule{{Group: "patrol", Period: 72 * time.Hour}}
		}, nil},
		"degraded node":       {func(s *nodeKnowledge) { s.peers[0].Health.Degraded = true }, kinds{client.AlarmNodeDegraded}},
		"wrong clock":         {func(s *nodeKnowledge) { s.clockOffsets[2] = -time.Minute }, kinds{client.AlarmClock}},
		"23 h of disk":        {func(s *nodeKnowledge) { s.storage.DaysLeft = new(23.0 / 24) }, kinds{client.AlarmDiskLow}},
		"no quorum":           {func(s *nodeKnowledge) { s.hasQuorum = false }, kinds{client.AlarmQuorumLost}},
		"one node down":       {func(s *nodeKnowledge) { s.peers[0].Reachable = false }, kinds{client.AlarmNodeDown}},
		"peer without quorum": {func(s *nodeKnowledge) { s.peers[0].Health.LacksQuorum = true }, kinds{client.AlarmNodeDown}},
		"local disk full":     {func(s *nodeKnowledge) { s.health.DiskFull = true }, kinds{client.AlarmDiskFault}},
		"state disk failed":   {func(s *nodeKnowledge) { s.peers[0].Health.StateDiskFailed = true }, kinds{client.AlarmDiskFault}},
		"one of two disks stalled": {func(s *nodeKnowledge) {
			s.storage.Nodes = []repair.NodeStatus{{Node: 2, Disks: []store.DiskStatus{{}, {Stalled: true}}}}
		}, kinds{client.AlarmDiskFault}},
		"one of two disks failed": {func(s *nodeKnowledge) {
			s.storage.Nodes = []repair.NodeStatus{{Node: 2, Disks: []store.DiskStatus{{}, {Failed: true}}}}
		}, kinds{client.AlarmDiskFault}},
		"one writable node": {func(s *nodeKnowledge) {
			s.health.DiskFull, s.peers[1].Health.DiskStalled = true, true
		}, kinds{client.AlarmNotSaving, client.AlarmDiskFault}},
	} {
		state := &nodeKnowledge{hasQuorum: true, clockOffsets: map[mesh.NodeID]time.Duration{1: time.Second}}
		nodes := []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, VoterOnly: true}}
		for _, node := range nodes[1:] {
			state.peers = append(state.peers, mesh.PeerState{Member: mesh.Member{Node: node.ID}, Reachable: true})
		}
		test.changeState(state)
		monitor := Monitor{config: Config{
			Fleet: fleet.New(fleet.Config{Store: controlState}),
			Nodes: control.NewNodeTable(controltest.NewStore(nodes...), nil, nil), Mesh: state,
			HasQuorum: func() bool { return state.hasQuorum }, Health: func() mesh.Health { return state.health },
			DescribeRecovery: func() string { return "Start node3." },
		}}
		joined := monitor.joinState(&directory.Overview{}, subclusterReport{Storage: state.storage}, nil)
		if !state.hasQuorum {
			require.Contains(t, monitor.computeAlarms(auth.RoleViewer, joined, state.rules)[0].Message, ". Start node3.")
		}
		require.ElementsMatch(t, test.expected, listKinds(monitor.computeAlarms(auth.RoleAdministrator, joined, state.rules)), name)
		require.NotContains(t, listKinds(monitor.computeAlarms(auth.RoleViewer, joined, state.rules)), client.AlarmDiskFilling, name)
	}
}

func TestArchiveAlarmsNameTheNodesAndShowTheCauseOnlyToAdministrators(t *testing.T) {
	nodes := []client.NodeStatus{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}}
	const stalled, unusable = "Uploads to the archive have stalled on: b.", "The archive cannot be used by: b."
	for _, test := range []struct {
		change                func(*driver.Status)
		kind                  client.AlarmKind
		viewerMessage, detail string
	}{
		{change: func(s *driver.Status) { s.LagSeconds, s.Nodes[1].UploadError = 1e6, "timeout" }},
		{func(s *driver.Status) { s.Nodes[1].Stalled, s.Nodes[1].UploadError = true, "timeout" },
			client.AlarmArchiveStalled, stalled, "On b: timeout."},
		{func(s *driver.Status) { s.Nodes[1].Error = "no bucket" }, client.AlarmArchiveError, unusable, "On b: no bucket."},
		{func(s *driver.Status) { s.Nodes[1].Configured = false }, client.AlarmArchiveError, unusable, "no archive section"},
		{func(s *driver.Status) { s.MissingObjectCount = 2 },
			client.AlarmArchiveMissing, "", "The archive has 2 missing or damaged objects."},
		{func(s *driver.Status) { s.ComparisonOverdue = true }, client.AlarmArchiveComparisonOverdue, "", "overdue"},
		{func(s *driver.Status) { s.KeyInBackup = false }, client.AlarmArchiveNoBackup, "", "fieldcam cluster backup"},
		{func(s *driver.Status) { s.AwaitsTakeOver = true }, client.AlarmArchiveTakeOver, "", "fieldcam archive take-over"},
	} {
		status := &driver.Status{KeyInBackup: true,
			Nodes: []driver.NodeStatus{{Node: 1, Configured: true}, {Node: 2, Configured: true}}}
		test.change(status)
		var viewerAlarms, administratorAlarms, expected alarmList
		viewerAlarms.addArchiveFaults(status, nodes, false)
		expected.add(test.viewerMessage != "", test.kind, "%s", test.viewerMessage)
		require.Equal(t, expected, viewerAlarms)
		if administratorAlarms.addArchiveFaults(status, nodes, true); test.kind == "" {
			require.Empty(t, administratorAlarms)
			continue
		}
		require.Len(t, administratorAlarms, 1)
		require.Equal(t, test.kind, administratorAlarms[0].Kind)
		require.Contains(t, administratorAlarms[0].Message, test.detail)
		require.Contains(t, AlarmKinds, test.kind)
	}
}

func TestClientsAreNotSentToNodesThatPredateARestore(t *testing.T) {
	nodes := []control.NodeInfo{{APIURL: "https://production", PredatesRestore: true}, {APIURL: "https://drill"}}
	require.Equal(t, []string{"https://drill"}, control.ListViewerAddresses(nodes))
}

func TestDrainingNodeSavesNoFramesWithoutAQuorum(t *testing.T) {
	for _, hasQuorum := range []bool{false, true} {
		var alarms alarmList
		alarms.addOutages([]client.NodeStatus{{Reachable: true}, {}, {Reachable: true, Draining: true}}, hasQuorum, "")
		require.Equal(t, !hasQuorum, slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmNotSaving }))
	}
}

func listKinds(alarms []client.Alarm) (kinds []client.AlarmKind) {
	for _, alarm := range alarms {
		kinds = append(kinds, alarm.Kind)
	}
	return kinds
}

package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/store"
)

// newTestMonitor returns node 1 of 60, in 5 subclusters and 3 sites. The first 6 are the voters.
func newTestMonitor(isReachable func(control.NodeInfo) bool) *Monitor {
	knowledge := &nodeKnowledge{}
	var nodes []control.NodeInfo
	for index := range 60 {
		node := control.NodeInfo{
			ID: mesh.NodeID(index + 1), Name: fmt.Sprint("node", index+1), FailureDomain: fmt.Sprint("site", index%3),
			Subcluster: control.SubclusterID(index / 12), Voter: index < 6,
		}
		if nodes = append(nodes, node); index > 0 {
			knowledge.peers = append(knowledge.peers, mesh.PeerState{Member: mesh.Member{Node: node.ID}, Reachable: isReachable(node)})
		}
	}
	controlState := controltest.NewStore(nodes...)
	return &Monitor{config: Config{
		Nodes: control.NewNodeTable(controlState, nil, nil), Mesh: knowledge, Fleet: fleet.New(fleet.Config{Store: controlState}),
		HasQuorum: func() bool { return true }, Health: func() mesh.Health { return mesh.Health{} }, DescribeRecovery: func() string { return "" },
	}}
}

func TestClusterStateJoinsTheReportsOfAllSubclusters(t *testing.T) {
	monitor := newTestMonitor(func(control.NodeInfo) bool { return true })
	complete := repair.Status{CheckedAt: 5, RepairComplete: true, RepairProgress: 1}
	shortage := controller.Shortage{IsInCluster: true, Duration: time.Minute}
	own := subclusterReport{Storage: complete, Shortages: []controller.Shortage{shortage}}
	others := map[control.SubclusterID]subclusterReport{1: own, 2: own, 3: own}
	assert.False(t, monitor.joinState(&directory.Overview{}, own, others).Storage.RepairComplete, "with no report of one subcluster")

	complete.Nodes = []repair.NodeStatus{{Node: 60, Disks: []store.DiskStatus{{FreeBytes: 7}, {Failed: true}}}}
	others[4] = subclusterReport{Storage: complete}
	state := monitor.joinState(&directory.Overview{}, own, others)
	assert.True(t, state.Storage.RepairComplete)
	assert.Equal(t, []controller.Shortage{shortage}, state.shortages)
	assert.Equal(t, client.NodeStatus{
		ID: 60, Name: "node60", FailureDomain: "site2", Subcluster: 4, Reachable: true, FreeBytes: 7, FailedDiskCount: 1,
	}, state.Nodes[59])
	assert.Equal(t, []client.Alarm{{Kind: client.AlarmDiskFault, Message: "A disk is full, stalled or failed on: node60."}},
		monitor.computeAlarms(auth.RoleViewer, state, nil))
}

func TestAlarmNamesALostSiteAndCountsManyNodes(t *testing.T) {
	for expected, isReachable := range map[string]func(control.NodeInfo) bool{
		"all 20 nodes of site2, node59":                     func(node control.NodeInfo) bool { return node.FailureDomain != "site2" && node.ID != 59 },
		"node49, node50, node51, node52, node53 and 7 more": func(node control.NodeInfo) bool { return node.Subcluster != 4 },
	} {
		monitor := newTestMonitor(isReachable)
		alarms := monitor.computeAlarms(auth.RoleViewer, monitor.joinState(&directory.Overview{}, subclusterReport{}, nil), nil)
		assert.Equal(t, []client.Alarm{{Kind: client.AlarmNodeDown, Message: "Node down or unreachable: " + expected + "."}}, alarms)
	}
}

func TestQuorumIsLostAsSoonAsMostVotersAreUnreachable(t *testing.T) {
	monitor := newTestMonitor(func(node control.NodeInfo) bool { return node.FailureDomain == "site0" })
	state := monitor.joinState(&directory.Overview{}, subclusterReport{}, nil)
	assert.False(t, state.HasQuorum)
	assert.Equal(t, client.AlarmQuorumLost, monitor.computeAlarms(auth.RoleViewer, state, nil)[0].Kind)
}

func TestBudgetAlarmNamesOnlyAnAdministratorsOwnCameras(t *testing.T) {
	monitor := newTestMonitor(func(control.NodeInfo) bool { return true })
	controlState := controltest.NewStore()
	for id, group := range map[int]string{1: "patrol", 2: "narcotics"} {
		_, err := controlState.Commit(t.Context(), control.Put(fmt.Sprint(fleet.CameraKeyPrefix, id),
			fmt.Appendf(nil, `{"version":1,"value":{"id":%d,"name":"Unit %d","group":%q}}`, id, id, group)))
		require.NoError(t, err)
	}
	monitor.config.Fleet = fleet.New(fleet.Config{Store: controlState})
	overview := &directory.Overview{OverBudget: map[string]directory.CameraSample{
		"patrol": {Count: 9, IDs: []media.CameraID{1}}, "narcotics": {Count: 1, IDs: []media.CameraID{2}},
	}}
	assert.Empty(t, monitor.listBudgetAlarms(overview, auth.Grant{Role: auth.RoleViewer, Groups: []string{auth.AllGroups}}))
	alarms := monitor.listBudgetAlarms(overview, auth.Grant{Role: auth.RoleAdministrator, Groups: []string{"patrol"}})
	require.Len(t, alarms, 1)
	assert.Contains(t, alarms[0].Message, "on: Unit 1 and 8 more.")
}

func TestAdviceNamesSubclustersThatAreTooLargeOrTooSmall(t *testing.T) {
	var nodes []control.NodeInfo
	for index := range 16 {
		nodes = append(nodes, control.NodeInfo{ID: mesh.NodeID(index + 1), Subcluster: control.SubclusterID(index / 15)})
	}
	sentences, _ := AdviseOnLayout(nodes)
	assert.Contains(t, sentences, "Subcluster 0 has 15 nodes, more than 12. To divide it, drain and remove 3 of them, and join them again.")
	assert.Contains(t, sentences, "Subcluster 1 takes no new cameras until it has 3 nodes in 2 failure domains.")
}

func TestAddressesAlternateBetweenFailureDomains(t *testing.T) {
	var nodes []control.NodeInfo
	for index, address := range []string{"a1", "a2", "a3", "b1", "b2", "c1"} {
		nodes = append(nodes, control.NodeInfo{ID: mesh.NodeID(index + 1), APIURL: address, FailureDomain: address[:1]})
	}
	assert.Equal(t, []string{"a1", "b1", "c1", "a2", "b2", "a3"}, control.ListViewerAddresses(nodes))
}

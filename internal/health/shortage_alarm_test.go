package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
)

func TestShortageAlarmNamesLastingBottlenecksAndTheSpoolTime(t *testing.T) {
	monitor, state := &Monitor{}, &State{Overview: &directory.Overview{SpoolMinutes: 190},
		shortages: []controller.Shortage{
			{IsInCluster: true, Duration: time.Minute},
			{Scope: controller.Scope{Kind: controller.KindCarrier}, Duration: time.Second},
			{Scope: controller.Scope{Kind: controller.KindCell}, Position: media.Position{Latitude: 40, Longitude: -100}, Duration: time.Minute},
		},
	}
	require.Equal(t, "Capacity is short: the CPUs or network ports of all nodes; a crowded cell. "+
		"Unwatched cameras upload slowly. Their spools last at least 3 h.", monitor.listShortageAlarms(state, auth.RoleViewer)[0].Message)
	require.Contains(t, monitor.listShortageAlarms(state, auth.RoleAdministrator)[0].Message, "the cell near 40.00, -100.00")
}

func TestShortageAlarmNamesASaturatedDisk(t *testing.T) {
	monitor := &Monitor{config: Config{Nodes: control.NewNodeTable(controltest.NewStore(), nil, nil)}}
	shortage := controller.Shortage{Scope: controller.Scope{Kind: controller.KindDisk, Node: 2}, Duration: time.Minute}
	state := &State{Overview: &directory.Overview{}, shortages: []controller.Shortage{shortage}}
	require.Contains(t, monitor.listShortageAlarms(state, auth.RoleViewer)[0].Message, "the write rate of the disks of node 2.")
}

func TestShortageAlarmNamesTheNodesThatReduceFeeds(t *testing.T) {
	alarms := (&Monitor{}).listShortageAlarms(&State{crowdedNames: []string{"node1", "node3"}}, auth.RoleViewer)
	require.Len(t, alarms, 1)
	require.Contains(t, alarms[0].Message, "Viewers fill the outgoing bandwidth of node1, node3.")
}

func TestShortageAlarmNamesTheNodesThatLackReorderMemory(t *testing.T) {
	alarms := (&Monitor{}).listShortageAlarms(&State{reorderLimitedNames: []string{"node2"}}, auth.RoleViewer)
	require.Len(t, alarms, 1)
	require.Contains(t, alarms[0].Message, "fill the reorder memory of node2")
}

package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
)

func TestShortageAlarmNamesLastingBottlenecksAndTheSpoolTime(t *testing.T) {
	server, state := &Server{}, &clusterState{overview: &directory.Overview{SpoolMinutes: 190},
		shortages: []controller.Shortage{
			{IsInCluster: true, Duration: time.Minute},
			{Scope: controller.Scope{Kind: controller.KindCarrier}, Duration: time.Second},
			{Scope: controller.Scope{Kind: controller.KindCell}, Position: media.Position{Latitude: 40, Longitude: -100}, Duration: time.Minute},
		},
	}
	require.Equal(t, "Capacity is short: the CPUs or network ports of all nodes; a crowded cell. "+
		"Unwatched cameras upload slowly. Their spools last at least 3 h.", server.listShortageAlarms(state, viewer)[0].Message)
	require.Contains(t, server.listShortageAlarms(state, administrator)[0].Message, "the cell near 40.00, -100.00")
}

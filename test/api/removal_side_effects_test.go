package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestRemovalOfAStoppedNodeAsksBeforeItDropsItsAlerts(t *testing.T) {
	t.Parallel()
	f := startClusterWithASilentAndThenStoppedNode(t)
	admin := f.newClient(t, 0, f.ClientConfig().Token)
	require.ErrorContains(t, admin.RemoveNode(t.Context(), f.Nodes()[3].Name, false), "alerts, bookmarks and audit events")
}

func startClusterWithASilentAndThenStoppedNode(t *testing.T) fixture {
	f, ctx := newFixture(t, localcluster.Options{NodeCount: 4}), t.Context()
	admin, name := f.newClient(t, 0, f.ClientConfig().Token), f.Nodes()[3].Name
	require.NoError(t, admin.DrainNode(ctx, name, true))
	waitUntil(t, "the node is evacuated", func() bool {
		status, err := admin.GetStatus(ctx)
		return err == nil && status.Nodes[3].Evacuated && !status.Nodes[3].Voter
	})
	// To the others, this looks the same as a node that confirmed an alert during a partition and was then stopped.
	require.NoError(t, f.Pause(3))
	waitUntil(t, "the node is unreachable", func() bool {
		status, err := admin.GetStatus(ctx)
		return err == nil && !status.Nodes[3].Reachable
	})
	require.NoError(t, f.Kill(3))
	return f
}

func TestDeletionThatLosesToAHoldRevokesNoKey(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	period := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	for index := range 120 {
		camera, deleted := f.addPatrolCamera(t, fmt.Sprint("Unit ", index)), make(chan error, 1)
		go func() { deleted <- f.admin.DeleteCameras(ctx, camera.ID) }()
		time.Sleep(time.Duration(index%40) * 250 * time.Microsecond) // The offset varies the order of the commits.
		_, _ = f.admin.AddHold(ctx, client.NewHold{CaseNumber: "1", Cameras: []client.CameraID{camera.ID}, TimeRange: period})
		if <-deleted != nil {
			kept, err := f.admin.GetCamera(ctx, camera.ID)
			require.NoError(t, err)
			require.Equal(t, client.CameraNeverConnected, kept.State)
		}
	}
}

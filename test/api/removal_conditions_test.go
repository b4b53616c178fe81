package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestHoldAndDeletionOfItsCameraNeverBothSucceed(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	period := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	for index := range 40 {
		camera, deleted := f.addPatrolCamera(t, fmt.Sprint("Unit ", index)), make(chan error, 1)
		go func() { deleted <- f.admin.DeleteCameras(ctx, camera.ID) }()
		time.Sleep(time.Duration(index) * 250 * time.Microsecond) // The offset varies the order of the two commits.
		_, holdErr := f.admin.AddHold(ctx, client.NewHold{CaseNumber: "1", Cameras: []client.CameraID{camera.ID}, TimeRange: period})
		deleteErr := <-deleted
		require.NotEqual(t, holdErr == nil, deleteErr == nil, "hold: %v; deletion: %v", holdErr, deleteErr)
	}
}

func TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{NodeCount: 4, Partitionable: true}), t.Context()
	admin, camera := f.newClient(t, 0, f.ClientConfig().Token), f.addPatrolCamera(t, "Unit 1")
	require.NoError(t, admin.RevokeCameras(ctx, camera.ID))
	_, err := admin.RotateKey(ctx, camera.ID) // Its record no longer proves that it never connected.
	require.NoError(t, err)
	waitUntil(t, "the first node knows the footage of the last one", func() bool {
		status, err := admin.GetStatus(ctx)
		return err == nil && status.Storage.RepairComplete && status.Nodes[3].FreeBytes > 0
	})
	require.NoError(t, f.Partition(3))
	name := f.Nodes()[3].Name
	waitUntil(t, "the node is evacuated", func() bool {
		status, err := admin.GetStatus(ctx)
		return err == nil && (status.Nodes[3].Draining || admin.DrainNode(ctx, name, true) == nil) && status.Nodes[3].Draining && status.Nodes[3].Evacuated
	})
	t.Run("camera", func(t *testing.T) {
		require.ErrorContains(t, admin.DeleteCameras(ctx, camera.ID), "node that does not answer")
	})
	t.Run("node", func(t *testing.T) {
		require.ErrorContains(t, admin.RemoveNode(ctx, name, false), "alerts, bookmarks and audit events")
		require.NoError(t, admin.RemoveNode(ctx, name, false, client.ConfirmDeletion))
	})
}

func TestRefusedForcedRemovalLeavesTheNodeInService(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{Partitionable: true}), t.Context()
	admin := f.newClient(t, 0, f.ClientConfig().Token)
	require.NoError(t, f.Partition(2))
	waitUntil(t, "the removal is refused, because the second vote cannot move", func() bool {
		err := admin.RemoveNode(ctx, f.Nodes()[1].Name, true, client.ConfirmDeletion)
		return err != nil && strings.Contains(err.Error(), "still needs its vote")
	})
	status, err := admin.GetStatus(ctx)
	require.NoError(t, err)
	require.False(t, status.Nodes[1].Draining)
}

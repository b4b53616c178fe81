package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnconfirmedRestoreBlocksACameraDeletion(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w, camera := f.newWorkstation(t), f.addPatrolCamera(t, "215")
	f.stopNodes(t)
	f.startNode(t, 0, "restore")
	w.waitForOutput("status", "Deletion of expired footage is paused")
	require.ErrorContains(t, f.admin.DeleteCameras(t.Context(), camera.ID), "has not returned since the restore")
}

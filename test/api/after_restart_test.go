package api_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestTakeOverAvoidsANodeThatCannotUseTheStore(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	f.stopNodes(t)
	require.NoError(t, f.Reconfigure(0, func(node *config.Node) { node.Archive.AccessKeyID = "UNKNOWN" }))
	f.startNode(t, 1, "restore")
	require.NoError(t, errors.Join(f.Restart(0, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))
	w := f.newWorkstation(t)
	waitUntil(t, "the second node accepts a take-over", func() bool {
		return f.newClient(t, 1, f.Administrator.APIToken).TakeOverArchive(t.Context(), client.ConfirmDeletion) == nil
	})

	w.runCommand("archive take-over --yes")
}

func TestRotatedCameraAwaitsItsKeyAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 2})
	camera := f.addPatrolCamera(t, "214")
	uploadLargeClip(t, camera.StreamKey)
	_, err := f.admin.RotateKey(t.Context(), camera.ID)
	require.NoError(t, errors.Join(err, f.Kill(0), f.Kill(1)))
	require.NoError(t, errors.Join(f.Restart(0, localcluster.DiskKeep), f.Restart(1, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))

	var list client.CameraList
	waitUntil(t, "the camera is offline", func() bool {
		list, err = f.admin.ListCameras(t.Context(), client.CameraFilter{State: client.CameraOffline})
		return err == nil && len(list.Cameras) == 1
	})
	require.True(t, list.Cameras[0].AwaitingKey, "no device has used the key of the rotation")
}

package api_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// recoverAfterUpload archives a clip of camera, and then restores f.backupPath on an erased node, which takes the archive over.
func (f *archiveFixture) recoverAfterUpload(t *testing.T, w workstation, camera client.CameraKey) {
	uploadLargeClip(t, camera.StreamKey)
	waitUntil(t, "a manifest lists an object of the clip", func() bool {
		status, err := f.admin.GetStatus(t.Context())
		// Camera 1 is that of startArchivedCluster, and has all other objects.
		return err == nil && status.Archive != nil && status.Archive.ObjectCount > int64(len(f.listObjects(t, 1)))
	})
	f.stopNodes(t)
	require.NoError(t, os.RemoveAll(f.Nodes()[0].DiskDirectory))
	f.startNode(t, 0, "restore "+f.backupPath)
	takeOver(t, w)
}

func TestCameraFromTheBucketCanBeRotatedOrRevoked(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	f.changePolicy(t, w, "camera add 215 --group patrol")
	f.changePolicy(t, w, "camera add 216 --group patrol")
	camera, err := f.admin.RotateKey(t.Context(), 2)
	require.NoError(t, err)
	f.recoverAfterUpload(t, w, camera)

	require.Contains(t, w.runCommand("camera rotate 215"), "fieldcam1_")
	w.runCommand("camera revoke 216")
	w.waitForOutput("camera list", "216 patrol revoked")
}

func TestReissueSkipsAKeyThatWasFirstUsedAfterTheBackup(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	used, unused := f.addPatrolCamera(t, "215"), f.addPatrolCamera(t, "216")
	w.runCommand("cluster backup " + f.backupPath + " --unencrypted --config " + f.Nodes()[0].ConfigFile)
	f.recoverAfterUpload(t, w, used)

	keys, err := f.admin.ReissueKeys(t.Context(), used.ID, unused.ID)
	require.NoError(t, err)
	require.Len(t, keys, 1)
	require.Equal(t, unused.ID, keys[0].ID)
	w.waitForOutput("camera list", "215 patrol offline")
	w.waitForOutput("camera list", "216 patrol never_connected")

	w.runCommand("camera rotate 215")
	keys, err = f.admin.ReissueKeys(t.Context(), used.ID)
	require.NoError(t, err)
	require.Len(t, keys, 1, "no device has used the key of the rotation after the restore")
}

//go:build knownissues

package api_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueKeyThatWasRotatedBeforeTheBackupIsAwaitedAfterARestore(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	camera := f.addPatrolCamera(t, "215")
	uploadLargeClip(t, camera.StreamKey)
	waitUntil(t, "a manifest lists an object of the clip", func() bool {
		status, err := f.admin.GetStatus(t.Context())
		return err == nil && status.Archive != nil && status.Archive.ObjectCount > int64(len(f.listObjects(t, 1)))
	})
	w.runCommand("camera rotate 215")
	w.waitForOutput("camera list", "waiting for its new key")
	w.runCommand("cluster backup " + f.backupPath + " --unencrypted --config " + f.Nodes()[0].ConfigFile)
	f.stopNodes(t)
	require.NoError(t, os.RemoveAll(f.Nodes()[0].DiskDirectory))
	f.startNode(t, 0, "restore "+f.backupPath)
	takeOver(t, w)

	require.Eventually(t, func() bool {
		output, _ := w.tryCommand("", "camera list")
		return strings.Contains(output, "waiting for its new key")
	}, 20*time.Second, 200*time.Millisecond, "camera 215 has no AwaitingKey mark")
}

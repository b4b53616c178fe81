package api_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestTakeOverReportsTheErrorOfTheNodeThatUsesTheStore(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	f.stopNodes(t)
	require.NoError(t, f.Reconfigure(0, func(node *config.Node) { node.Archive.AccessKeyID = "UNKNOWN" }))
	require.NoError(t, f.Reconfigure(1, func(node *config.Node) { node.VoterOnly = true }))
	f.startNode(t, 0, "restore")
	require.NoError(t, errors.Join(f.Restart(1, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))
	waitUntil(t, "the first node reports that it has no index", func() bool {
		err := f.newClient(t, 0, f.Administrator.APIToken).TakeOverArchive(t.Context(), client.ConfirmDeletion)
		return err != nil && strings.Contains(err.Error(), "the archive has not started")
	})
	settings := f.ClientConfig()
	settings.Addresses, settings.Token = []string{f.Nodes()[0].BaseURL, f.Nodes()[1].BaseURL}, f.Administrator.APIToken
	apiClient, err := client.New(settings)
	require.NoError(t, err)
	defer apiClient.Close()

	require.ErrorContains(t, apiClient.TakeOverArchive(t.Context(), client.ConfirmDeletion), "the archive has not started")
}

func TestKeyThatWasFirstUsedAfterTheBackupIsNotAwaited(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	camera, err := f.admin.RotateKey(t.Context(), f.addPatrolCamera(t, "215").ID)
	require.NoError(t, err)
	w.runCommand("cluster backup " + f.backupPath + " --unencrypted --config " + f.Nodes()[0].ConfigFile)
	f.recoverAfterUpload(t, w, camera)

	var output string
	waitUntil(t, "camera 215 is offline", func() bool {
		output, _ = w.tryCommand("", "camera list")
		return strings.Contains(strings.Join(strings.Fields(output), " "), "215 patrol offline")
	})
	require.NotContains(t, output, "waiting for its new key")
}

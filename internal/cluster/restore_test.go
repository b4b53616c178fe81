package cluster

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func (n *testNode) restoreState(backupFile string, overwrite bool) error {
	_, err := Restore(n.t.Context(), n.config, RestoreOptions{
		BackupFile: backupFile, Overwrite: overwrite, Logger: n.logger,
		Advance: func(entry control.Entry, _ time.Duration) (control.Entry, error) {
			entry.Value = []byte(string(entry.Value) + ", advanced")
			return entry, nil
		},
	})
	return err
}

func TestRestoreFromBackupIsFollowedByTheOtherNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoring, backupFile := c.nodes[2], filepath.Join(t.TempDir(), "backup")
	restoring.putValue("key", "saved")
	require.NoError(t, Backup(t.Context(), restoring.config, backupFile))
	restoring.putValue("later", "not saved")
	secrets, revision := restoring.Secrets(), restoring.store.mirror.Revision()
	restoring.stop()
	require.ErrorContains(t, restoring.restoreState(backupFile, false), "own state is newer")
	require.NoError(t, c.nodes[0].WaitUntilCopied(t.Context()))
	require.ErrorContains(t, restoring.restoreState(backupFile, true), "still has a quorum")

	c.nodes[0].stop()
	c.nodes[1].stop()
	restoring.eraseDisk()
	require.NoError(t, restoring.restoreState(backupFile, false))
	startTogether(c.nodes[0], c.nodes[1]) // They form a quorum of the old lineage again.
	restoring.start()
	for _, n := range c.nodes {
		require.Eventually(t, func() bool { return n.getCachedValue("key") == "saved, advanced" }, testTimeout, testPollInterval)
		require.Eventually(t, func() bool { return n.getCachedValue("later") == "not saved" }, testTimeout, testPollInterval)
		assert.Greater(t, n.store.mirror.Revision(), revision)
	}
	assert.Equal(t, secrets, restoring.Secrets())
	c.waitUntilSettled()
	restoring.crash()
	assert.Equal(t, "saved, advanced", c.nodes[0].getValue("key"))
}

func TestLastNodeRecoversFromItsOwnState(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	survivor := c.nodes[0]
	survivor.putValue("key", "value")
	for _, n := range c.nodes {
		n.crash()
	}
	require.NoError(t, survivor.restoreState("", false))
	survivor.start()
	replacement := c.nodes[1]
	replacement.eraseDisk()
	require.NoError(t, replacement.join(survivor.getJoinToken()))
	replacement.start()
	assert.Equal(t, "value, advanced", replacement.getValue("key"))
	assert.Equal(t, control.NodeID(2), replacement.Self().ID)
}

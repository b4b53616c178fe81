package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func preferLaterChange(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	if isConflict {
		return current.Value, nil
	}
	return surviving.Value, nil
}

func (n *testNode) deleteKey(key string) {
	_, err := n.Store().Commit(n.t.Context(), control.Delete(key))
	require.NoError(n.t, err)
}

func (n *testNode) loseStateDirectory() {
	n.crash()
	require.NoError(n.t, os.RemoveAll(n.config.ControlDirectory()))
}

func TestNodeAnswersASaveRequestOnceItsDataDirectoryHasTheChange(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		c.nodes[0].putValue(key, "confirmed")
		for _, n := range c.nodes {
			_, err := saveMethod.Call(t.Context(), c.nodes[0].store.endpoints.client, n.config.Cluster.Advertise, struct{}{})
			require.NoError(t, err)
			saved, err := n.copies.codec.Read(n.config.Storage.DataDirectories[0])
			require.NoError(t, err)
			hasKey := slices.ContainsFunc(saved.Entries, func(entry control.Entry) bool { return entry.Key == key })
			require.True(t, hasKey, "key %q on node %s", key, n.config.Name)
		}
	}
}

func TestDataDirectoriesThatReturnAfterARestoreBringTheirChanges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoring, older, newer := c.nodes[0], c.nodes[1], c.nodes[2]
	backupFile := filepath.Join(t.TempDir(), "backup")
	for _, key := range []string{"unchanged", "changed twice", "deleted before", "deleted after", "conflict"} {
		restoring.putValue(key, "saved")
	}
	require.NoError(t, Backup(t.Context(), restoring.config, backupFile))
	for _, key := range []string{"changed twice", "deleted after", "conflict", "added", "added and deleted"} {
		restoring.putValue(key, "older")
	}
	require.NoError(t, older.WaitUntilCopied(t.Context()))
	older.loseStateDirectory()
	restoring.putValue("changed twice", "newer")
	restoring.deleteKey("deleted before")
	restoring.deleteKey("added and deleted")
	require.NoError(t, newer.WaitUntilCopied(t.Context()))
	newer.loseStateDirectory()

	restoring.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restoring.config.Storage.DataDirectories[0]))
	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	restoring.putValue("conflict", "after")
	restoring.putValue("added after", "after")
	restoring.deleteKey("deleted after")
	for _, n := range []*testNode{older, newer} {
		require.NoError(t, n.join(c.token))
		n.start()
	}
	checkValues := func() {
		for key, expected := range map[string]string{
			"unchanged": "saved, advanced", "changed twice": "newer", "added": "older", "conflict": "after", "added after": "after",
			"deleted before": "", "deleted after": "", "added and deleted": "",
		} {
			assert.Equal(t, expected, restoring.getValue(key), key)
		}
		assert.NotEmpty(t, restoring.getValue(control.RestoreSchema.Key("")))
	}
	checkValues()

	require.NoError(t, restoring.WaitUntilCopied(t.Context()))
	for _, n := range c.nodes {
		n.loseStateDirectory()
	}
	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	checkValues()
}

package cluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
)

// preferLaterChange marks the value of a key that was deleted before a restore and changed after it.
func preferLaterChange(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	if !surviving.Exists() {
		return []byte("deletion reported"), nil
	}
	return control.KeepLaterChange(current, surviving, isConflict)
}

func (n *testNode) getJoinToken() string {
	token, err := GetJoinToken(n.t.Context(), n.config, false)
	require.NoError(n.t, err)
	return token
}

func (n *testNode) deleteKey(key string) {
	_, err := n.Store().Commit(n.t.Context(), control.Delete(key))
	require.NoError(n.t, err)
}

func (n *testNode) loseStateDirectory() {
	n.crash()
	require.NoError(n.t, os.RemoveAll(n.config.ControlDirectory()))
}

func TestCommitIsCopiedOnTheWaitingNodeAndThenOnEveryOther(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for index, key := range []string{"a", "b", "c", "d", "e", "f"} {
		lacksKey := func(n *testNode) bool {
			saved, _ := n.copies.codec.Read(n.config.Storage.DataDirectories[0])
			return !slices.ContainsFunc(saved.Entries, func(entry control.Entry) bool { return entry.Key == key })
		}
		waiting := c.nodes[index%len(c.nodes)]
		c.nodes[0].putValue(key, "confirmed")
		require.NoError(t, waiting.WaitUntilCopied(t.Context()))
		require.False(t, lacksKey(waiting), key)
		require.Eventually(t, func() bool { return !slices.ContainsFunc(c.nodes, lacksKey) }, testTimeout, testPollInterval)
	}
}

func TestDataDirectoriesThatReturnAfterARestoreBringTheirChanges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoring, older, newer := c.nodes[0], c.nodes[1], c.nodes[2]
	backupFile := filepath.Join(t.TempDir(), "backup")
	for _, key := range []string{"unchanged", "changed twice", "deleted before", "deleted after", "conflict", "deleted and changed"} {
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
	restoring.deleteKey("deleted and changed")
	require.NoError(t, newer.WaitUntilCopied(t.Context()))
	newer.loseStateDirectory()

	restoring.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restoring.config.Storage.DataDirectories[0]))
	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	restoring.putValue("conflict", "after")
	restoring.putValue("added after", "after")
	restoring.deleteKey("deleted after")
	restoring.putValue("deleted and changed", "after")
	restoring.stop()
	require.NoError(t, restoring.restoreState("", false)) // The disks return only after a second restore.
	restoring.start()
	for _, n := range []*testNode{older, newer} {
		require.NoError(t, n.join(restoring.getJoinToken()))
		n.start()
	}
	checkValues := func(unchangedValue string) {
		for key, expected := range map[string]string{
			"unchanged": unchangedValue, "changed twice": "newer", "added": "older",
			"conflict": "after, advanced", "added after": "after, advanced",
			"deleted before": "", "deleted after": "", "added and deleted": "", "deleted and changed": "deletion reported",
		} {
			assert.Equal(t, expected, restoring.getValue(key), key)
		}
		assert.NotEmpty(t, restoring.getValue(control.RestoreSchema.Key("")))
	}
	checkValues("saved, advanced, advanced")

	require.NoError(t, restoring.WaitUntilCopied(t.Context()))
	for _, n := range c.nodes {
		n.loseStateDirectory()
	}
	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	checkValues("saved, advanced")
}

func TestDataDirectoryThatReturnsAfterARestoreBringsTheNodeTable(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	restoring, returning := c.nodes[0], c.nodes[1]
	removed, rejoined := c.joinNode("voter_only: true"), c.joinNode("voter_only: true")
	backupFile := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, Backup(t.Context(), restoring.config, backupFile))
	for _, n := range []*testNode{removed, rejoined} {
		require.NoError(t, returning.Nodes().Remove(t.Context(), n.config.Name))
	}
	added := c.joinNode("")
	require.NoError(t, returning.WaitUntilCopied(t.Context()))
	returning.loseStateDirectory()
	restoring.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restoring.config.Storage.DataDirectories[0]))

	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	assert.ErrorContains(t, c.configureNode("").join(c.token), "no longer valid")
	rejoined.eraseDisk()
	for _, n := range []*testNode{rejoined, returning} {
		require.NoError(t, n.join(restoring.getJoinToken()))
	}
	returning.start()
	var names []string
	for _, node := range returning.Nodes().List() {
		names = append(names, node.Name)
	}
	assert.Equal(t, []string{restoring.config.Name, returning.config.Name, rejoined.config.Name, added.config.Name}, names)
}

func TestStartWaitsForAQuorumToMergeACopyFromBeforeARestore(t *testing.T) {
	t.Parallel()
	n := newTestCluster(t, "").nodes[0]
	isolated, err := loadStore(n.config)
	require.NoError(t, err)
	copies, err := newStateCopies(Config{Node: n.config, Logger: n.logger}, isolated)
	require.NoError(t, err)
	require.NoError(t, copies.codec.NewWriter(n.config.Storage.DataDirectories[0]).Save(func(bool) (statedir.Copy, bool, error) {
		return statedir.Copy{Update: control.Update{Revision: 1}}, true, nil
	}))

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	var tasks sync.WaitGroup
	copies.start(ctx, &tasks)
	assert.Error(t, ctx.Err(), "start returned without the merge")
	tasks.Wait()
}

func TestNodeThatJoinedAfterTheBackupKeepsItsStateUntilAMergeListsIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	restoring, returning, removed := c.nodes[0], c.nodes[1], c.joinNode("voter_only: true")
	backupFile := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, Backup(t.Context(), restoring.config, backupFile))
	added := c.joinNode("")
	require.NoError(t, returning.WaitUntilCopied(t.Context()))
	returning.crash()
	restoring.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restoring.config.Storage.DataDirectories[0]))
	require.NoError(t, restoring.restoreState(backupFile, false))
	restoring.start()
	require.NoError(t, restoring.Nodes().Remove(t.Context(), removed.config.Name))
	require.ErrorIs(t, removed.open(), ErrRemoved)

	added.start()
	returning.start()
	require.Eventually(t, func() bool { return added.getCachedValue("seed") == "seeded, advanced" }, testTimeout, testPollInterval)
	assert.False(t, added.isRemoved())
}

func TestCopyFromAnAbandonedRestoreRemovesNothingAndPausesDeletion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	live, restored, absent := c.nodes[0], c.joinNode(""), c.joinNode("voter_only: true")
	live.putValue("deleted", "live")
	live.putValue("changed", "live")
	backupFile := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, Backup(t.Context(), live.config, backupFile))
	live.stop()
	require.NoError(t, restored.restoreState(backupFile, false))
	restored.start()
	restored.deleteKey("deleted")
	restored.putValue("changed", "abandoned")
	restored.putValue("added", "abandoned")
	require.NoError(t, restored.Nodes().Remove(t.Context(), absent.config.Name))
	require.NoError(t, restored.WaitUntilCopied(t.Context()))
	restored.loseStateDirectory()

	live.start()
	require.NoError(t, restored.join(live.getJoinToken()))
	restored.start()
	require.NoError(t, restored.WaitUntilCaughtUp(t.Context()))
	assert.Equal(t, "abandoned", live.getValue("added"))
	assert.Equal(t, "live", live.getValue("deleted"))
	assert.Equal(t, "live", live.getValue("changed"))
	assert.NotEmpty(t, live.getValue(control.RestoreSchema.Key("")))
	assert.Len(t, live.Nodes().List(), 3)
}

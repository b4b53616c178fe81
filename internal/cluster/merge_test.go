package cluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/restore"
)

// newRestoreRules marks each restored value. A merge adds the missing keys, and applies tracked deletions as those of holds.
func (n *testNode) newRestoreRules() restore.Rules {
	isTestKey := func(key string) bool {
		return !strings.HasPrefix(key, "restore/") && !strings.HasPrefix(key, "cluster/")
	}
	return restore.Rules{ByPrefix: map[string]restore.Rule{"": {
		Advance: func(entry control.Entry, _ time.Duration) (control.Entry, error) {
			if isTestKey(entry.Key) {
				entry.Value = []byte(string(entry.Value) + ", advanced")
			}
			return entry, nil
		},
		Merge: func(current, other control.Entry, context control.MergeContext) ([]byte, []string, error) {
			n.mergeMutex.Lock()
			defer n.mergeMutex.Unlock()
			switch {
			case !isTestKey(current.Key) || context.WasDeleted || context.IsQuarantined && current.Key != testHoldKey:
				return current.Value, nil, nil
			case !other.Exists() && context.IsChanged && context.IsEarlier && !context.IsQuarantined:
				return nil, nil, nil
			}
			return control.MergeUnion(current, other, context)
		},
		MergesQuarantined: true,
	}}}
}

func (n *testNode) readCopy() control.Update {
	codec, err := statedir.NewCopyCodec(n.Secrets().SignInKey)
	require.NoError(n.t, err)
	saved, _ := codec.Read(n.config.Storage.DataDirectories[0])
	return saved
}

func (n *testNode) getJoinToken() string {
	token, err := GetJoinToken(n.t.Context(), n.config, false)
	require.NoError(n.t, err)
	return token
}

func (n *testNode) deleteKey(key string) {
	_, err := n.Store().Commit(n.t.Context(), control.Op{Action: control.ActionDelete, Key: key, IsTracked: true})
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
			return !slices.ContainsFunc(n.readCopy().Entries, func(entry control.Entry) bool { return entry.Key == key })
		}
		waiting := c.nodes[index%len(c.nodes)]
		c.nodes[0].putValue(key, "confirmed")
		require.NoError(t, waiting.WaitUntilCopied(t.Context()))
		require.False(t, lacksKey(waiting), key)
		require.Eventually(t, func() bool { return !slices.ContainsFunc(c.nodes, lacksKey) }, testTimeout, testPollInterval)
	}
}

func TestDataDirectoriesThatReturnAfterARestoreBringTheirFacts(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoring, older, newer := c.nodes[0], c.nodes[1], c.nodes[2]
	for _, key := range []string{"unchanged", "deleted before", "deleted after"} {
		restoring.putValue(key, "saved")
	}
	backupFile := restoring.writeBackup()
	restoring.putValue("added", "older")
	restoring.putValue("added and deleted", "older")
	older.keepOnlyDataDirectory()
	restoring.deleteKey("deleted before")
	restoring.deleteKey("added and deleted")
	newer.keepOnlyDataDirectory()

	restoring.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restoring.config.Storage.DataDirectories[0]))
	restoring.restoreAndStart(backupFile)
	restoring.putValue("added after", "after")
	restoring.deleteKey("deleted after")
	restoring.stop()
	restoring.restoreAndStart("") // The disks return only after a second restore.
	newer.joinAndStart(restoring)
	older.joinAndStart(restoring)
	checkValues := func(unchangedValue string) {
		for key, expected := range map[string]string{
			"unchanged": unchangedValue, "added": "older", "added after": "after, advanced", "deleted before": "", "deleted after": "", "added and deleted": "",
		} {
			assert.Equal(t, expected, restoring.getValue(key), key)
		}
		assert.NotEmpty(t, restoring.getValue(pauseKey))
	}
	checkValues("saved, advanced, advanced")

	require.NoError(t, restoring.WaitUntilCopied(t.Context()))
	for _, n := range c.nodes {
		n.loseStateDirectory()
	}
	restoring.restoreAndStart(backupFile)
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
	copies, err := newCopies(Config{Node: n.config, Logger: n.logger}, isolated)
	require.NoError(t, err)
	codec, err := statedir.NewCopyCodec(isolated.secrets.SignInKey)
	require.NoError(t, err)
	require.NoError(t, codec.NewWriter(n.config.Storage.DataDirectories[0]).Save(func(bool) (control.Update, bool, error) {
		return control.Update{Revision: 1}, true, nil
	}))

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	var tasks sync.WaitGroup
	copies.Start(ctx, &tasks, func() bool { return false })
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

func TestCopyFromAnAbandonedRestoreRemovesNothing(t *testing.T) {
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
	assert.Len(t, live.Nodes().List(), 3)
}

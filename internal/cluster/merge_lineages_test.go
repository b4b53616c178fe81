package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	testHoldKey   = "recording/holds/1"
	testTokenKey  = "auth/tokens/vendor"
	testCameraKey = "fleet/cameras/1"
)

var pauseKey = control.RestoreSchema.Key("")

func (n *testNode) writeBackup() string {
	backupFile := filepath.Join(n.t.TempDir(), "backup")
	require.NoError(n.t, Backup(n.t.Context(), n.config, backupFile))
	return backupFile
}

// keepOnlyDataDirectory stops the node, with all commits in its data directory.
func (n *testNode) keepOnlyDataDirectory() {
	require.NoError(n.t, n.WaitUntilCopied(n.t.Context()))
	n.loseStateDirectory()
}

func (n *testNode) restoreAndStart(backupFile string) {
	require.NoError(n.t, n.restoreState(backupFile, false))
	n.start()
	require.Eventually(n.t, n.HasCaughtUp, testTimeout, testPollInterval)
}

func (n *testNode) joinAndStart(other *testNode) {
	n.config.Cluster.JoinAddresses = []string{other.config.Cluster.Advertise}
	require.NoError(n.t, n.join(other.getJoinToken()))
	n.start()
	require.Eventually(n.t, n.HasCaughtUp, testTimeout, testPollInterval)
}

func TestReturningDiskDoesNotReviveAKeyThatWasCreatedAndDeletedAfterTheRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	returning, restored := c.nodes[0], c.configureNode("")
	backupFile := returning.writeBackup()
	returning.putValue(testTokenKey, "before")
	returning.keepOnlyDataDirectory()
	restored.restoreAndStart(backupFile)
	restored.putValue(testTokenKey, "after")
	restored.deleteKey(testTokenKey)
	returning.joinAndStart(restored)
	assert.Empty(t, restored.getValue(testTokenKey))
}

func TestNodeThatJoinedAfterOneRestoreReturnsAfterARestoreOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	restored, added := c.nodes[0], c.configureNode("")
	backupFile := restored.writeBackup()
	restored.stop()
	restored.restoreAndStart("")
	added.joinAndStart(restored)
	addedID := added.Self().ID
	restored.keepOnlyDataDirectory()
	added.crash()

	restored.restoreAndStart(backupFile)
	added.start()
	require.Eventually(t, added.HasCaughtUp, testTimeout, testPollInterval)
	assert.Len(t, added.Nodes().List(), 2)
	record, err := readClusterRecord(added.store.mirror)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, record.Value.LastNodeID, addedID)
}

func TestTwoRestoresWithOneLineageNumberStaySeparate(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	crashTogether(c.nodes...)
	for _, n := range c.nodes {
		require.NoError(t, n.restoreState("", false))
	}
	startTogether(c.nodes...)
	for _, n := range c.nodes {
		n.putValue("key", n.config.Name)
	}
	first, second := c.nodes[0], c.nodes[1]
	exchangeProbes(first, second)
	exchangeProbes(second, first)
	for _, n := range c.nodes {
		assert.Equal(t, n.config.Name, n.getValue("key"))
	}
	clientErr, _ := runMeshHandshake(t, first.ClientTLS(), second.ServerTLS())
	assert.ErrorContains(t, clientErr, "lineage")
}

func TestRestoreFindsAQuorumOfNodesThatReplacedThoseOfTheBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	author, remaining := c.nodes[0], c.nodes[1]
	backupFile := author.writeBackup()
	c.joinNode("").start()
	c.waitUntilSettled()
	require.NoError(t, remaining.Nodes().SetDraining(t.Context(), author.config.Name, true))
	require.NoError(t, remaining.Nodes().Remove(t.Context(), author.config.Name))
	require.Eventually(t, author.isRemoved, testTimeout, testPollInterval)
	author.stop()
	require.NoError(t, os.RemoveAll(author.config.Storage.DataDirectories[0]))
	assert.ErrorContains(t, author.restoreState(backupFile, false), "still has a quorum")
}

func TestRunningNodePausesDeletionBeforeItUsesARestoreWithoutOneOfItsHolds(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	drill, follower := c.nodes[0], c.nodes[1]
	drill.putValue(testHoldKey, "live")
	require.NoError(t, follower.WaitUntilCopied(t.Context()))
	follower.mergeMutex.Lock() // This delays the merge.
	defer follower.mergeMutex.Unlock()
	drill.crash()
	require.Eventually(t, func() bool { return !follower.getStatus().View.HasLeader }, testTimeout, testPollInterval)

	listedAddress := drill.config.Cluster.Listen
	c.changeAddress(drill)
	drill.restoreAndStart("")
	drill.deleteKey(testHoldKey)
	drill.deleteKey(pauseKey)
	drill.stop()
	drill.config.Cluster.Listen, drill.config.Cluster.Advertise = listedAddress, listedAddress
	drill.start()
	require.Eventually(t, func() bool { return follower.Store().Sync(t.Context()) == nil }, testTimeout, testPollInterval)
	assert.NotEmpty(t, follower.getCachedValue(pauseKey))
}

func TestBothClustersPauseDeletionWhileAQuorumRunsBesideARestoredNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	live, restored := c.nodes[:3], c.nodes[3]
	crashTogether(c.nodes...)
	restored.restoreAndStart("")
	restored.deleteKey(pauseKey)
	restored.putValue(testHoldKey, "restored")
	restored.stop()
	startTogether(live...)
	live[0].putValue("key", "the voters have a quorum")
	restored.start()
	for _, n := range c.nodes {
		require.Eventually(t, func() bool { return n.getCachedValue(pauseKey) != "" }, testTimeout, testPollInterval)
	}
}

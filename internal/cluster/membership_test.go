package cluster

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
)

func TestNodeWhoseVoteCannotMoveIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	first, voter := c.nodes[0], c.joinNode("voter_only: true")
	voter.start()
	c.waitUntilSettled()
	require.ErrorIs(t, first.Nodes().Remove(t.Context(), voter.config.Name), control.ErrTooFewNodes)
	row, _ := first.Nodes().Get(voter.Self().ID)
	assert.True(t, row.Voter)
	assert.False(t, row.Draining)
}

func TestNodeThatIsStoppedRightAfterItsRemovalErasesItsSecrets(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	nodes, removed := c.nodes[0].Nodes(), c.nodes[3]
	require.NoError(t, nodes.SetDraining(t.Context(), removed.config.Name, true))
	require.NoError(t, removed.Store().Sync(t.Context()))
	removed.cancel()
	removed.tasks.Wait()
	require.NoError(t, nodes.Remove(t.Context(), removed.config.Name))
	removed.stop()
	state, err := statedir.ReadState(removed.config.ControlDirectory())
	require.NoError(t, err)
	assert.True(t, state.Removed)
}

func TestJoinTokenNeedsNoQuorumAndIsAuditedLater(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	survivor, emptied := c.nodes[0], c.nodes[2]
	crashTogether(c.nodes...)
	emptied.eraseDisk()
	startTogether(c.nodes[:2]...)
	emptied.joinAndStart(survivor)
	events := control.NewTable(control.TableConfig[Event]{Store: emptied.store, Schema: eventSchema})
	defer events.Close()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(events.Rows(), func(row control.Row[Event]) bool { return row.Value.Action == ActionShowToken })
	}, testTimeout, testPollInterval)
}

func (c *testCluster) changeAddress(n *testNode) {
	n.config.Cluster.Listen = c.allocateAddress().String()
	n.config.Cluster.Advertise = n.config.Cluster.Listen
}

func TestNodeThatWasAbsentWhileAllVotersMovedCatchesUp(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	absent := c.joinNode("")
	for _, n := range c.nodes[:3] {
		n.stop()
		c.changeAddress(n)
		n.start()
		c.waitUntilSettled()
	}
	absent.start()
	require.Eventually(t, absent.HasCaughtUp, testTimeout, testPollInterval)
}

func TestClusterResumesAfterTwoOfThreeStoppedVotersMoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.nodes[0].crash()
	c.nodes[1].putValue("key", "only on the moved voters")
	crashTogether(c.nodes[1:]...)
	c.changeAddress(c.nodes[1])
	c.changeAddress(c.nodes[2])
	startTogether(c.nodes...)
	assert.Equal(t, "only on the moved voters", c.nodes[0].getValue("key"))
	c.waitUntilSettled()
}

func TestRunningNodePublishesItsConfigurationAfterItFollowsARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	restored, survivor := c.nodes[0], c.nodes[1]
	backupFile := restored.writeBackup()
	survivor.stop()
	survivor.config.Mesh.Advertise = "127.0.0.1:1"
	survivor.start()
	require.Eventually(t, survivor.HasCaughtUp, testTimeout, testPollInterval)
	restored.loseStateDirectory()
	require.Eventually(t, func() bool { return !survivor.getStatus().View.HasLeader }, testTimeout, testPollInterval)
	require.NoError(t, restored.restoreState(backupFile, true))
	restored.start()
	require.Eventually(t, func() bool {
		row, _ := restored.Nodes().Get(survivor.Self().ID)
		return row.MeshAddress == survivor.config.Mesh.Advertise
	}, testTimeout, testPollInterval)
}

// The image runs while the other nodes are stopped, which stands for a partition.
func TestImageOfTheOnlyVoterThatHasAcceptedChangesRejoinsItsCluster(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	forked := c.nodes[0]
	forked.putValue(testTokenKey, "valid")
	forked.stop()
	rollBack := forked.copyDisk()
	forked.start()
	startTogether(c.joinNode(""), c.joinNode(""))
	c.waitUntilSettled()
	intact := c.nodes[1]
	intact.deleteKey(testTokenKey)
	intact.putValue("key", "acknowledged")
	crashTogether(c.nodes...)

	rollBack()
	forked.config.Storage.DataDirectories = []string{t.TempDir()}
	forked.start()
	for range 100 {
		forked.putValue("key", "forked")
	}
	forked.putValue(testHoldKey, "forked")
	require.NoError(t, forked.WaitUntilCopied(t.Context()))
	startTogether(c.nodes[1:]...)
	require.Eventually(t, func() bool { return isClosed(forked.RolledBack()) }, testTimeout, testPollInterval)
	forked.stop()
	forked.start()
	require.Eventually(t, forked.HasCaughtUp, testTimeout, testPollInterval)
	for _, n := range c.nodes {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		require.NoError(t, n.WaitUntilCopied(ctx))
		cancel()
		for key, expected := range map[string]string{"key": "acknowledged", testTokenKey: "", testHoldKey: "forked"} {
			assert.Equal(t, expected, string(loadMirror(n.readCopy()).Lookup(key).Value), key)
		}
	}
}

// The log of the second restart has the addresses of the first, which its replay restores.
func TestClusterResumesEachTimeAfterTwoOfThreeVotersMoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for _, value := range []string{"first", "second"} {
		c.nodes[0].crash()
		c.nodes[1].putValue("key", value)
		crashTogether(c.nodes[1:]...)
		c.changeAddress(c.nodes[1])
		c.changeAddress(c.nodes[2])
		startTogether(c.nodes...)
		require.Equal(t, value, c.nodes[0].getValue("key"))
		c.waitUntilSettled()
		for _, n := range c.nodes {
			require.Eventually(t, func() bool {
				own, _ := n.getStatus().View.FindMember(n.getStatus().MemberName)
				return own.Address == n.config.Cluster.Advertise
			}, testTimeout, testPollInterval)
		}
		c.nodes[0].putValue("key", "this syncs the commit index")
	}
}

//go:build knownissues

package cluster

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const knownIssueTimeout = 5 * time.Second

func TestKnownIssueImageOfTheOnlyVoterServesItsOldStateWhileItReachesNoPeer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	first := c.nodes[0]
	first.putValue(testTokenKey, "valid")
	first.stop()
	rollBack := first.copyDisk()
	first.start()
	c.joinNode("").start()
	c.waitUntilSettled()
	first.deleteKey(testTokenKey)
	crashTogether(c.nodes...)
	rollBack()
	first.config.Storage.DataDirectories = []string{t.TempDir()}
	first.start()
	assert.Empty(t, first.getValue(testTokenKey))
}

func TestKnownIssueVoterThatRestartsJustAfterAnotherHasStoppedServesNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	crashTogether(c.nodes[1:]...)
	c.nodes[1].start()
	assert.Eventually(t, c.nodes[1].HasCaughtUp, knownIssueTimeout, testPollInterval)
}

// A read of a mapped page beyond the end of its file raises SIGBUS, as a bad sector does.
func TestKnownIssueFailedReadOfTheDatabaseOfARunningMemberEndsTheProcess(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t)
	failed := c.waitForLeader()
	require.NoError(t, os.Truncate(c.nodes[failed].getDatabasePath(), 0))
	c.client.putValue("key", "during the fault")
	assert.Never(t, func() bool {
		_, err := c.client.supervisor.prober.probeNode(t.Context(), c.client.Nodes().List()[failed], false)
		return errors.Is(err, syscall.ECONNREFUSED)
	}, knownIssueTimeout, testPollInterval)
}

func TestKnownIssueCrashAfterTheDrainOfOneOfThreeNodesEndsTheQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	require.NoError(t, c.nodes[0].Nodes().SetDraining(t.Context(), c.nodes[2].config.Name, true))
	c.waitUntilSettled()
	c.nodes[1].crash()
	assert.NoError(t, c.nodes[0].Nodes().SetDraining(t.Context(), c.nodes[2].config.Name, false))
}

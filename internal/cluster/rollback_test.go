package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// rollBackVoters returns the three voters' control directories to the time before testHoldKey was written.
func (c *testCluster) rollBackVoters() {
	var rollBacks []func()
	for _, n := range c.nodes[:3] {
		rollBacks = append(rollBacks, n.copyDisk())
	}
	for range 2 {
		c.nodes[0].putValue(testHoldKey, "acknowledged")
	}
	for _, n := range c.nodes {
		require.NoError(c.t, n.WaitUntilCopied(c.t.Context()))
	}
	crashTogether(c.nodes...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
}

func (c *testCluster) restoreAsAdvised(ahead *testNode) {
	ahead.waitForRecoveryText("lost confirmed changes that " + ahead.config.Name + " still has")
	assert.False(c.t, ahead.HasCaughtUp())
	crashTogether(c.nodes...)
	require.NoError(c.t, ahead.restoreState("", false))
	ahead.start()
	for _, n := range c.nodes {
		if n != ahead {
			n.start()
		}
		require.Eventually(c.t, n.HasCaughtUp, testTimeout, testPollInterval)
	}
	assert.NotEmpty(c.t, ahead.getValue(testHoldKey))
}

func TestDataDirectoriesRevealThatAllVotersWereRolledBack(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.rollBackVoters()
	startTogether(c.nodes...)
	c.restoreAsAdvised(c.nodes[0])
}

func TestLateNodeRevealsARollbackAfterTheVotersHavePassedItsRevision(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.nodes[0].putValue(testTokenKey, "valid")
	c.rollBackVoters()
	for _, n := range c.nodes[:3] {
		require.NoError(t, os.RemoveAll(n.config.Storage.DataDirectories[0]))
	}
	startTogether(c.nodes[:3]...)
	for index := range 30 {
		c.nodes[0].putValue(fmt.Sprint(index), "after the rollback")
	}
	c.nodes[0].deleteKey(testTokenKey)
	require.NoError(t, c.nodes[0].WaitUntilCopied(t.Context()))
	c.nodes[3].start()
	c.restoreAsAdvised(c.nodes[3])
	assert.Empty(t, c.nodes[3].getValue(testTokenKey), "it was revoked after the rollback")
	assert.Equal(t, "acknowledged, advanced", c.nodes[3].getValue(testHoldKey), "the rollback had lost it")
	for index := range 30 {
		assert.Equal(t, "after the rollback", c.nodes[3].getValue(fmt.Sprint(index)))
	}
}

func TestNodeWithAStalledStateDiskReportsItAndCountsAsSilent(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	observer, stalled := c.nodes[0], c.nodes[1]
	// A named pipe blocks its writer until it has a reader.
	pipe, probe := filepath.Join(stalled.config.StateDirectory, "pipe"), filepath.Join(stalled.config.ControlDirectory(), "probe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	require.NoError(t, os.Rename(pipe, probe))
	defer func() {
		reader, err := os.OpenFile(probe, os.O_RDWR, 0)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, os.Remove(probe))
		require.Eventually(t, func() bool { return stalled.GetDiskError() == nil }, testTimeout, testPollInterval)
	}()
	require.Eventually(t, func() bool {
		return observer.supervisor.prober.measureSilences(observer.Nodes().List())[stalled.Self().ID] > quorumTimeout
	}, testTimeout, testPollInterval)
	assert.ErrorIs(t, stalled.GetDiskError(), errDiskStalled)
}

func TestResumeMarkerPrecedesTheFirstCommitOfAResumedMember(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	n.cancel() // With its supervisor stopped, the leader writes nothing by itself.
	n.tasks.Wait()
	stoppedRevision := n.store.mirror.Revision()
	n.supervisor.local.stopMember()
	require.NoError(t, n.supervisor.local.resumeMember(n.supervisor.local.getConfig().Lineage.FirstIndex(), nil))
	var outcome member.Outcome
	require.Eventually(t, func() bool {
		outcome, _ = n.store.executeOps(t.Context(), []control.Op{control.Put("key", []byte("value"))}, false)
		return outcome.Revision != 0
	}, testTimeout, testPollInterval)
	snapshot, err := n.store.endpoints.local.Load().ReadSnapshot(t.Context())
	require.NoError(t, err)
	assert.True(t, slices.ContainsFunc(snapshot.Entries, func(entry control.Entry) bool {
		return strings.HasPrefix(entry.Key, control.ResumeMarkerPrefix) && entry.Revision > stoppedRevision && entry.Revision < outcome.Revision
	}))
}

func TestImageOfTheOnlyVoterAppliesNoUpdateOfTheIntactVoters(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	forked, intact := c.nodes[0], c.joinNode("")
	c.joinNode("")
	forked.stop()
	rollBack := forked.copyDisk()
	startTogether(c.nodes...)
	c.waitUntilSettled()
	forked.crash()
	intact.putValue("key", "intact")
	rollBack()

	for _, n := range c.nodes[1:] { // They neither probe the image nor answer it until it has elected itself.
		n.cancel()
		n.tasks.Wait()
		n.supervisor.local.disk.writeStartedAt.Store(new(time.Time{}))
	}
	forked.config.Storage.DataDirectories = []string{t.TempDir()}
	forked.start()
	forked.putValue("key", "forked")
	forked.store.endpoints.setRunning(intact.Self().ID, true)
	assert.Never(t, func() bool { return forked.getCachedValue("key") != "forked" || forked.store.listsSeveralVoters() }, time.Second, testPollInterval)
}

func TestChangesOnAnImageOfTheOnlyVoterAreMergedAfterItsRestart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	forked := c.nodes[0]
	forked.putValue(testTokenKey, "valid")
	forked.stop()
	rollBack := forked.copyDisk()
	forked.start()
	startTogether(c.joinNode(""), c.joinNode(""))
	c.waitUntilSettled()
	forked.deleteKey(testTokenKey)
	crashTogether(c.nodes...)

	rollBack()
	forked.config.Storage.DataDirectories = []string{t.TempDir()}
	forked.start()
	forked.putValue(testHoldKey, "forked")
	forked.stop()
	startTogether(c.nodes[1:]...)
	forked.start()
	require.Eventually(t, forked.store.listsSeveralVoters, testTimeout, testPollInterval)
	forked.stop()
	forked.start()
	require.Eventually(t, forked.HasCaughtUp, testTimeout, testPollInterval)
	assert.Equal(t, "forked", c.nodes[1].getValue(testHoldKey))
	assert.Empty(t, c.nodes[1].getValue(testTokenKey))
}

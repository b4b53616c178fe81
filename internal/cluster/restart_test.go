package cluster

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/voters"
)

func TestRestartedVoterRejoinsAsANewMember(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	n := c.nodes[2]
	n.config.Cluster.JoinToken, n.config.Cluster.JoinAddresses = c.token, []string{c.nodes[1].config.Cluster.Advertise}
	names := []string{n.getStatus().MemberName}
	rollBack := n.copyDisk()
	for _, disk := range []struct {
		name    string
		prepare func()
	}{
		{"rolled back", rollBack},
		{"kept", func() {}},
		{"empty", n.eraseDisk},
	} {
		n.putValue("key", "before the crash")
		n.crash()
		c.nodes[1].putValue("key", disk.name)
		disk.prepare()
		n.start()
		c.waitUntilSettled()
		assert.Equal(t, disk.name, n.getCachedValue("key"))
		assert.Equal(t, control.NodeID(3), n.Self().ID)
		assert.True(t, n.Self().Voter)
		require.NotContains(t, names, n.getStatus().MemberName, "disk %s", disk.name)
		names = append(names, n.getStatus().MemberName)
	}
}

func TestWholeClusterRestartKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.nodes[3].putValue("key", "before")
	for _, n := range c.nodes {
		n.crash()
	}
	startTogether(c.nodes...)
	for _, n := range c.nodes {
		assert.Equal(t, "before", n.getValue("key"))
		assert.Equal(t, "seeded", n.getValue("seed"))
	}
}

func TestTwoOfThreeReturningVotersWaitForTheThird(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	outdated, current := c.nodes[1], c.nodes[2]
	outdated.crash()
	current.putValue("key", "value")
	c.nodes[0].crash()
	current.crash()

	outdated.start()
	assert.False(t, outdated.HasQuorum())
	assert.Equal(t, "seeded", outdated.getCachedValue("seed"))
	assert.Equal(t, voters.MemberStored, outdated.getStatus().State)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := outdated.Store().Get(ctx, "key")
	require.ErrorIs(t, err, control.ErrUnavailable, "an outdated node must not answer that the key is absent")

	current.start()
	for _, n := range []*testNode{outdated, current} {
		n.waitForRecoveryText("waiting for node1. To go on without node1, stop one running node, run `fieldcam cluster restore`")
		assert.Equal(t, voters.MemberStored, n.getStatus().State)
		assert.False(t, n.HasCaughtUp())
	}

	c.nodes[0].start()
	require.Eventually(t, outdated.HasCaughtUp, testTimeout, testPollInterval)
	assert.Equal(t, "value", outdated.getCachedValue("key"))
}

func (n *testNode) waitForRecoveryText(expected string) {
	require.EventuallyWithT(n.t, func(t *assert.CollectT) { assert.Contains(t, n.DescribeRecovery(), expected) }, testTimeout, testPollInterval)
}

// A rolled-back voter and the lagging voters are a majority that lacks an acknowledged commit. Plain etcd elects one
// of them and loses the commit. The lagging voters stop before the copy, so they have seen nothing newer than it.
func TestRolledBackVoterDoesNotFormAQuorumWithALaggingOne(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, voterCount)
			rolledBack, lagging, intact := c.nodes[0], c.nodes[1:voterCount/2+1], c.nodes[voterCount/2+1:]
			crashTogether(lagging...)
			rollBack := rolledBack.copyDisk()
			intact[0].putValue("key", "acknowledged")
			crashTogether(c.listRunning()...)

			rollBack()
			startTogether(c.nodes[:voterCount/2+1]...)
			rolledBack.waitForRecoveryText("waiting for " + intact[0].config.Name)
			assert.False(t, lagging[0].HasQuorum())

			intact[0].start() // One of five voters never returns.
			assert.Equal(t, "acknowledged", rolledBack.getValue("key"))
		})
	}
}

func TestVoterWithAnEmptyDiskCountsAsAnAnswer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	intact, lagging, emptied := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.crash()
	intact.putValue("key", "acknowledged")
	crashTogether(intact, emptied)

	emptied.eraseDisk()
	emptied.config.Cluster.JoinToken = c.token
	startTogether(c.nodes...)
	assert.Equal(t, "acknowledged", emptied.getValue("key"))
}

// The commits pass etcd's snapshot interval, so that neither log is read from its first entry.
func TestOneOfTwoVotersResumesBesideTheRunningOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	var group sync.WaitGroup
	for range 50 {
		group.Go(func() {
			for range 21 {
				c.nodes[0].putValue("key", "acknowledged")
			}
		})
	}
	group.Wait()
	for _, n := range c.nodes {
		name := n.getStatus().MemberName
		n.crash()
		n.start()
		assert.Equal(t, "acknowledged", n.getValue("key"))
		assert.Equal(t, name, n.getStatus().MemberName)
	}
}

func TestTwoRemainingVotersRecoverFromAFurtherFault(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"restart", "old disk", "disk of an earlier member", "empty disk", "empty disk beside a running voter"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			intact, faulty, absent := c.nodes[0], c.nodes[1], c.nodes[2]
			rollBack := faulty.copyDisk()
			if fault == "disk of an earlier member" {
				faulty.stop()
				faulty.start()
				c.waitUntilSettled()
			}
			absent.crash()
			require.Eventually(t, func() bool { // The drain removes the vote without the wait for voters.ReplacementDelay.
				return intact.Nodes().SetDraining(t.Context(), absent.config.Name, true) == nil && len(intact.getStatus().View.Members) == 2 &&
					isPublished(intact.Nodes().List(), intact.getStatus().View)
			}, testTimeout, testPollInterval)
			require.NoError(t, intact.Nodes().SetDraining(t.Context(), absent.config.Name, false))
			faulty.putValue("key", "acknowledged")

			stopped := []*testNode{faulty, intact}
			if fault == "empty disk beside a running voter" {
				stopped = stopped[:1]
			}
			crashTogether(stopped...)
			if strings.HasPrefix(fault, "empty") {
				faulty.eraseDisk()
				faulty.config.Cluster.JoinToken = c.token
			} else if fault != "restart" {
				rollBack()
			}
			if fault == "restart" { // The removed voter is not awaited.
				startTogether(stopped...)
				assert.Equal(t, "acknowledged", intact.getValue("key"))
				stopped = nil
			}
			startTogether(append(stopped, absent)...)
			require.Len(t, c.listRunning(), 3)
			c.waitUntilSettled()
			for _, n := range c.nodes {
				assert.Equal(t, "acknowledged", n.getValue("key"))
				require.Eventually(t, n.HasCaughtUp, testTimeout, testPollInterval)
			}
		})
	}
}

func TestMirrorAheadOfEtcdPausesDeletionAndSurvivesForARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	rolledBack, ahead := c.nodes[:3], c.nodes[3]
	var rollBacks []func()
	for _, n := range rolledBack {
		rollBacks = append(rollBacks, n.copyDisk())
	}
	for range 20 {
		ahead.putValue("hold", "acknowledged")
	}
	crashTogether(rolledBack...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	startTogether(rolledBack...)

	ahead.waitForRecoveryText("lost confirmed changes that node4 still has")
	assert.False(t, ahead.HasQuorum())
	require.ErrorIs(t, ahead.Store().Sync(t.Context()), control.ErrUnavailable)
	require.Eventually(t, func() bool {
		_, _ = ahead.store.endpoints.callAny(t.Context(), 0, ahead.store.newExecuteCall(nil, false)) // This raises etcd's revision.
		outcome, err := ahead.store.endpoints.callAny(t.Context(), 1, func(ctx context.Context, service memberService) (member.Outcome, error) {
			return service.Read(ctx, []string{control.RestoreSchema.Key("")})
		})
		return err == nil && outcome.Entries[0].Exists() && outcome.Revision > ahead.store.mirror.Revision()
	}, testTimeout, testPollInterval)
	ahead.stop()
	ahead.start()
	assert.False(t, ahead.HasCaughtUp(), "etcd has passed the mirror's revision, with other commits")

	crashTogether(c.nodes...)
	require.NoError(t, ahead.restoreState("", false))
	startTogether(c.nodes...)
	for _, n := range c.nodes {
		require.Eventually(t, func() bool { return n.HasCaughtUp() && n.getCachedValue("hold") != "" }, testTimeout, testPollInterval)
	}
}

func TestDiskFromBeforeTheOthersJoinedDoesNotBootstrapASecondCluster(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	first := c.nodes[0]
	first.stop()
	rollBack := first.copyDisk()
	first.start()
	initialName := first.getStatus().MemberName
	startTogether(c.joinNode(""), c.joinNode(""))
	c.waitUntilSettled()
	first.crash()
	c.nodes[1].putValue("key", "acknowledged")

	rollBack()
	first.start()
	assert.NotEqual(t, initialName, first.getStatus().MemberName)
	assert.Equal(t, "acknowledged", first.getValue("key"))
}

func TestDiskFromBeforeTheOthersJoinedDoesNotPrevailByStartingFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	first := c.nodes[0]
	first.stop()
	rollBack := first.copyDisk()
	first.start()
	startTogether(c.joinNode(""), c.joinNode(""))
	c.waitUntilSettled()
	second := c.nodes[1]
	second.putValue("key", "acknowledged")
	require.NoError(t, first.WaitUntilCopied(t.Context()))
	crashTogether(c.nodes...)

	rollBack()
	first.start()
	first.waitForRecoveryText("older than its data directories")
	assert.False(t, first.HasCaughtUp())

	// This store stands for a running node whose requests reach the old member before its probes do.
	client, err := loadStore(second.config)
	require.NoError(t, err)
	defer client.endpoints.client.CloseIdleConnections()
	_, err = client.Commit(t.Context(), control.Put("key", []byte("forked")))
	require.ErrorIs(t, err, control.ErrUnavailable)
	assert.False(t, client.isAheadOfEtcd())
	assert.Empty(t, first.getValue("key"), "the old member must execute no transaction of the cluster")

	second.start()
	require.Eventually(t, func() bool { return first.getStatus().State == voters.MemberAbsent }, testTimeout, testPollInterval)
	second.crash()
	first.waitForRecoveryText("waiting for node2, node3")

	startTogether(c.nodes[1:]...)
	c.waitUntilSettled()
	for _, n := range c.nodes {
		require.Eventually(t, n.HasCaughtUp, testTimeout, testPollInterval)
		assert.Equal(t, "acknowledged", n.getValue("key"))
	}
}

func TestVoterWithoutALeaderIgnoresAMemberThatElectedItself(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	forked, intact := c.nodes[0].getStatus(), c.nodes[1]
	c.nodes[0].crash()
	intact.cancel() // The test runs the supervisor's next round.
	intact.tasks.Wait()
	require.Eventually(t, func() bool { return !intact.getStatus().View.HasLeader }, testTimeout, testPollInterval)

	forked.View = voters.View{HasLeader: true, IsLeader: true, Members: []voters.Member{{Name: forked.MemberName}}, MinIndex: forked.View.MaxIndex}
	_, err := intact.supervisor.updateOwnMember(t.Context(), map[control.NodeID]voters.Status{forked.Node: forked})
	require.NoError(t, err)
	assert.Equal(t, voters.MemberRunning, intact.getStatus().State)
}

func TestLearnerOfADeadLeaderReportsNoQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	leader, learner := c.nodes[0], c.joinNode("")
	leader.cancel() // With its supervisor stopped, the leader promotes no learner.
	leader.tasks.Wait()
	learner.start()
	added := voters.Member{Name: learner.getStatus().MemberName, Address: learner.config.Cluster.Advertise, Learner: true}
	require.NoError(t, leader.store.endpoints.local.Load().ApplyStep(t.Context(), voters.Step{Action: voters.ActionAddLearner, Member: added}))
	require.Eventually(t, func() bool { return learner.getStatus().View.MinIndex >= leader.getStatus().View.MinIndex }, testTimeout, testPollInterval)

	leader.crash()
	require.Eventually(t, func() bool { return !learner.HasQuorum() }, testTimeout, testPollInterval)
	leader.start()
	assert.Equal(t, "seeded", learner.getValue("seed"), "the learner must not keep the voter from resuming")
}

func TestJoiningMemberIsALearnerBeforeItHasAppliedItsAddition(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	leader, learner := c.nodes[0], c.joinNode("")
	leader.cancel()
	leader.tasks.Wait()
	learner.start()
	learner.cancel()
	learner.tasks.Wait()
	added := voters.Member{Name: learner.getStatus().MemberName, Address: learner.config.Cluster.Advertise, Learner: true}
	require.NoError(t, leader.store.endpoints.local.Load().ApplyStep(t.Context(), voters.Step{Action: voters.ActionAddLearner, Member: added}))
	joined := leader.getStatus().View
	require.NoError(t, learner.supervisor.local.joinAsLearner(added.Name, joined))
	require.Eventually(t, func() bool {
		view := learner.getStatus().View
		assert.False(t, view.HasLeader)
		assert.NotContains(t, view.ListVoterNames(), added.Name)
		return t.Failed() || view.MinIndex >= joined.MaxIndex
	}, testTimeout, 100*time.Microsecond)
}

func TestVoterRestartsSoonAfterTheProcessOfAnotherHasEnded(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	running, restarted, ended := c.nodes[0], c.nodes[1], c.nodes[2]
	endedID := ended.Self().ID
	ended.crash()
	require.Eventually(t, func() bool {
		row, _ := restarted.Nodes().Get(endedID)
		return !row.Voter
	}, voters.ReplacementDelay-quorumTimeout, testPollInterval)
	running.putValue("key", "acknowledged")
	restarted.crash()
	restarted.start()
	assert.Equal(t, "acknowledged", restarted.getValue("key"))
}

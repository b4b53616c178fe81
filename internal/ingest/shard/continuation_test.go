package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// sealEpoch applies the next configuration of the same members, whose owner waits for the end of the current one.
func (n *testNode) sealEpoch() {
	next := n.entries.Get(testCamera).record.Clone()
	next.Renew()
	n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next, IsWaiting: next.Owner == n.member})
}

// startSealedSession returns the agent of an owner that has lost its replica and sealed the epoch.
func startSealedSession(t *testing.T) *testAgent {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	a := c.connectAgent()
	a.sender.SendMessage(wire.AgentStatus{Epoch: 1}.Encode())
	a.streamFor(batchInterval)
	c.unreachable = c.replica
	c.owner.sealEpoch()
	c.runFor(PollInterval)
	require.True(t, a.hasSession())
	c.published = nil
	return a
}

func (a *testAgent) hasSession() bool {
	return a.cluster.owner.entries.Get(testCamera).hasSession(a.keys.ID())
}

func TestOnlyAReplicaChangeContinuesASealedSession(t *testing.T) {
	const cloneSpool = enrolledSpool + 1
	replaceReplica := func(r *record.Record) (bool, error) {
		r.Epoch++
		r.Replica.Node++
		return true, nil
	}
	for name, test := range map[string]struct {
		edits []record.Edit
		// expectedFrameCount counts the published frames: one that is queued before the edits, and one that is sent after them.
		expectedFrameCount int
	}{
		"new replica":    {[]record.Edit{replaceReplica}, 2},
		"spool approval": {[]record.Edit{record.ApproveSpool(cloneSpool)}, 1},
		"skipped epoch":  {[]record.Edit{record.ApproveSpool(cloneSpool), replaceReplica}, 0},
		"revocation":     {[]record.Edit{record.Revoke(1)}, 0},
		"key rotation":   {[]record.Edit{record.RotateKey(1, wire.PublicKey{1})}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a := startSealedSession(t)
			c := a.cluster
			a.sendKeyframe()
			c.runFor(3 * PollInterval)
			require.Empty(t, c.published)

			committed := c.owner.entries.Get(testCamera).record.Clone()
			committed.AddSpool(cloneSpool)
			for _, edit := range test.edits {
				_, err := edit(committed)
				require.NoError(t, err)
			}
			for _, n := range c.nodes {
				n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: committed})
			}
			a.sendKeyframe()
			c.runFor(2 * batchInterval)
			require.Len(t, c.published, test.expectedFrameCount)
			require.Equal(t, test.expectedFrameCount == 2, a.hasSession())
		})
	}
}

// The session's acks would keep the agent from searching for a node that has a quorum.
func TestSealedSessionEndsIfNoEpochFollows(t *testing.T) {
	a := startSealedSession(t)
	a.streamFor(4 * time.Second)
	require.False(t, a.hasSession())
}

package shard

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// countReplies sends a Hello with key and without a token.
func (c *testCluster) countReplies(key wire.StreamKey) int {
	initiator, err := wire.NewInitiator(key, 1, 0, enrolledHello, rand.Reader)
	require.NoError(c.t, err)
	c.runFor(PollInterval)
	c.replies = nil
	c.sendDatagram(initiator.AppendHello(nil, 0))
	c.runFor(3 * PollInterval)
	return len(c.replies)
}

func TestNodeWithoutQuorumAnswersOnlyForAWorkingPair(t *testing.T) {
	for name, edit := range map[string]func(*testCluster, *wire.StreamKey){
		"owner unreachable":   func(c *testCluster, _ *wire.StreamKey) { c.unreachable = c.owner },
		"replica unreachable": func(c *testCluster, _ *wire.StreamKey) { c.unreachable = c.replica },
		"new camera":          func(_ *testCluster, key *wire.StreamKey) { key.Camera++ },
		"new key":             func(_ *testCluster, key *wire.StreamKey) { key.Private = wire.NewPrivateKey() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			key := c.key
			edit(c, &key)
			require.Equal(t, 1, c.countReplies(key))
			c.lacksQuorum = true
			require.Zero(t, c.countReplies(key))
		})
	}
}

func TestWorkingPairServesItsCameraWithoutQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.lacksQuorum, c.demand = true, media.DemandWatched
	agent := c.connectAgent()
	agent.streamFor(time.Second)
	require.Contains(t, c.published, agent.next-1)
}

func TestPairWithoutQuorumIsSilentOnceItsAgentHasALaterEpoch(t *testing.T) {
	c := newTestCluster(t)
	c.lacksQuorum = true
	hello := enrolledHello
	hello.HighestEpoch = 2
	initiator, err := wire.NewInitiator(c.key, 1, c.owner.computeToken(c.owner.entries.Get(testCamera)), hello, rand.Reader)
	require.NoError(t, err)
	c.sendDatagram(initiator.AppendHello(nil, 0))
	c.runFor(3 * PollInterval)
	require.Zero(t, c.countReplies(c.key))
}

// requestProvisionalSession returns the answer to a Hello of a second spool, which waits for ConnectedTimeout.
func (c *testCluster) requestProvisionalSession() (wire.Welcome, *wire.Session) {
	hello := wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool + 1, Run: 2}
	initiator, err := wire.NewInitiator(c.key, 1, c.owner.computeToken(c.owner.entries.Get(testCamera)), hello, rand.Reader)
	require.NoError(c.t, err)
	c.replies = nil
	c.sendDatagram(initiator.AppendHello(nil, 0))
	c.runFor(ConnectedTimeout + time.Second)
	require.Len(c.t, c.replies, 1)
	welcome, keys, err := initiator.ReadWelcome(c.replies[0])
	require.NoError(c.t, err)
	return welcome, keys
}

func TestOnlyTheEnrolledSpoolIsServedWhileAnotherEpochMayRun(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"no quorum": func(c *testCluster) { c.lacksQuorum = true },
		"unsealed epoch": func(c *testCluster) {
			next := c.owner.entries.Get(testCamera).record.Clone()
			next.Unsealed = []record.Configuration{{}}
			c.owner.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.demand = media.DemandWatched
			agent := c.newAgent(c.requestProvisionalSession())
			agent.streamFor(time.Second)
			require.Contains(t, c.published, agent.next-1)

			injectFault(c)
			c.runFor(2 * batchInterval)
			c.published = nil
			agent.streamFor(time.Second)
			require.Empty(t, c.published)
			welcome, _ := c.requestProvisionalSession()
			require.NotZero(t, welcome.Refusal)

			welcome, _ = c.completeHandshake(enrolledHello)
			require.Zero(t, welcome.Refusal)
		})
	}
}

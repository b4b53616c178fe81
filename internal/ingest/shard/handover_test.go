package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// A backlog of live video delays the agent's first status for seconds.
func TestSessionContinuesBeforeTheAgentsFirstStatus(t *testing.T) {
	c := newStandbyCluster(t)
	a := c.connectAgent()
	a.streamFor(batchInterval)
	c.applyConfiguration(record.Configuration{Epoch: c.getConfiguration().GetEndEpoch(), Owner: c.owner.member, Replica: c.edge.member}, c.nodes...)
	c.runFor(batchInterval)
	assert.True(t, a.hasSession())
}

// cutOffNetwork reaches no other node.
type cutOffNetwork struct{ *testNode }

func (n cutOffNetwork) ListNodeStates() []mesh.PeerState {
	peers := n.testNode.ListNodeStates()
	for index := range peers {
		peers[index].Reachable, peers[index].IsLate = false, true
	}
	return peers
}

func TestCutOffOwnerAsksForNoHandshakeInItsSuccessorsSession(t *testing.T) {
	c := newStandbyCluster(t)
	a := c.connectAgent()
	c.edge, c.owner.config.Network = c.owner, cutOffNetwork{c.owner}
	c.runFor(PollInterval)
	c.replies = nil
	data, err := a.keys.Encrypt(nil, wire.Packet{Number: 1 << 20, Payload: make([]byte, 32)})
	require.NoError(t, err)
	data[len(data)-1]++ // The owner has no key for it.
	c.sendDatagram(data)
	c.runFor(3 * PollInterval)
	require.Len(t, c.replies, 1)
	reset, err := wire.ParseReset(c.replies[0])
	require.NoError(t, err)
	assert.Equal(t, wire.ResetPartitioned, reset.Reason)
}

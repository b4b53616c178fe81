//go:build knownissues

package mesh

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssuePortSlightlyBelowTheLoadFailsTheLoadProbe(t *testing.T) {
	var tick int64
	peers := []*peer{newPeer(t.Context(), 2, &queueBudget{}), newPeer(t.Context(), 3, &queueBudget{})}
	for _, p := range peers {
		p.receiveHeartbeat(1, 1, 2, Heartbeat{EchoProcess: 1, EchoSentAt: 1})
	}
	peers[0].setOutbound(laneBulk, &queueOutput{measureProgress: func() (ackedBytes, enteredBytes int64) { return tick * 900, tick * 1000 }})
	peers[0].slowness.remainingTicks = loadProbeTicks
	var slow []NodeID
	for tick = 1; tick <= loadProbeTicks; tick++ {
		slow = new(Mesh).classifyPeers(peers)
	}
	assert.Equal(t, []NodeID{2}, slow)
}

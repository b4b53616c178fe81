//go:build knownissues

package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shards of node 2 are slow while it has cameras or its handlers get messages. It loses its cameras while it is reported.
// dispatchMessage echoes a load probe without calling a handler, so the probe passes and the report ends.
func TestKnownIssueNodeThatIsSlowOnlyUnderIngestLoadFailsTheLoadProbe(t *testing.T) {
	var slowNode Mesh
	hasIngestLoad := true
	handler := func(Member, []byte) { hasIngestLoad = true }
	for kind := range slowNode.handlers {
		slowNode.handlers[kind].Store(&handler)
	}
	observer := newPeer(t.Context(), 1, &queueBudget{})
	peers := []*peer{newPeer(t.Context(), 2, &queueBudget{}), newPeer(t.Context(), 3, &queueBudget{})}
	peers[1].receiveHeartbeat(1, 1, 3, Heartbeat{EchoProcess: 1, EchoSentAt: 1})
	for tick := 1; tick <= 3*reportTicks; tick++ {
		heartbeat := Heartbeat{EchoProcess: 1, EchoSentAt: 1}
		if hasIngestLoad {
			heartbeat.PollDelay = 200 * time.Millisecond
		}
		peers[0].receiveHeartbeat(1, 1, 2, heartbeat)
		slow := new(Mesh).classifyPeers(peers)
		if tick >= reportAfterTicks {
			require.Equal(t, []NodeID{2}, slow, "tick %d", tick)
		}
		hasIngestLoad = len(slow) == 0
		if peers[0].slowness.needsLoadProbe() {
			slowNode.dispatchMessage(observer, Member{Node: 1}, kindLoadProbe, make([]byte, 1000))
		}
	}
}

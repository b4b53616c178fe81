package peercall

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
)

// outageTracker tells a node that is down from one that has only failed to answer this node in time.
type outageTracker struct {
	mesh      *mesh.Mesh
	startedAt time.Time

	mutex sync.Mutex
	// lostAt has the time at which each node last ceased to be reachable, or the zero time while it is.
	lostAt map[mesh.NodeID]time.Time
}

func newOutageTracker(m *mesh.Mesh) *outageTracker {
	t := &outageTracker{mesh: m, startedAt: time.Now(), lostAt: map[mesh.NodeID]time.Time{}}
	m.OnNodeChange(func(peer mesh.PeerState) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if node := peer.Member.Node; peer.Reachable {
			t.lostAt[node] = time.Time{}
		} else if t.lostAt[node].IsZero() {
			t.lostAt[node] = time.Now()
		}
	})
	return t
}

// IsDown reports whether node has been unreachable for MaxPartitionWait, and no peer reaches it.
func (t *outageTracker) IsDown(node mesh.NodeID) bool {
	if t.mesh.IsReachable(node) || mesh.IsReachedByPeer(t.mesh.Peers(), node) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lostAt, isObserved := t.lostAt[node]
	if !isObserved {
		lostAt = t.startedAt
	}
	return !lostAt.IsZero() && time.Since(lostAt) >= MaxPartitionWait
}

type outageTrackerKey struct{}

// IncludeSuspects returns a context whose requests also go to suspected nodes, and last until those are down.
// It is for a request that no other node can answer: under overload, nearly every request meets a suspicion.
func (t *outageTracker) IncludeSuspects(ctx context.Context) context.Context {
	return context.WithValue(ctx, outageTrackerKey{}, t)
}

// mayAnswer reports whether a request with ctx should start or continue on node.
func mayAnswer(ctx context.Context, m *mesh.Mesh, node mesh.NodeID) bool {
	if t, includesSuspects := ctx.Value(outageTrackerKey{}).(*outageTracker); includesSuspects {
		return !t.IsDown(node)
	}
	return m.IsReachable(node)
}

func includesSuspects(ctx context.Context) bool { return ctx.Value(outageTrackerKey{}) != nil }

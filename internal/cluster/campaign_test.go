package cluster

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/wait"
)

func TestUnhealthyLeaderIsReplacedWithoutItsHelp(t *testing.T) {
	t.Parallel()
	leader, followers := startTestCluster(t, 3).findLeader()
	leader.putValue("key", "before")
	require.Eventually(t, func() bool {
		for _, follower := range followers {
			assert.NoError(t, follower.ReplaceUnhealthyLeader(t.Context(), func(node control.NodeID) bool { return node == leader.Self().ID }))
		}
		return followers[0].IsLeader() || followers[1].IsLeader()
	}, time.Minute, 200*time.Millisecond)
	assert.Equal(t, "before", followers[0].getValue("key"))
}

// discardingWriter keeps a stream open and loses its content.
type discardingWriter struct {
	http.ResponseWriter
	flusher http.Flusher
	flushed chan<- struct{}
}

func (w discardingWriter) Flush() {
	w.flusher.Flush()
	wait.Notify(w.flushed)
}

func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }

// withholdEntries reopens the control port, so that target receives this node's heartbeats and none of its log entries.
// The result receives a value once target has reconnected.
func (n *testNode) withholdEntries(target control.NodeID) <-chan struct{} {
	connected := make(chan struct{}, 1)
	require.NoError(n.t, n.server.Close())
	n.serving.Wait()
	listener, err := listenOnControlPort(n.t.Context(), n.config.Cluster.Listen, n.store.credentials)
	require.NoError(n.t, err)
	n.server = n.newServer()
	server, handler := n.server, n.server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if flusher, ok := w.(http.Flusher); ok && pki.PeerNodeID(*r.TLS) == target && strings.HasPrefix(r.URL.Path, "/raft/stream/msgapp") {
			w = discardingWriter{w, flusher, connected}
		}
		handler.ServeHTTP(w, r)
	})
	n.serving.Go(func() { assert.ErrorIs(n.t, server.Serve(listener), http.ErrServerClosed) })
	return connected
}

// The follower with the lower node ID starts the election, and lags. Had it campaigned itself, it would have used up
// the next term. An attempt is repeated because an overloaded machine also causes ordinary elections.
func TestForcedElectionPicksACandidateThatCanWin(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for range 5 {
		leader, followers := c.findLeader()
		lagging, current := followers[0], followers[1]
		<-leader.withholdEntries(lagging.Self().ID)
		current.putValue("key", "sent while the stream opens")
		current.putValue("key", "withheld")
		term := current.getStatus().Committed.Term
		require.Eventually(t, func() bool {
			return current.getStatus().Committed.Term > term ||
				lagging.ReplaceUnhealthyLeader(t.Context(), func(node control.NodeID) bool { return node == leader.Self().ID }) != nil
		}, testTimeout, 200*time.Millisecond)
		if status := current.getStatus(); status.View.IsLeader && status.Committed.Term == term+1 {
			return
		}
		leader.withholdEntries(0)
	}
	t.Error("the follower with the newest log never won the forced election")
}

package cluster

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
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
	http.Flusher
}

func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }

// interceptRequests reopens the control port, and serves each request with the writer that intercept returns.
func (n *testNode) interceptRequests(intercept func(http.ResponseWriter, *http.Request) http.ResponseWriter) {
	require.NoError(n.t, n.server.Close())
	n.serving.Wait()
	listener, err := listenOnControlPort(n.t.Context(), n.config.Cluster.Listen, n.store.credentials)
	require.NoError(n.t, err)
	n.server = n.newServer()
	server, handler := n.server, n.server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(intercept(w, r), r) })
	n.serving.Go(func() { assert.ErrorIs(n.t, server.Serve(listener), http.ErrServerClosed) })
}

// The first node starts the election. It receives heartbeats and no log entries, so as the candidate it would depose the
// leader and lose. The test observes the choice, because a slow fsync causes ordinary elections that hide the result.
func TestForcedElectionPicksACandidateThatCanWin(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	lagging := c.nodes[0]
	var candidate atomic.Pointer[testNode]
	for _, n := range c.nodes {
		n.interceptRequests(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
			if r.URL.Path == campaignMethod.Path {
				candidate.Store(n)
			}
			if flusher, ok := w.(http.Flusher); ok && pki.PeerNodeID(*r.TLS) == 1 && strings.HasPrefix(r.URL.Path, "/raft/stream/msgapp") {
				return discardingWriter{w, flusher}
			}
			return w
		})
	}
	var current *testNode
	require.EventuallyWithT(t, func(precondition *assert.CollectT) {
		leader, followers := c.findLeader()
		current = followers[1]
		if leader == lagging {
			_, _ = current.serveCampaign(t.Context(), leader.store.endpoints.local.Load().ID()) // The next attempt shows the result.
			precondition.FailNow()
		}
		current.putValue("key", "withheld")
		currentLog, err := current.serveLog(t.Context(), struct{}{})
		require.NoError(precondition, err)
		candidate.Store(nil)
		require.NoError(precondition, lagging.ReplaceUnhealthyLeader(t.Context(), func(node control.NodeID) bool { return node == leader.Self().ID }))
		require.NotNil(precondition, candidate.Load(), "no election was started")
		laggingLog, err := lagging.serveLog(t.Context(), struct{}{})
		require.NoError(precondition, err)
		require.Negative(precondition, laggingLog.LastEntry.Compare(currentLog.LastEntry), "entries arrived while the stream was reconnecting")
	}, testTimeout, 200*time.Millisecond)
	assert.Equal(t, current.config.Name, candidate.Load().config.Name)
}

func TestForcedElectionIsRepeatedUntilItHasAResult(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	var requestCount atomic.Int32
	for _, n := range c.nodes {
		n.interceptRequests(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
			if r.URL.Path == campaignMethod.Path && requestCount.Add(1) == 1 {
				r.Body = io.NopCloser(bytes.NewReader([]byte{1})) // In CBOR this is 1, the ID of no leader, so the member ignores it.
			}
			return w
		})
	}
	// An ordinary election on a slow host can end an attempt early.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		leader, followers := c.findLeader()
		requestCount.Store(0)
		require.NoError(attempt, followers[0].ReplaceUnhealthyLeader(t.Context(), func(node control.NodeID) bool { return node == leader.Self().ID }))
		require.Greater(attempt, requestCount.Load(), int32(1))
		require.NotEqual(attempt, leader.store.endpoints.local.Load().ID(), followers[0].store.endpoints.local.Load().LeaderID())
	}, testTimeout, 200*time.Millisecond)
}

package mesh_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
)

// dividedNodes has the voter 1 and node 2 in one subcluster, and nodes 3 and 4 in another.
var dividedNodes = []control.NodeInfo{{Voter: true}, {}, {Subcluster: 1}, {Subcluster: 1}}

func listNodeIDs(states []mesh.PeerState) (ids []mesh.NodeID) {
	for _, state := range states {
		ids = append(ids, state.Member.Node)
	}
	return ids
}

func findLink(m *mesh.Mesh, node mesh.NodeID) mesh.PeerState {
	state, isOpen := mesh.FindState(m.Links(), node)
	state.IsClosed = !isOpen
	return state
}

func TestNodeHasLinksOnlyToItsSubclusterAndTheVoters(t *testing.T) {
	meshes := meshtest.NewWithNodes(t, dividedNodes).Meshes
	for index, expected := range [][2][]mesh.NodeID{{{2}, {2, 3, 4}}, {{1}, {1}}, {{4}, {1, 4}}, {{3}, {1, 3}}} {
		assert.Equal(t, expected[0], listNodeIDs(meshes[index].Peers()), "peers of node %d", index+1)
		assert.Equal(t, expected[1], listNodeIDs(meshes[index].Links()), "links of node %d", index+1)
	}
	require.Eventually(t, func() bool { return len(findLink(meshes[1], 1).Reaches) == 3 }, timeout, pollInterval)
	require.Equal(t, []mesh.NodeID{2}, meshes[1].Peers()[0].Reaches)
}

func TestVotersReportNodesThatHaveNoLink(t *testing.T) {
	cluster := meshtest.NewWithNodes(t, dividedNodes)
	observer := cluster.Meshes[1]
	var latest atomic.Pointer[mesh.PeerState]
	observer.OnNodeChange(func(state mesh.PeerState) {
		if state.Member.Node == 3 {
			latest.Store(&state)
		}
	})
	waitForState := func(matches func(mesh.PeerState) bool) {
		require.Eventually(t, func() bool { return latest.Load() != nil && matches(*latest.Load()) }, timeout, pollInterval)
		require.True(t, latest.Load().IsReported)
	}
	cluster.SetHealth(2, mesh.Health{DiskFull: true, Degraded: true})
	waitForState(func(state mesh.PeerState) bool { return state.Health.DiskFull && state.Health.Degraded })
	require.Contains(t, observer.ClockOffsets(), mesh.NodeID(3))
	cluster.Stop(2)
	waitForState(func(state mesh.PeerState) bool { return !state.Reachable })
	cluster.Restart(2)
	waitForState(func(state mesh.PeerState) bool { return state.Reachable && state.Member == cluster.Meshes[2].Self() })

	cluster.Stop(0)
	waitForState(func(state mesh.PeerState) bool { return !state.Reachable })
	require.True(t, observer.LacksMostVoters())
	require.True(t, observer.IsIsolated())
}

func TestSendOpensALinkAndDeliversHeldMessagesInOrder(t *testing.T) {
	meshes := meshtest.NewWithNodes(t, dividedNodes).Meshes
	sizes := []int{0, 1, 70_000, 3, media.MaxPayloadSize, 1200}
	received := make(chan []byte, len(sizes))
	meshes[2].Handle(mesh.KindFanout, func(from mesh.Member, message []byte) {
		assert.True(t, meshes[2].Send(from.Node, mesh.KindFanout, message))
	})
	meshes[1].Handle(mesh.KindFanout, func(_ mesh.Member, message []byte) { received <- message })
	require.Zero(t, meshes[1].QueueUsage(3, mesh.KindFanout))
	for index, size := range sizes {
		require.True(t, meshes[1].Send(3, mesh.KindFanout, []byte{byte(index)}, bytes.Repeat([]byte{byte(index)}, size)))
	}
	for index, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size+1), <-received), "message %d", index)
	}
	require.Eventually(t, func() bool { return findLink(meshes[1], 3).Reachable && findLink(meshes[2], 2).Reachable }, timeout, pollInterval)
	require.Zero(t, findLink(meshes[1], 3).Disconnects)
	_, isMapped := meshes[1].EarliestLocal(meshes[2].Self(), media.Now())
	require.True(t, isMapped)
}

func TestLinkClosesOnceNeitherEndUsesItAndOpensAgain(t *testing.T) {
	t.Parallel()
	meshes := meshtest.NewWithIdleTimeout(t, dividedNodes, 200*time.Millisecond).Meshes
	var isClosed atomic.Bool
	meshes[2].OnLinkChange(func(state mesh.PeerState) {
		if state.Member.Node == 2 {
			isClosed.Store(state.IsClosed)
		}
	})
	openLink := func() {
		require.Eventually(t, func() bool {
			meshes[1].OpenLink(3)
			return findLink(meshes[1], 3).Reachable && findLink(meshes[2], 2).Reachable
		}, timeout, pollInterval)
	}
	openLink()
	require.Eventually(t, func() bool { return isClosed.Load() && !meshes[1].HasSession(3) && !meshes[2].HasSession(2) }, timeout, pollInterval)
	require.True(t, meshes[1].IsReachable(3), "the voter still reports it")
	openLink()
	require.NotZero(t, findLink(meshes[1], 3).Disconnects)
}

func TestUnusedLinkIsQuietUntilEitherEndUsesItOrItsPeerFails(t *testing.T) {
	t.Parallel()
	cluster := meshtest.NewWithIdleTimeout(t, dividedNodes, time.Hour)
	first, second := cluster.Meshes[1], cluster.Meshes[2]
	waitUntilQuiet := func() {
		require.Eventually(t, func() bool {
			return first.IsQuiet(3) && second.IsQuiet(2) && findLink(first, 3).Reachable && first.GetNodeState(3).IsReported
		}, timeout, pollInterval)
		require.False(t, first.IsQuiet(1), "the link to a voter")
	}
	first.OpenLink(3)
	waitUntilQuiet()
	require.Eventually(t, func() bool {
		second.OpenLink(2)
		return !first.IsQuiet(3) && !second.IsQuiet(2) && !first.GetNodeState(3).IsReported
	}, timeout, pollInterval)
	waitUntilQuiet()
	require.Zero(t, findLink(first, 3).Disconnects)

	cluster.Stop(0)
	require.Eventually(t, func() bool { return !first.IsReachable(1) && first.IsReachable(3) }, timeout, pollInterval, "with no voter, the link's state counts")
	cluster.Stop(2)
	require.Eventually(t, func() bool { return !first.IsReachable(3) && !first.IsQuiet(3) }, timeout, pollInterval)
}

func TestFanoutKeepsALinkQuietUntilItPauses(t *testing.T) {
	t.Parallel()
	cluster := meshtest.NewWithIdleTimeout(t, dividedNodes, time.Hour)
	subscriber, source := cluster.Meshes[1], cluster.Meshes[2]
	subscriber.Handle(mesh.KindFanout, func(mesh.Member, []byte) {})
	waitUntilQuietWithFrames := func() {
		require.Eventually(t, func() bool {
			source.Send(2, mesh.KindFanout, []byte{1})
			subscriber.Send(3, mesh.KindFanoutControl, []byte{2})
			return subscriber.IsQuiet(3) && source.IsQuiet(2) && findLink(subscriber, 3).Reachable
		}, 3*timeout, pollInterval)
	}
	waitUntilQuietWithFrames()
	require.Eventually(t, func() bool {
		return !subscriber.IsQuiet(3) && !source.IsQuiet(2) && !subscriber.GetNodeState(3).IsReported
	},
		timeout, pollInterval, "with no further message, the subscriber checks its source itself")
	waitUntilQuietWithFrames()
	require.Eventually(t, func() bool {
		source.Send(2, mesh.KindFanout, []byte{1})
		subscriber.Send(3, mesh.KindUplink, []byte{3})
		return !subscriber.IsQuiet(3) && !source.IsQuiet(2)
	}, timeout, pollInterval, "any other message uses the link")
}

func TestHeldMessagesForAStoppedNodeCountAsADisconnect(t *testing.T) {
	cluster := meshtest.NewWithNodes(t, dividedNodes)
	cluster.Stop(2)
	sender := cluster.Meshes[1]
	sender.Send(3, mesh.KindFanout, []byte{1})
	require.Eventually(t, func() bool {
		link := findLink(sender, 3)
		return link.Disconnects > 0 && !link.IsConnecting && !sender.Send(3, mesh.KindFanout, []byte{2})
	}, timeout, pollInterval)
}

func TestRunningNodeFollowsItsMoveToAnotherSubcluster(t *testing.T) {
	cluster := meshtest.NewWithNodes(t, dividedNodes)
	cluster.Nodes[1].Subcluster = 1
	cluster.ApplyNodes()
	require.Equal(t, []mesh.NodeID{3, 4}, listNodeIDs(cluster.Meshes[1].Peers()))
	require.Empty(t, cluster.Meshes[0].Peers())
	require.False(t, cluster.Meshes[0].IsIsolated())
}

func TestNodeThatHasJustJoinedDoesNotIsolateTheFirstUntilItsStartupTimeEnds(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2)
	first := cluster.Meshes[0]
	first.SetNodes(cluster.Nodes[:1])
	require.Eventually(t, func() bool { return len(first.Peers()) == 0 }, timeout, pollInterval)
	wasIsolated := make(chan bool, 1)
	var once sync.Once
	first.OnPeerChange(func(state mesh.PeerState) {
		if state.Member.Node == 3 {
			once.Do(func() { wasIsolated <- first.IsIsolated() })
		}
	})
	first.SetNodes([]control.NodeInfo{cluster.Nodes[0], {ID: 3}})
	require.False(t, <-wasIsolated)
	require.Eventually(t, first.IsIsolated, timeout, pollInterval)
}

package index_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/index"
)

func TestChangeReachesOnlyTheIndexNodesWithinHalfARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "aabbcc")
		require.Equal(t, []mesh.NodeID{1, 3, 5}, n.getNode(2).service.ListIndexNodes())
		n.getNode(2).putValue(1, 1)
		advanceTime(roundTrip + roundTrip/2) // The first push of an origin may ask for its cursor.
		n.getNode(2).putValue(1, 2)
		advanceTime(time.Second)
		n.getNode(2).putValue(1, 3)
		advanceTime(roundTrip / 2)
		n.requireValues(map[int]int{1: 3}, 1, 2, 3, 5)
		advanceTime(time.Minute)
		n.requireValues(map[int]int{}, 4, 6)
		require.Less(t, n.takeRequestBytes(4), 100, "only the first checks of the merge ask other nodes")
	})
}

func putValues(node *testNode, firstKey, count, value int) {
	entries := make([]index.Entry[int, int], count)
	for position := range entries {
		entries[position] = index.Entry[int, int]{Key: firstKey + position, Value: value}
	}
	node.table.PutEntries(entries...)
}

// putReleasedValues puts and releases enough keys for a drop, and returns their values.
func putReleasedValues(node *testNode, firstKey, value int) map[int]int {
	const keyCount = 1000
	putValues(node, firstKey, keyCount, value)
	values := map[int]int{}
	for key := range keyCount {
		values[firstKey+key] = value
	}
	node.table.ReleaseKeys(slices.Collect(maps.Keys(values))...)
	return values
}

func TestEachChangeCrossesEachLinkOnceAndAMergeHasOneSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, entryBytes = 30_000, 8
		n := startNetwork(t, "abcd")
		for step := range 30 {
			putValues(n.getNode(4), 1000+step*keyCount/30, keyCount/30, 1)
			advanceTime(250 * time.Millisecond)
		}
		require.InEpsilon(t, keyCount*entryBytes, n.takeRequestBytes(3), 0.1)

		n.cutLinks(3, 4)
		advanceTime(time.Second)
		n.healLinks()
		advanceTime(5 * time.Second)
		require.Less(t, n.takeRequestBytes(3), 1000, "a reconnect resumes at the cursor")

		n.stopNode(3)
		advanceTime(time.Second)
		n.stopNode(4)
		n.startNode(3)
		advanceTime(5 * time.Second)
		require.True(t, n.getNode(3).table.IsMerged())
		require.Len(t, maps.Collect(n.getNode(3).table.All()), keyCount)
		require.InEpsilon(t, keyCount*entryBytes, n.takeRequestBytes(3), 0.25)
	})
}

func TestChangeCrossesCutLinks(t *testing.T) {
	for name, cutNodes := range map[string][]mesh.NodeID{"to one index node": {3}, "to all index nodes": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startNetwork(t, "abcab")
				n.cutLinks(4, cutNodes...)
				n.getNode(4).putValue(1, 1)
				advanceTime(2 * time.Second)
				n.requireValues(map[int]int{1: 1}, 1, 2, 3)
				n.healLinks()
				advanceTime(10 * time.Second)
				n.requireValues(map[int]int{}, 5)
			})
		})
	}
}

func TestCaughtUpIndexNodeHasEveryEarlierChangeAndNamesTheUnreachableNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abcab")
		n.cutLinks(4, 3)
		n.getNode(4).putValue(1, 1)
		advanceTime(roundTrip * 2)
		putValues(n.getNode(5), 2, 5000, 1)
		start := time.Now()
		unreachable, err := n.getNode(3).table.WaitUntilCaughtUp(t.Context(), index.AllNodes)
		require.NoError(t, err)
		require.Equal(t, []mesh.NodeID{4}, unreachable)
		require.Len(t, maps.Collect(n.getNode(3).table.All()), 5001)
		require.LessOrEqual(t, time.Since(start), detectionDelay+roundTrip, "the wait for a hung node ends with its suspicion")
	})
}

func TestReleasedKeyIsDroppedOnlyOnceThreeIndexNodesHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abcd")
		n.stopNode(3)
		n.getNode(4).putValue(0, 1)
		expected := putReleasedValues(n.getNode(4), 1, 1)
		expected[0] = 1
		advanceTime(replacementDelay / 2)
		n.requireValues(expected, 4)
		n.startNode(3)
		advanceTime(2 * time.Second)
		n.requireValues(map[int]int{0: 1}, 4)
		n.requireValues(expected, 1, 2, 3)

		n.stopNode(2)
		n.startNode(2)
		advanceTime(2 * time.Second)
		n.requireValues(expected, 2)
		n.stopNode(3)
		advanceTime(2 * replacementDelay)
		n.requireValues(expected, 4)
	})
}

func TestIndexRoleLeavesALostDomainAndReturnsToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "aabbcc")
		n.getNode(6).putValue(1, 1)
		advanceTime(time.Second)
		n.stopNode(5)
		n.stopNode(6)
		advanceTime(replacementDelay - time.Second)
		require.Equal(t, []mesh.NodeID{1, 3, 5}, n.getNode(4).service.ListIndexNodes())
		advanceTime(5 * time.Second)
		require.Equal(t, []mesh.NodeID{1, 2, 3}, n.getNode(4).service.ListIndexNodes())
		n.requireValues(map[int]int{1: 1}, 2)

		n.startNode(6)
		advanceTime(replacementDelay - 2*time.Second)
		require.Equal(t, []mesh.NodeID{1, 2, 3}, n.getNode(4).service.ListIndexNodes(), "the node must first run steadily")
		advanceTime(15 * time.Second)
		require.Equal(t, []mesh.NodeID{1, 3, 6}, n.getNode(4).service.ListIndexNodes())
		n.requireValues(map[int]int{1: 1}, 6)
		n.requireValues(map[int]int{}, 2)
	})
}

func TestCallPrefersItsDomainAndFailsOverAtTheSuspicion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "aabbcc")
		calls := map[mesh.NodeID]index.Call[int, mesh.NodeID]{}
		for id := mesh.NodeID(1); id <= 6; id++ {
			calls[id] = index.NewCall(n.getNode(id).service, rpc.Method[int, mesh.NodeID]{Path: "/test", MaxRequestBytes: 10}, time.Minute,
				func(_ context.Context, failingNode int) (mesh.NodeID, error) {
					if int(id) == failingNode {
						return 0, index.ErrMerging
					}
					return id, nil
				})
		}
		callNode := func(caller mesh.NodeID, failingNode int) mesh.NodeID {
			answering, err := calls[caller](t.Context(), failingNode)
			require.NoError(t, err)
			return answering
		}
		require.Equal(t, []mesh.NodeID{1, 1, 3, 5}, []mesh.NodeID{callNode(1, 0), callNode(2, 0), callNode(4, 0), callNode(6, 0)})
		require.NotEqualValues(t, 1, callNode(1, 1))

		n.stopNode(3)
		start := time.Now()
		require.NotEqualValues(t, 3, callNode(4, 0))
		require.LessOrEqual(t, time.Since(start), detectionDelay+2*roundTrip)

		n.cutLinks(4, 1, 5)
		_, err := calls[4](t.Context(), 0)
		require.ErrorIs(t, err, index.ErrNoIndexNode)
		require.False(t, n.getNode(4).service.ReachesIndexNode())
	})
}

func TestCopiesNeedTwoDomainsWhileTwoAreReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "aabb")
		service := n.getNode(1).service
		require.False(t, service.HasEnoughCopies([]mesh.NodeID{1}))
		require.False(t, service.HasEnoughCopies([]mesh.NodeID{1, 2}))
		require.True(t, service.HasEnoughCopies([]mesh.NodeID{1, 4}))
		n.stopNode(3)
		advanceTime(time.Second)
		require.False(t, service.HasEnoughCopies([]mesh.NodeID{1, 2}), "node 4 is no index node, but can take a copy")
		n.stopNode(4)
		advanceTime(time.Second)
		require.True(t, service.HasEnoughCopies([]mesh.NodeID{1, 2}))
	})
}

// A node crashes only once its values have left it and the index nodes agree, so every value must survive.
func TestIndexNodesConvergeUnderRandomFaults(t *testing.T) {
	const nodeCount = 7
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			n, random, expected := startNetwork(t, "aabbccc"), rand.New(rand.NewPCG(seed, 0)), map[int]int{}
			drawNode := func() mesh.NodeID { return mesh.NodeID(1 + random.IntN(nodeCount)) }
			for round, value := 0, 0; round < 4; round++ {
				stopped := drawNode()
				n.stopNode(stopped)
				for range 60 {
					switch node, key := n.getNode(drawNode()), random.IntN(40); {
					case random.IntN(3) == 0:
						if a, b := drawNode(), drawNode(); a != b {
							n.cutLinks(a, b)
						}
					case random.IntN(30) == 0:
						n.healLinks()
					case node != nil && random.IntN(10) == 0:
						value++
						maps.Copy(expected, putReleasedValues(node, key*100, value))
					case node != nil:
						value++
						node.putValue(key, value)
						expected[key] = value
					}
					advanceTime(time.Duration(random.IntN(1000)) * time.Millisecond)
				}
				n.healLinks()
				n.startNode(stopped)
				advanceTime(3 * replacementDelay)
				for _, id := range n.getNode(1).service.ListIndexNodes() {
					require.True(t, maps.Equal(expected, maps.Collect(n.getNode(id).table.All())), "seed %d, round %d, node %d", seed, round, id)
				}
			}
		})
	}
}

func TestHandOverNeedsAnotherIndexNodeThatHasMergedTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abca")
		require.True(t, n.getNode(4).service.ConfirmHandOver(t.Context(), 1))
		n.setAnswerDelay(2, 8*time.Second)
		n.setAnswerDelay(3, 8*time.Second)
		n.getNode(1).putValue(1, 1)
		require.False(t, n.getNode(4).service.ConfirmHandOver(t.Context(), 1))
		advanceTime(20 * time.Second)
		require.True(t, n.getNode(1).service.ConfirmHandOver(t.Context(), 1))
		n.cutLinks(4, 1, 2, 3)
		require.False(t, n.getNode(2).service.ConfirmHandOver(t.Context(), 4))
	})
}

func TestSlowIndexNodesCauseNoFurtherTraffic(t *testing.T) {
	for name, slowNodes := range map[string][]mesh.NodeID{"one": {3}, "all": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keyCount, entryBytes = 20_000, 8
				n := startNetwork(t, "abcabc")
				for _, id := range slowNodes {
					n.setAnswerDelay(id, 2*time.Second)
				}
				n.takeRequestBytes(5)
				for step := range 100 {
					putValues(n.getNode(4), 1000+step*keyCount/100, keyCount/100, 1)
					advanceTime(250 * time.Millisecond)
				}
				advanceTime(5 * time.Second)
				require.Len(t, maps.Collect(n.getNode(3).table.All()), keyCount)
				require.InDelta(t, keyCount*entryBytes, n.takeRequestBytes(3), 0.15*keyCount*entryBytes)
				require.Zero(t, n.takeRequestBytes(5))
			})
		})
	}
}

func TestAbsentIndexNodeIsReplacedAtOnceWhenItIsDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abcc")
		n.stopNode(3)
		n.store.PutNode(control.NodeInfo{ID: 3, FailureDomain: "c", Draining: true})
		advanceTime(replacementDelay / 3)
		require.Equal(t, []mesh.NodeID{1, 2, 4}, n.getNode(1).service.ListIndexNodes())
	})
}

func TestIndexNodeThatReturnsAnswersNoCallFromItsOldCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "aabbcc")
		calls := map[mesh.NodeID]index.Call[int, int]{}
		for id := mesh.NodeID(1); id <= 6; id++ {
			node := n.getNode(id)
			calls[id] = index.NewCall(node.service, rpc.Method[int, int]{Path: "/test", MaxRequestBytes: 10}, time.Minute,
				func(_ context.Context, key int) (int, error) {
					value, _ := node.table.GetValue(key)
					return value, nil
				})
		}
		n.cutLinks(3, 1, 2, 4, 5, 6)
		n.getNode(6).putValue(1, 7)
		advanceTime(3 * time.Second)
		require.True(t, n.getNode(3).table.IsMerged(), "a lone index node answers")
		n.healLinks()
		require.False(t, n.getNode(3).table.IsMerged())
		for _, caller := range []mesh.NodeID{3, 4} {
			value, err := calls[caller](t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, 7, value, "node %d", caller)
		}
		require.NoError(t, n.getNode(3).table.WaitUntilMerged(t.Context()))
		n.requireValues(map[int]int{1: 7}, 3)
	})
}

func TestCallReturnsToANodeThatWasSuspectedOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abca")
		n.cutLinks(4, 3)
		advanceTime(time.Second)
		var attempts []mesh.NodeID
		require.NoError(t, n.getNode(4).service.Forward(t.Context(), func(ctx context.Context, node mesh.NodeID) error {
			if attempts = append(attempts, node); len(attempts) > 2 {
				return nil
			}
			n.healLinks()
			n.cutLinks(4, node, 3)
			<-ctx.Done()
			return ctx.Err()
		}))
		require.Equal(t, []mesh.NodeID{1, 2, 1}, attempts)
	})
}

func TestChangesOfIndexNodesCrossCutLinksBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, "abcabc")
		n.cutLinks(3, 1, 2)
		advanceTime(time.Second)
		n.getNode(3).putValue(3, 1)
		n.getNode(2).putValue(2, 1)
		advanceTime(1500 * time.Millisecond)
		n.requireValues(map[int]int{2: 1, 3: 1}, 1, 2, 3)
	})
}

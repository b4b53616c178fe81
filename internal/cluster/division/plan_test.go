package division_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/division"
)

// joinNodes adds one node for each letter of domains, as admission does. A hyphen is a node with no domain.
func joinNodes(nodes []control.NodeInfo, domains string) []control.NodeInfo {
	for _, domain := range domains {
		node := control.NodeInfo{ID: 1, FailureDomain: strings.Trim(string(domain), "-"), Movable: true}
		if len(nodes) > 0 {
			node.ID = nodes[len(nodes)-1].ID + 1
		}
		nodes = division.Plan(append(nodes, node))
	}
	return nodes
}

// bindOpenSubclusters models the placement of cameras on every node that can take them.
func bindOpenSubclusters(nodes []control.NodeInfo) []control.NodeInfo {
	open := control.ListOpenSubclusters(nodes)
	for index, node := range nodes {
		nodes[index].Movable = node.Movable && (!node.IsServing() || !slices.Contains(open, node.Subcluster))
	}
	return nodes
}

func joinRunningCluster(nodes []control.NodeInfo, domains string) []control.NodeInfo {
	for _, domain := range domains {
		nodes = bindOpenSubclusters(joinNodes(nodes, string(domain)))
	}
	return nodes
}

// formatLayout returns the sorted domains of the serving nodes of each subcluster.
func formatLayout(nodes []control.NodeInfo) (layout []string) {
	serving := control.FilterNodes(nodes, control.NodeInfo.IsServing)
	for _, subcluster := range control.ListSubclusters(serving) {
		var domains []string
		for _, node := range control.FilterSubcluster(serving, subcluster) {
			domains = append(domains, (node.FailureDomain + "-")[:1])
		}
		slices.Sort(domains)
		layout = append(layout, strings.Join(domains, ""))
	}
	return layout
}

func repeatSites(count int) string {
	return strings.Repeat("a", count) + strings.Repeat("b", count) + strings.Repeat("c", count)
}

func TestNewClusterIsDividedEvenlyInAnyJoinOrder(t *testing.T) {
	for nodesPerSite, expected := range map[int][]string{
		1: {"abc"}, 4: {repeatSites(4)}, 9: slices.Repeat([]string{repeatSites(3)}, 3), 20: slices.Repeat([]string{repeatSites(4)}, 5),
	} {
		order := []byte(repeatSites(nodesPerSite))
		for seed := range uint64(10) {
			require.Equal(t, expected, formatLayout(joinNodes(nil, string(order))), "order %s", order)
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		}
	}
	require.ElementsMatch(t, []string{"-------", "------"}, formatLayout(joinNodes(nil, strings.Repeat("-", 13))))
}

func TestRunningClusterGrowsByWholeSubclusters(t *testing.T) {
	nodes := joinRunningCluster(nil, strings.Repeat("abc", 4)+"a")
	require.Equal(t, []string{repeatSites(4), "a"}, formatLayout(nodes))
	require.Equal(t, []control.SubclusterID{0}, control.ListOpenSubclusters(nodes), "the 13th node has no partner")

	nodes = joinRunningCluster(nodes, "aaaaaaa")
	require.Equal(t, []control.SubclusterID{0}, control.ListOpenSubclusters(nodes), "one site is no place for both copies")
	nodes = joinNodes(nodes, "bbbbbbbbcccccccc")
	require.Equal(t, slices.Repeat([]string{repeatSites(4)}, 3), formatLayout(nodes))
}

func TestMovableNodesStayInUseUntilTheyCanFormASubcluster(t *testing.T) {
	nodes := joinNodes(bindOpenSubclusters(joinNodes(nil, "aaaabbbb")), "ccccc")
	require.Equal(t, []string{repeatSites(4), "c"}, formatLayout(nodes))
}

func TestSpareNodeReplacesADrainingOne(t *testing.T) {
	nodes := joinRunningCluster(nil, strings.Repeat("abc", 4)+"a")
	nodes[0].Draining = true
	require.Equal(t, []control.SubclusterID{0}, control.ListSubclusters(division.Plan(nodes)))
}

func TestVoterOnlyNodesDoNotDivideACluster(t *testing.T) {
	nodes := append(joinNodes(nil, "aaaaaabbbbbb"), control.NodeInfo{ID: 13, FailureDomain: "c", VoterOnly: true, Movable: true, Subcluster: 7})
	require.Equal(t, []control.SubclusterID{0}, control.ListSubclusters(division.Plan(nodes)))
}

func TestLargeClusterOfAnEarlierReleaseIsDividedByJoiningNodesAgain(t *testing.T) {
	var nodes []control.NodeInfo
	for index, domain := range strings.Repeat("abc", 5) {
		nodes = append(nodes, control.NodeInfo{ID: control.NodeID(index + 1), FailureDomain: string(domain)})
	}
	require.Equal(t, nodes, division.Plan(nodes))
	for range 6 {
		nodes = joinRunningCluster(nodes[1:], nodes[0].FailureDomain)
	}
	require.Equal(t, []string{repeatSites(3), repeatSites(2)}, formatLayout(nodes))
}

func measureSpread(nodes []control.NodeInfo, isCounted func(control.NodeInfo) bool) int {
	var counts []int
	for _, subcluster := range control.ListSubclusters(nodes) {
		counts = append(counts, len(control.FilterNodes(control.FilterSubcluster(nodes, subcluster), isCounted)))
	}
	return slices.Max(counts) - slices.Min(counts)
}

func TestMovableNodesOfLargeDomainsAreSpreadWithinOne(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		var order []byte
		domains := "abcde"[:1+random.IntN(5)]
		for _, domain := range []byte(domains) {
			order = append(order, slices.Repeat([]byte{domain}, 8+random.IntN(10))...)
		}
		random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		nodes := joinNodes(nil, string(order))
		require.Len(t, control.ListOpenSubclusters(nodes), (len(nodes)+11)/12, "seed %d", seed)
		assert.LessOrEqual(t, measureSpread(nodes, control.NodeInfo.IsServing), 1, "seed %d", seed)
		for _, domain := range domains {
			assert.LessOrEqual(t, measureSpread(nodes, func(node control.NodeInfo) bool { return node.FailureDomain == string(domain) }), 1, "seed %d", seed)
		}
	}
}

func TestRandomHistoriesKeepTheInvariants(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		var nodes []control.NodeInfo
		for step := range control.NodeID(120) {
			switch index := random.IntN(len(nodes) + 1); {
			case index == len(nodes) || random.IntN(2) == 0:
				domain := []string{"a", "a", "b", "c", ""}[random.IntN(5)]
				nodes = append(nodes, control.NodeInfo{ID: step + 1, FailureDomain: domain, Movable: true, VoterOnly: random.IntN(20) == 0})
			case nodes[index].Draining:
				nodes = slices.Delete(nodes, index, index+1)
			case random.IntN(2) == 0:
				nodes[index].Draining = true
			default:
				nodes[index].Movable = false
				require.Equal(t, nodes, division.Plan(nodes), "seed %d, step %d: a binding causes no move", seed, step)
			}
			planned := division.Plan(nodes)
			for index, node := range nodes {
				require.True(t, node.Movable || node == planned[index], "seed %d, step %d: bound node %d moved", seed, step, node.ID)
			}
			for _, domains := range formatLayout(planned) {
				require.LessOrEqual(t, len(domains), control.MaxSubclusterSize, "seed %d, step %d", seed, step)
			}
			require.Equal(t, planned, division.Plan(planned), "seed %d, step %d", seed, step)
			nodes = planned
		}
	}
}

func BenchmarkPlanOneJoin(b *testing.B) {
	for _, nodesPerSite := range []int{1, 20, 84} {
		nodes := joinNodes(nil, repeatSites(nodesPerSite))
		b.Run(fmt.Sprint(len(nodes)), func(b *testing.B) {
			for b.Loop() {
				joinNodes(nodes, "a")
			}
		})
	}
}

package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
)

// newNodes returns one node for each letter of domains. An upper-case letter makes it a draining node of that domain.
func newNodes(domains string) (nodes []control.NodeInfo) {
	for position, letter := range domains {
		nodes = append(nodes, control.NodeInfo{ID: mesh.NodeID(position + 1), FailureDomain: string(letter | ' '), Draining: letter < 'a'})
	}
	return nodes
}

func TestPlanMembers(t *testing.T) {
	type ids = []mesh.NodeID
	for name, test := range map[string]struct {
		domains                   string
		current, absent, expected ids
		maxMoves                  int
	}{
		"one node":                            {domains: "a", expected: ids{1}},
		"three nodes, one absent":             {domains: "abc", current: ids{1, 2, 3}, absent: ids{2}, expected: ids{1, 2, 3}},
		"one in each domain":                  {domains: "aaabbbccc", expected: ids{1, 4, 7}},
		"absent node":                         {domains: "aabbcc", current: ids{1, 3, 5}, absent: ids{3}, expected: ids{1, 4, 5}},
		"absent domain":                       {domains: "aabbcc", current: ids{1, 3, 5}, absent: ids{3, 4}, expected: ids{1, 2, 5}},
		"absent node without a successor":     {domains: "abca", current: ids{1, 2, 3}, absent: ids{3, 4}, expected: ids{1, 2, 3}},
		"returned domain":                     {domains: "aabbcc", current: ids{1, 2, 5}, maxMoves: 1, expected: ids{1, 3, 5}},
		"returned domain during a merge":      {domains: "aabbcc", current: ids{1, 2, 5}, expected: ids{1, 2, 5}},
		"one move at a time":                  {domains: "aaabc", current: ids{1, 2, 3}, maxMoves: 1, expected: ids{1, 3, 4}},
		"draining node first":                 {domains: "aaAbc", current: ids{1, 2, 3}, maxMoves: 1, expected: ids{1, 2, 4}},
		"removed node":                        {domains: "aabbc", current: ids{2, 4, 9}, expected: ids{2, 4, 5}},
		"draining node that has no successor": {domains: "abCA", current: ids{1, 2, 3}, maxMoves: 1, expected: ids{1, 2, 3}},
	} {
		isUsable := func(node mesh.NodeID) bool { return !slices.Contains(test.absent, node) }
		require.Equal(t, test.expected, planMembers(planInput{newNodes(test.domains), test.current, isUsable, test.maxMoves}), name)
	}
}

func TestClusterWithoutASelectionKeepsItsFirstNodesWhereTheyFit(t *testing.T) {
	require.Equal(t, []mesh.NodeID{1, 2, 3}, deriveMembers(newNodes("abcabc"), nil))
	require.Equal(t, []mesh.NodeID{1, 4, 7}, deriveMembers(newNodes("aaabbbccc"), nil))
	require.Equal(t, []mesh.NodeID{1, 2, 3}, deriveMembers(newNodes("aaabbbccc"), []mesh.NodeID{1, 2, 3}))
}

func TestDividedClusterMovesTheRoleOffVotersAndIntoThreeSubclusters(t *testing.T) {
	nodes, members := newNodes(strings.Repeat("abc", 9)), []mesh.NodeID{1, 2, 3}
	for position := range nodes {
		nodes[position].Subcluster, nodes[position].Voter = control.SubclusterID(position/9), position < 6
	}
	for range NodeCount {
		members = planMembers(planInput{nodes, members, func(mesh.NodeID) bool { return true }, 1})
	}
	chosen := control.FilterNodes(nodes, func(node control.NodeInfo) bool { return !node.Voter && slices.Contains(members, node.ID) })
	require.Len(t, control.ListSubclusters(chosen), NodeCount)
	require.Len(t, control.ListDomains(chosen), NodeCount)
}

func TestPlansConvergeToTheMostDomains(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, isAbsent, domainCount := make([]control.NodeInfo, 1+random.IntN(12)), map[mesh.NodeID]bool{}, 1+random.IntN(4)
		var members []mesh.NodeID
		for position, rank := range random.Perm(len(nodes)) {
			id := mesh.NodeID(position + 1)
			nodes[position] = control.NodeInfo{
				ID: id, FailureDomain: fmt.Sprint(random.IntN(domainCount)), Draining: random.IntN(6) == 0, Voter: random.IntN(2) == 0,
				Subcluster: control.SubclusterID(random.Uint64N(1 + seed%4)),
			}
			if isAbsent[id] = random.IntN(4) == 0; rank < NodeCount {
				members = append(members, id)
			}
		}
		input := planInput{nodes: nodes, isUsable: func(node mesh.NodeID) bool { return !isAbsent[node] }, maxMoves: 1}
		for stepCount := 0; !slices.Equal(members, input.current); stepCount++ {
			require.LessOrEqual(t, stepCount, NodeCount, "seed %d", seed)
			input.current = members
			members = planMembers(input)
			require.Len(t, slices.Compact(slices.Clone(members)), min(NodeCount, len(nodes)), "seed %d", seed)
			moved := slices.DeleteFunc(slices.Clone(input.current), func(node mesh.NodeID) bool { return isAbsent[node] || slices.Contains(members, node) })
			require.LessOrEqual(t, len(moved), 1, "seed %d", seed)
		}
		fit := control.FilterNodes(nodes, func(node control.NodeInfo) bool { return node.IsServing() && !isAbsent[node.ID] })
		chosen := control.FilterNodes(fit, func(node control.NodeInfo) bool { return slices.Contains(members, node.ID) })
		require.Len(t, chosen, min(NodeCount, len(fit)), "seed %d", seed)
		require.Len(t, control.ListDomains(chosen), min(NodeCount, len(control.ListDomains(fit))), "seed %d", seed)
	}
}

package cluster

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

// startSites starts nodesPerSite nodes in each of three domains. All but the first join at once.
func startSites(t *testing.T, nodesPerSite int) *testCluster {
	c := newTestCluster(t, "failure_domain: site0")
	c.nodes[0].start()
	var joins sync.WaitGroup
	for index := 1; index < 3*nodesPerSite; index++ {
		n := c.configureNode(fmt.Sprint("failure_domain: site", index/nodesPerSite))
		joins.Go(func() { assert.NoError(t, n.join(c.token)) })
	}
	joins.Wait()
	startTogether(c.nodes[1:]...)
	c.waitUntilSettled()
	return c
}

// countByDomain returns the numbers of the selected nodes in each domain, in ascending order.
func countByDomain(nodes []control.NodeInfo, isCounted func(control.NodeInfo) bool) (counts []int) {
	for _, domain := range control.ListDomains(nodes) {
		counts = append(counts, len(control.FilterNodes(nodes, func(node control.NodeInfo) bool { return node.GetDomain() == domain && isCounted(node) })))
	}
	slices.Sort(counts)
	return counts
}

func TestFifteenNodesDivideAndOnlyMovableNodesFollowADrain(t *testing.T) {
	t.Parallel()
	c := startSites(t, 5)
	table := c.nodes[0].Nodes()
	waitForVoters := func(expected ...int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Equal(t, expected, countByDomain(table.List(), func(node control.NodeInfo) bool { return node.Voter }))
		}, testTimeout, testPollInterval)
	}
	waitForVoters(2, 2, 2)
	var layouts [][]int
	for _, subcluster := range control.ListSubclusters(table.List()) {
		layouts = append(layouts, countByDomain(table.List(), func(node control.NodeInfo) bool { return node.Subcluster == subcluster }))
	}
	require.ElementsMatch(t, [][]int{{2, 3, 3}, {2, 2, 3}}, layouts)

	bound := control.FilterNodes(control.FilterSubcluster(table.List(), 1), func(node control.NodeInfo) bool { return node.FailureDomain == "site1" })[0]
	require.NoError(t, table.Bind(t.Context(), 1, bound.ID))
	require.NoError(t, table.SetDomainDraining(t.Context(), "site2", true))
	require.Eventually(t, func() bool { return slices.Equal(control.ListSubclusters(table.List()), []control.SubclusterID{1}) }, testTimeout, testPollInterval)
	waitForVoters(0, 2, 3)
}

func TestTwoOfThreeSitesRestartAfterAPowerFailure(t *testing.T) {
	t.Parallel()
	c := startSites(t, 2)
	c.nodes[0].putValue("key", "confirmed")
	crashTogether(c.nodes...)
	startTogether(c.nodes[2:]...)
	require.Equal(t, "confirmed", c.nodes[2].getValue("key"))
	c.nodes[5].putValue("key", "without the first site")
	startTogether(c.nodes[:2]...)
	c.waitUntilSettled()
	require.Equal(t, "without the first site", c.nodes[0].getValue("key"))
}

func TestNodeKeepsItsBindingThroughANewJoinAndARestoreOfAnOlderBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	first, replaced := c.nodes[0], c.nodes[2]
	backupFile, id := first.writeBackup(), replaced.Self().ID
	_, err := control.NodeSchema.Modify(t.Context(), first.Store(), id.String(), func(row *control.NodeInfo, _ bool) error {
		row.Subcluster, row.Movable = 4, false
		return nil
	})
	require.NoError(t, err)
	requireBinding := func() {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			row, _ := first.Nodes().Get(id)
			assert.Equal(t, []any{control.SubclusterID(4), false}, []any{row.Subcluster, row.Movable})
		}, testTimeout, testPollInterval)
	}
	replaced.loseStateDirectory()
	require.NoError(t, replaced.join(c.token))
	require.NoError(t, first.WaitUntilCopied(t.Context()))
	requireBinding()

	c.nodes[1].crash()
	first.loseStateDirectory()
	first.restoreAndStart(backupFile)
	requireBinding()
}

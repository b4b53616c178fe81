package voters

import "example.com/fieldcam/internal/cluster/control"

const (
	// minVoterCount keeps every commit on two disks.
	minVoterCount   = 2
	smallVoterCount = 3
	largeVoterCount = 5
	// With two voters in each of three domains, any two domains are both a majority and enough for PlanRestart. Of five
	// voters, a restart needs four.
	siteCount, votersPerSite = 3, 2
)

// CountRequiredVoters returns the number of voters for a node table whose nodes all run.
func CountRequiredVoters(nodes []control.NodeInfo) int { return countVoters(nodes, nodes) }

// countVoters returns the number of voters for nodes, as far as its subset available allows.
func countVoters(nodes, available []control.NodeInfo) int {
	available = filterEligibleNodes(available)
	switch {
	case countDomainsOfSize(available, votersPerSite) >= siteCount:
		return siteCount * votersPerSite
	case len(filterEligibleNodes(nodes)) >= largeVoterCount:
		return min(len(available), largeVoterCount)
	default:
		return min(len(available), smallVoterCount)
	}
}

func filterEligibleNodes(nodes []control.NodeInfo) []control.NodeInfo {
	return control.FilterNodes(nodes, func(node control.NodeInfo) bool { return !node.Draining })
}

// countDomainsOfSize returns the number of domains that have at least minSize of nodes.
func countDomainsOfSize(nodes []control.NodeInfo, minSize int) (count int) {
	sizes := map[control.Domain]int{}
	for _, node := range nodes {
		if sizes[node.GetDomain()]++; sizes[node.GetDomain()] == minSize {
			count++
		}
	}
	return count
}

package health

import (
	"fmt"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

// AdviseOnLayout returns what an administrator should change about the domains and subclusters of nodes, and the domains whose loss ends the quorum.
func AdviseOnLayout(nodes []control.NodeInfo) (sentences, criticalDomains []string) {
	advice := voters.AssessDomains(nodes)
	if advice.Text != "" {
		sentences = append(sentences, advice.Text)
	}
	open := control.ListOpenSubclusters(nodes)
	for _, subcluster := range control.ListSubclusters(nodes) {
		switch servingCount := len(control.FilterNodes(control.FilterSubcluster(nodes, subcluster), control.NodeInfo.IsServing)); {
		case servingCount > control.MaxSubclusterSize:
			sentences = append(sentences, fmt.Sprintf("Subcluster %d has %d nodes, more than %d. To divide it, drain and remove %d of them, and join them again.",
				subcluster, servingCount, control.MaxSubclusterSize, servingCount-control.MaxSubclusterSize))
		case servingCount > 0 && !slices.Contains(open, subcluster):
			sentences = append(sentences, fmt.Sprintf("Subcluster %d takes no new cameras until it has 3 nodes in 2 failure domains.", subcluster))
		}
	}
	return sentences, advice.CriticalDomains
}

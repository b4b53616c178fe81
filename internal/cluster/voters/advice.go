package voters

import (
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// Advice says how the current voters withstand the loss of one failure domain.
type Advice struct {
	// CriticalDomains holds, in ascending order, each declared domain whose loss would end the quorum.
	CriticalDomains []string
	// RestartDomains holds the other declared domains for which a restart of all nodes would wait.
	RestartDomains []string
	// Text states the risk and its remedy. It is empty if there is neither.
	Text string
}

// AssessDomains returns the Advice for a node table.
func AssessDomains(nodes []control.NodeInfo) (advice Advice) {
	current := control.FilterNodes(nodes, func(node control.NodeInfo) bool { return node.Voter })
	quorumSize := len(current)/2 + 1
	for _, domain := range control.ListDomains(current) {
		switch lostCount := len(control.FilterNodes(current, func(node control.NodeInfo) bool { return node.GetDomain() == domain })); {
		case domain.Name == "":
		case len(current)-lostCount < quorumSize:
			advice.CriticalDomains = append(advice.CriticalDomains, domain.Name)
		case quorumSize-lostCount < 2: // See boundCommits.
			advice.RestartDomains = append(advice.RestartDomains, domain.Name)
		}
	}
	slices.Sort(advice.CriticalDomains)
	slices.Sort(advice.RestartDomains)
	advice.Text = advice.formatText(filterEligibleNodes(nodes), len(current))
	return advice
}

func (a Advice) formatText(eligible []control.NodeInfo, voterCount int) string {
	isUndeclared := func(node control.NodeInfo) bool { return node.FailureDomain == "" }
	undeclaredCount, domainCount := len(control.FilterNodes(eligible, isUndeclared)), len(control.ListDomains(eligible))
	var risk string
	switch {
	case len(a.CriticalDomains) > 0:
		risk = fmt.Sprintf("The loss of %s would end the quorum. ", strings.Join(a.CriticalDomains, " or "))
	case len(a.RestartDomains) > 0:
		risk = fmt.Sprintf("After all nodes have stopped, the cluster cannot start without %s. ", strings.Join(a.RestartDomains, " or without "))
	case undeclaredCount == 0:
		return ""
	}
	switch {
	case undeclaredCount > 0:
		return risk + fmt.Sprintf("%d of %d nodes have no failure_domain, so one rack or site may hold most voters. Set it on each node.", undeclaredCount, len(eligible))
	case domainCount == 1:
		return risk + "Add nodes in two more domains."
	case domainCount == 2:
		return risk + "Add a node with `voter_only: true` in a third domain."
	case CountRequiredVoters(eligible) == siteCount*votersPerSite || voterCount < CountRequiredVoters(eligible):
		return risk + "Start the nodes that are down. The cluster then moves the votes by itself."
	default:
		return risk + "Add nodes, which may be `voter_only`, until three domains have two each."
	}
}

package voters

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

// After the loss of one of three sites, every commit needs all four remaining voters, so it waits for each stall of any of them.
// A node therefore gives up its vote, and the leadership, to one that stalls far less. Uniform overload moves nothing.
const (
	minStallTime = 2 * time.Second
	stallFactor  = 4
	// maxProbation is the longest that a process must have served before it counts as steady.
	maxProbation = time.Minute
	// lostSiteDelay replaces ReplacementDelay while needsEveryStallingVoter.
	lostSiteDelay = 2 * time.Second
)

// stallsMoreThan takes no process for steady that has only just started.
func (s LeaderState) stallsMoreThan(node, other control.NodeID) bool {
	own := s.Statuses[node]
	status, answered := s.Statuses[other]
	return answered && status.ServingTime >= min(own.ServingTime/2, maxProbation) && own.StallTime >= max(minStallTime, stallFactor*status.StallTime)
}

func (s LeaderState) areVotersHealthy() bool {
	return !slices.ContainsFunc(s.Members, func(m Member) bool { return !m.Learner && !s.isHealthy(m) })
}

// findStallingNodes returns the set of those candidates that stall far more than another of their domain. A new member cannot
// start beside a silent one, so it has no voter unless all members work.
func (s LeaderState) findStallingNodes(candidates []control.NodeInfo) map[control.NodeID]bool {
	areVotersHealthy := s.areVotersHealthy()
	stalling := map[control.NodeID]bool{}
	for _, node := range candidates {
		if member, isMember := s.findMember(node.ID); areVotersHealthy || !isMember || member.Learner {
			stalling[node.ID] = slices.ContainsFunc(candidates, func(other control.NodeInfo) bool {
				return other.FailureDomain == node.FailureDomain && s.stallsMoreThan(node.ID, other.ID)
			})
		}
	}
	return stalling
}

// needsEveryStallingVoter reports whether only four of six voters answer, and one of them stalls. Of five voters, three are a quorum.
func (s LeaderState) needsEveryStallingVoter() bool {
	answeredCount, hasStallingVoter := 0, false
	for _, member := range s.Members {
		if status, answered := s.Statuses[member.Node()]; answered && !member.Learner {
			answeredCount++
			hasStallingVoter = hasStallingVoter || status.StallTime >= minStallTime
		}
	}
	return hasStallingVoter && answeredCount == (siteCount-1)*votersPerSite && len(View{Members: s.Members}.ListVoterNames()) == siteCount*votersPerSite
}

// findSuccessor returns the healthy voter other than the leader that stalls least.
func (s LeaderState) findSuccessor() (successor Member, exists bool) {
	for _, member := range s.Members {
		isSteadier := !exists || s.Statuses[member.Node()].StallTime < s.Statuses[successor.Node()].StallTime
		if member.Node() != s.Leader && !member.Learner && s.isHealthy(member) && isSteadier {
			successor, exists = member, true
		}
	}
	return successor, exists
}

package voters

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// learnerTimeout is how long a learner may be unreachable, or a voter stopped, before another node is tried.
	learnerTimeout = 5 * time.Second
	// ReplacementDelay is how long a voter may be unreachable before it loses its vote, so that no restart
	// waits for it.
	ReplacementDelay = 30 * time.Second
)

// Action is a kind of membership change.
type Action string

// The actions of a Step.
const (
	ActionNone          Action = ""
	ActionAddLearner    Action = "add learner"
	ActionPromote       Action = "promote"
	ActionRemove        Action = "remove"
	ActionMoveLeader    Action = "move leader"
	ActionUpdateAddress Action = "update address"
)

// Step is one membership change.
type Step struct {
	Action Action
	// Member has no ID for ActionAddLearner.
	Member Member
}

// LeaderState is what the leader knows.
type LeaderState struct {
	Leader  control.NodeID
	Nodes   []control.NodeInfo
	Members []Member
	// Statuses holds the nodes that have just answered, the leader among them.
	Statuses map[control.NodeID]Status
	// Silences holds the time since each node last answered.
	Silences map[control.NodeID]time.Duration
	// ClosedPorts holds the nodes whose hosts refuse connections.
	ClosedPorts map[control.NodeID]bool
}

// IsSettled reports whether members has the voters that nodes requires, as far as its subset available allows.
func IsSettled(nodes, available []control.NodeInfo, members []Member) bool {
	return len(members) == countVoters(nodes, available) && !hasLearner(members)
}

func hasLearner(members []Member) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Learner })
}

// Plan returns the next change toward the best set of voters. A working voter is removed only after
// its successor has been promoted.
func Plan(s LeaderState) Step {
	chosen := s.chooseVoters()
	if step := s.planRepair(chosen); step.Action != ActionNone {
		return step
	}
	// A starting member fails if the member list changes under it, so learners join one at a time.
	if hasLearner(s.Members) {
		return Step{}
	}
	for _, node := range s.Nodes {
		member, exists := s.findMember(node.ID)
		switch {
		case exists && s.isHealthy(member) && s.hasMoved(member, node.ControlAddress):
			member.Address = node.ControlAddress
			return Step{ActionUpdateAddress, member}
		case chosen[node.ID] && !exists:
			return Step{ActionAddLearner, Member{Name: s.Statuses[node.ID].MemberName, Address: node.ControlAddress, Learner: true}}
		}
	}
	for _, member := range s.Members {
		if !chosen[member.Node()] && s.keepsQuorumWithout(member) {
			return s.planRemoval(member)
		}
	}
	// With no voter to spare, commits wait for a stalling one whichever leads, and an election is a risk.
	if successor, exists := s.findSuccessor(); exists && s.areVotersHealthy() && s.stallsMoreThan(s.Leader, successor.Node()) {
		return Step{ActionMoveLeader, successor}
	}
	return Step{}
}

// planRepair removes a member that can never vote again, or promotes a learner. A silent voter is removed before its successor
// is added, because a starting member waits up to 21 s for each member that does not answer.
func (s LeaderState) planRepair(chosen map[control.NodeID]bool) Step {
	for _, member := range s.Members {
		orphaned := !slices.ContainsFunc(s.Nodes, func(n control.NodeInfo) bool { return n.ID == member.Node() })
		_, answered := s.Statuses[member.Node()]
		if (member.IsAbandoned(s.Statuses) || orphaned || (member.Learner || !answered) && !chosen[member.Node()]) && s.keepsQuorumWithout(member) {
			return s.planRemoval(member)
		}
	}
	for _, member := range s.Members {
		if member.Learner && s.isHealthy(member) {
			return Step{ActionPromote, member}
		}
	}
	return Step{}
}

func (s LeaderState) planRemoval(removed Member) Step {
	if removed.Node() != s.Leader {
		return Step{ActionRemove, removed}
	}
	if successor, exists := s.findSuccessor(); exists {
		return Step{ActionMoveLeader, successor}
	}
	return Step{}
}

func (s LeaderState) findMember(node control.NodeID) (Member, bool) {
	for _, member := range s.Members {
		if member.Node() == node {
			return member, true
		}
	}
	return Member{}, false
}

// hasMoved also checks the member's own view, because the leader may have the address from outside the log.
func (s LeaderState) hasMoved(member Member, address string) bool {
	own, isListed := s.Statuses[member.Node()].View.FindMember(member.Name)
	return member.Address != address || isListed && own.Address != address
}

func (s LeaderState) isHealthy(member Member) bool {
	status := s.Statuses[member.Node()]
	return status.State == MemberRunning && status.MemberName == member.Name && (member.Learner || status.View.HasLeader)
}

func (s LeaderState) keepsQuorumWithout(removed Member) bool {
	voterCount, healthyCount := 0, 0
	for _, member := range s.Members {
		if member != removed && !member.Learner {
			voterCount++
			if s.isHealthy(member) {
				healthyCount++
			}
		}
	}
	return healthyCount > voterCount/2 && (removed.Learner || voterCount >= minVoterCount)
}

// chooseVoters picks the best remaining node until there are enough.
func (s LeaderState) chooseVoters() map[control.NodeID]bool {
	candidates := slices.DeleteFunc(slices.Clone(s.Nodes), func(node control.NodeInfo) bool {
		status := s.Statuses[node.ID]
		_, isMember := s.findMember(node.ID)
		return node.Draining || !s.isAvailable(node.ID) || !isMember && (status.MemberName == "" || status.State == MemberRunning)
	})
	chosen := map[control.NodeID]bool{}
	domainCounts, stalling := map[string]int{}, s.findStallingNodes(candidates)
	for range countVoters(s.Nodes, candidates) {
		slices.SortFunc(candidates, func(a, b control.NodeInfo) int {
			return slices.Compare(s.rankNode(a, domainCounts, stalling), s.rankNode(b, domainCounts, stalling))
		})
		best := candidates[0]
		candidates, chosen[best.ID] = candidates[1:], true
		if best.FailureDomain != "" {
			domainCounts[best.FailureDomain]++
		}
	}
	s.spreadOverSubclusters(chosen, candidates, stalling)
	return chosen
}

// spreadOverSubclusters exchanges one of chosen for one of others in the same domain, if that lowers the imbalance between the
// subclusters. The quorum then outlasts the overload or failure of one. An exchange ends, with a removal, before the next starts.
func (s LeaderState) spreadOverSubclusters(chosen map[control.NodeID]bool, others []control.NodeInfo, stalling map[control.NodeID]bool) {
	isMember := func(node control.NodeInfo) bool {
		_, exists := s.findMember(node.ID)
		return exists
	}
	if slices.ContainsFunc(others, isMember) {
		others = control.FilterNodes(others, isMember)
	}
	voters := control.FilterNodes(s.Nodes, func(node control.NodeInfo) bool { return chosen[node.ID] && !node.VoterOnly })
	voterCounts := map[control.SubclusterID]int{}
	for _, voter := range voters {
		voterCounts[voter.Subcluster]++
	}
	var bestAdded, bestRemoved control.NodeID
	bestDifference := 1
	for _, added := range others {
		for _, removed := range slices.Backward(voters) {
			difference := voterCounts[removed.Subcluster] - voterCounts[added.Subcluster]
			if removed.FailureDomain == added.FailureDomain && !added.VoterOnly && !stalling[added.ID] && difference > bestDifference {
				bestAdded, bestRemoved, bestDifference = added.ID, removed.ID, difference
			}
		}
	}
	if bestAdded != 0 {
		delete(chosen, bestRemoved)
		chosen[bestAdded] = true
	}
}

func (s LeaderState) isAvailable(node control.NodeID) bool {
	member, isMember := s.findMember(node)
	_, answered := s.Statuses[node]
	if !answered && isMember && s.Silences[node] >= lostSiteDelay && s.needsEveryStallingVoter() {
		return false
	}
	// A stopped process never uses its vote again, and of three voters, a second one that restarts would wait for it. Five
	// voters keep the vote, so that stopping them in turn does not leave two nodes that a restart needs.
	hasStopped := s.ClosedPorts[node] && len(View{Members: s.Members}.ListVoterNames()) == smallVoterCount
	return answered || s.Silences[node] < learnerTimeout || isMember && !member.Learner && !hasStopped && s.Silences[node] < ReplacementDelay
}

// rankNode returns a sort key; the lowest key is the best voter.
func (s LeaderState) rankNode(node control.NodeInfo, domainCounts map[string]int, stalling map[control.NodeID]bool) []int {
	member, isMember := s.findMember(node.ID)
	_, answered := s.Statuses[node.ID]
	isVoter := isMember && !member.Learner
	// A domain that only votes gets a further vote last, so that it holds no majority over the nodes that serve.
	isServingDomain := slices.ContainsFunc(s.Nodes, func(other control.NodeInfo) bool { return other.IsServing() && other.GetDomain() == node.GetDomain() })
	return []int{
		domainCounts[node.FailureDomain], rankTrueFirst(isServingDomain || domainCounts[node.FailureDomain] == 0),
		rankTrueFirst(!stalling[node.ID]), rankTrueFirst(node.VoterOnly),
		rankTrueFirst(isVoter), rankTrueFirst(isMember), rankTrueFirst(answered), int(node.ID),
	}
}

func rankTrueFirst(value bool) int {
	if value {
		return 0
	}
	return 1
}

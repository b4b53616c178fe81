package voters

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// MemberAction is what a node does with its member.
type MemberAction uint8

// The actions of a Decision.
const (
	// ActionKeep leaves the member as it is, stored or running.
	ActionKeep MemberAction = iota
	// ActionResume starts the stored member.
	ActionResume
	// ActionStop stops the running member and keeps its log.
	ActionStop
	// ActionDiscard deletes a member that is no longer part of etcd.
	ActionDiscard
	// ActionRemovePeers commits the removal of all other members to the stored member's log.
	ActionRemovePeers
)

// Decision is the result of DecideMemberAction.
type Decision struct {
	Action MemberAction
	// Term is the term in which ActionResume starts the member, or ActionRemovePeers appends its entries.
	Term uint64
	// Committed must be durable before ActionDiscard deletes the log. The node reports it from then on.
	Committed LogPosition
}

// OwnMember describes the member of the deciding node.
type OwnMember struct {
	Node control.NodeID
	Name string
	// ID is 0 unless the member runs.
	ID        uint64
	JoinIndex uint64
	// AwaitsProbes is true while nodes that are not in the node table may have yet to probe this one.
	AwaitsProbes bool
}

// DecideMemberAction decides from the node table and the current statuses, which include that of own.Node.
func DecideMemberAction(own OwnMember, nodes []control.NodeInfo, statuses map[control.NodeID]Status) Decision {
	leaderExists := false
	for _, status := range statuses {
		member, listed := status.View.FindMember(own.Name)
		listed = listed && (own.ID == 0 || own.ID == member.ID)
		if status.View.IsLeader && !listed && status.View.MinIndex >= own.JoinIndex && !isFork(status.summarizeView(), nodes, statuses) {
			return Decision{Action: ActionDiscard, Committed: status.Committed}
		}
		leaderExists = leaderExists || status.View.HasLeader
	}
	status := statuses[own.Node]
	switch {
	case status.State == MemberRunning && isRemoved(status.Log, statuses) || isFork(status.summarizeView(), nodes, statuses):
		return Decision{Action: ActionStop}
	case leaderExists || own.AwaitsProbes && status.Log.isSoleVoter():
		return Decision{}
	case hasFormerAddress(status, statuses):
		return Decision{Action: ActionStop} // Only a stored member can be given an address without a leader.
	}
	switch restart := PlanRestart(nodes, statuses); {
	case slices.Contains(restart.Resumed, own.Name):
		return Decision{Action: ActionResume, Term: restart.Term}
	case restart.Survivor.MemberName != "":
		return decideSurvivorAction(own, restart, statuses)
	}
	return Decision{}
}

// decideSurvivorAction first discards all other logs, from which isFork would take the survivor for an old disk.
func decideSurvivorAction(own OwnMember, restart Restart, statuses map[control.NodeID]Status) Decision {
	if own.Name != restart.Survivor.MemberName {
		return Decision{Action: ActionDiscard, Committed: restart.Survivor.Committed}
	}
	if statuses[own.Node].State == MemberRunning {
		return Decision{Action: ActionStop}
	}
	for id, status := range statuses {
		if id != own.Node && status.State != MemberAbsent {
			return Decision{}
		}
	}
	return Decision{Action: ActionRemovePeers, Term: restart.Term}
}

// hasFormerAddress reports whether the member in own lists a running peer at an address that the peer has left.
func hasFormerAddress(own Status, statuses map[control.NodeID]Status) bool {
	return slices.ContainsFunc(own.View.Members, func(m Member) bool {
		peer := statuses[m.Node()]
		return peer.Node != own.Node && peer.State == MemberRunning && peer.MemberName == m.Name && peer.Address != m.Address
	})
}

// isRemoved reports whether log belongs to a voter that a later committed configuration lacks.
func isRemoved(log Log, statuses map[control.NodeID]Status) bool {
	for _, status := range statuses {
		if later := status.Log; later.Committed.Compare(log.Committed) > 0 && !later.countsVoteOf(log) && !later.isSoleVoter() {
			return log.countsVoteOf(log)
		}
	}
	return false
}

// isFork reports whether log comes from a disk that predates the second voter. Such a member elects itself, so its
// terms and indexes are not comparable with the cluster's. Plan never returns to one voter, and a restore starts a new lineage.
// Earlier releases could drain a cluster to one voter, so the log of a drained node is no evidence.
func isFork(log Log, nodes []control.NodeInfo, statuses map[control.NodeID]Status) bool {
	for id, status := range statuses {
		if slices.ContainsFunc(nodes, func(node control.NodeInfo) bool { return node.ID == id && node.Draining && !node.Voter }) {
			continue
		}
		witness := status.Log
		if status.View.HasLeader { // Such a member reports no log.
			witness = status.summarizeView()
		}
		if len(witness.getCommittedConfiguration().Voters) > 1 && witness.Term>>LineageShift == log.Term>>LineageShift {
			return log.isSoleVoter()
		}
	}
	return false
}

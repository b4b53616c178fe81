package voters

import (
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// missingVoterTimeout is how long a restart waits for all voters before a majority will do.
	missingVoterTimeout = 2 * time.Second
	// soleVoterTimeout is how long a node that knows no other voter waits for the probe of a
	// leader, which exists if its disk dates from before the other nodes joined.
	soleVoterTimeout = 2 * time.Second
)

// MemberAction is what a node does with its member.
type MemberAction uint8

// The results of DecideMemberAction.
const (
	// ActionKeep leaves the member as it is, stored or running.
	ActionKeep MemberAction = iota
	// ActionResume starts the stored member.
	ActionResume
	// ActionDiscardRemoved deletes a member that is no longer part of etcd.
	ActionDiscardRemoved
	// ActionDiscardRolledBack deletes a member whose disk is older than a peer has seen it.
	ActionDiscardRolledBack
)

// OwnMember describes the member of the deciding node.
type OwnMember struct {
	Node     control.NodeID
	Name     string
	Position DiskPosition
	Running  bool
	// Waited is the time since the process started.
	Waited time.Duration
}

// DecideMemberAction decides from the node table and the current statuses of the other nodes.
func DecideMemberAction(own OwnMember, nodes []control.NodeInfo, peers map[control.NodeID]Status) MemberAction {
	leaderExists := false
	for _, peer := range peers {
		if _, listed := peer.View.FindMember(own.Name); peer.View.IsLeader && !listed && peer.View.MinIndex >= own.Position.JoinIndex {
			return ActionDiscardRemoved
		}
		leaderExists = leaderExists || peer.View.HasLeader
	}
	if own.Running {
		return ActionKeep
	}
	for _, peer := range peers {
		if own.Position.IsBefore(peer.Witnessed[own.Node]) {
			return ActionDiscardRolledBack
		}
	}
	if !leaderExists && hasEnoughWitnesses(own, nodes, peers) {
		return ActionResume
	}
	return ActionKeep
}

func hasEnoughWitnesses(own OwnMember, nodes []control.NodeInfo, peers map[control.NodeID]Status) bool {
	voterCount, answerCount, intactCount, runningCount := 1, 1, 1, 0
	for _, node := range nodes {
		if !node.Voter || node.ID == own.Node {
			continue
		}
		voterCount++
		if peer, answered := peers[node.ID]; answered {
			answerCount++
			if peer.State != MemberAbsent {
				intactCount++
			}
			if peer.State == MemberRunning {
				runningCount++
			}
		}
	}
	if voterCount == 1 {
		return own.Position.Generation == 0 || own.Waited >= soleVoterTimeout
	}
	// A running majority with no leader is most likely in an election, and will replace this member.
	return answerCount == voterCount && runningCount <= voterCount/2 || own.Waited >= missingVoterTimeout && intactCount > voterCount/2
}

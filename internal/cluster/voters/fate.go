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

// Fate is what a node does with its member.
type Fate uint8

// The results of DecideMemberFate.
const (
	// FateKeep leaves the member as it is, stored or running.
	FateKeep Fate = iota
	// FateResume starts the stored member.
	FateResume
	// FateDiscardRemoved deletes a member that is no longer part of etcd.
	FateDiscardRemoved
	// FateDiscardRolledBack deletes a member whose disk is older than a peer has seen it.
	FateDiscardRolledBack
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

// DecideMemberFate decides from the node table and the current statuses of the other nodes.
func DecideMemberFate(own OwnMember, nodes []control.NodeInfo, peers map[control.NodeID]Status) Fate {
	leaderExists := false
	for _, peer := range peers {
		if _, listed := peer.View.FindMember(own.Name); peer.View.IsLeader && !listed && peer.View.MinIndex >= own.Position.JoinIndex {
			return FateDiscardRemoved
		}
		leaderExists = leaderExists || peer.View.HasLeader
	}
	if own.Running {
		return FateKeep
	}
	for _, peer := range peers {
		if own.Position.IsBefore(peer.Witnessed[own.Node]) {
			return FateDiscardRolledBack
		}
	}
	if !leaderExists && hasEnoughWitnesses(own, nodes, peers) {
		return FateResume
	}
	return FateKeep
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

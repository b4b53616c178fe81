package voters

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
)

func TestDecideMemberAction(t *testing.T) {
	nodes := []control.NodeInfo{{ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: 3, Voter: true}, {ID: 4}}
	position := DiskPosition{JoinIndex: 10, Generation: 5}
	stored := Status{State: MemberStored}
	newWitness := func(seen DiskPosition) Status {
		return Status{State: MemberStored, Witnessed: map[control.NodeID]DiskPosition{1: seen}}
	}
	newLeader := func(index uint64, members ...Member) Status {
		return Status{State: MemberRunning, View: View{HasLeader: true, IsLeader: true, MinIndex: index, Members: members}}
	}
	type peers = map[control.NodeID]Status
	for _, test := range []struct {
		name     string
		peers    peers
		waited   time.Duration
		expected MemberAction
	}{
		{"alone", nil, time.Hour, ActionKeep},
		{"all voters answer", peers{2: newWitness(position), 3: stored}, 0, ActionResume},
		{"a majority waits for the last voter", peers{2: stored}, 0, ActionKeep},
		{"a majority goes on without it", peers{2: stored}, missingVoterTimeout, ActionResume},
		{"the others are in an election", peers{2: {State: MemberRunning}, 3: {State: MemberRunning}}, 0, ActionKeep},
		{"an empty disk is no witness", peers{2: {}}, time.Hour, ActionKeep},
		{"a later generation was seen", peers{2: stored, 3: stored, 4: newWitness(DiskPosition{10, 6})}, 0, ActionDiscardRolledBack},
		{"a later member was seen", peers{2: newWitness(DiskPosition{11, 0})}, 0, ActionDiscardRolledBack},
		{"a leader will replace it", peers{2: newLeader(20, Member{Name: "1-a"}), 3: stored}, time.Hour, ActionKeep},
		{"a leader has removed it", peers{2: newLeader(20)}, 0, ActionDiscardRemoved},
		{"a leader's view predates it", peers{2: newLeader(9)}, 0, ActionKeep},
	} {
		own := OwnMember{Node: 1, Name: "1-a", Position: position, Waited: test.waited}
		assert.Equal(t, test.expected, DecideMemberAction(own, nodes, test.peers), test.name)
	}
}

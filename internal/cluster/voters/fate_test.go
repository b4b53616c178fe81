package voters

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
)

func TestDecideMemberFate(t *testing.T) {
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
		expected Fate
	}{
		{"alone", nil, time.Hour, FateKeep},
		{"all voters answer", peers{2: newWitness(position), 3: stored}, 0, FateResume},
		{"a majority waits for the last voter", peers{2: stored}, 0, FateKeep},
		{"a majority goes on without it", peers{2: stored}, missingVoterTimeout, FateResume},
		{"the others are in an election", peers{2: {State: MemberRunning}, 3: {State: MemberRunning}}, 0, FateKeep},
		{"an empty disk is no witness", peers{2: {}}, time.Hour, FateKeep},
		{"a later generation was seen", peers{2: stored, 3: stored, 4: newWitness(DiskPosition{10, 6})}, 0, FateDiscardRolledBack},
		{"a later member was seen", peers{2: newWitness(DiskPosition{11, 0})}, 0, FateDiscardRolledBack},
		{"a leader will replace it", peers{2: newLeader(20, Member{Name: "1-a"}), 3: stored}, time.Hour, FateKeep},
		{"a leader has removed it", peers{2: newLeader(20)}, 0, FateDiscardRemoved},
		{"a leader's view predates it", peers{2: newLeader(9)}, 0, FateKeep},
	} {
		own := OwnMember{Node: 1, Name: "1-a", Position: position, Waited: test.waited}
		assert.Equal(t, test.expected, DecideMemberFate(own, nodes, test.peers), test.name)
	}
}

package voters

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

// newLeaderState returns one node for each domain. Node 1 is the only member.
func newLeaderState(domains ...string) *LeaderState {
	s := &LeaderState{Leader: 1, Statuses: map[control.NodeID]Status{}, Silences: map[control.NodeID]time.Duration{}}
	for index, domain := range domains {
		id := control.NodeID(index + 1)
		s.Nodes = append(s.Nodes, control.NodeInfo{ID: id, FailureDomain: domain})
		s.Statuses[id] = Status{Node: id, MemberName: FormatMemberName(id, "x")}
	}
	s.addMember(Member{Name: s.Statuses[1].MemberName})
	return s
}

func (s *LeaderState) addMember(member Member) {
	s.Members = append(s.Members, member)
	s.Statuses[member.Node()] = Status{
		Node: member.Node(), MemberName: member.Name, State: MemberRunning, View: View{HasLeader: true}, StallTime: s.Statuses[member.Node()].StallTime,
	}
}

func (s *LeaderState) restartNode(id control.NodeID) {
	if status, answers := s.Statuses[id]; answers {
		s.Statuses[id] = Status{Node: id, MemberName: status.MemberName + "x", StallTime: status.StallTime}
	}
}

// applyAllSteps applies steps until there is none, checks the quorum after each, and returns the voters.
func (s *LeaderState) applyAllSteps(t *testing.T) []control.NodeID {
	for stepCount := 0; Plan(*s).Action != ActionNone; stepCount++ {
		require.Less(t, stepCount, 30, "the plan does not converge")
		step := Plan(*s)
		index := slices.Index(s.Members, step.Member)
		switch step.Action {
		case ActionAddLearner:
			s.addMember(step.Member)
		case ActionPromote:
			s.Members[index].Learner = false
		case ActionRemove:
			require.NotEqual(t, s.Leader, step.Member.Node())
			s.Members = slices.Delete(s.Members, index, index+1)
			s.restartNode(step.Member.Node())
		case ActionMoveLeader:
			s.Leader = step.Member.Node()
		}
		require.True(t, s.keepsQuorumWithout(Member{Learner: true}), "step %v lost the quorum", step)
	}
	var ids []control.NodeID
	for _, member := range s.Members {
		require.False(t, member.Learner)
		ids = append(ids, member.Node())
	}
	slices.Sort(ids)
	return ids
}

func TestVoterCountFollowsClusterSize(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 5: 5, 20: 5} {
		assert.Len(t, newLeaderState(make([]string, nodeCount)...).applyAllSteps(t), expected, "%d nodes", nodeCount)
	}
}

func TestVotersSpanFailureDomainsAndPreferVoterOnlyNodes(t *testing.T) {
	s := newLeaderState("a", "a", "a", "b", "b", "c", "d", "e")
	assert.Equal(t, []control.NodeID{1, 4, 6, 7, 8}, s.applyAllSteps(t))
	s.Nodes[2].VoterOnly = true
	assert.Equal(t, []control.NodeID{3, 4, 6, 7, 8}, s.applyAllSteps(t))
}

func TestSilentVoterIsReplacedAfterTheDelay(t *testing.T) {
	s := newLeaderState("", "", "", "")
	s.applyAllSteps(t)
	delete(s.Statuses, 2)
	assert.Equal(t, []control.NodeID{1, 2, 3}, s.applyAllSteps(t))
	s.Silences[2] = ReplacementDelay
	assert.Equal(t, []control.NodeID{1, 3, 4}, s.applyAllSteps(t))
}

func TestSilentVoterIsRemovedBeforeItsSuccessorStarts(t *testing.T) {
	s := newLeaderState("", "", "", "")
	s.applyAllSteps(t)
	s.Nodes[1].Draining = true
	assert.Equal(t, ActionAddLearner, Plan(*s).Action)
	delete(s.Statuses, 2)
	assert.Equal(t, Step{ActionRemove, s.Members[1]}, Plan(*s))
}

func TestSilentVotersWithNoReplacementAreRemovedDownToTwo(t *testing.T) {
	s := newLeaderState("", "", "", "", "")
	s.applyAllSteps(t)
	for id := control.NodeID(5); id > 2; id-- {
		delete(s.Statuses, id)
		assert.Len(t, s.applyAllSteps(t), int(id))
		s.Silences[id] = ReplacementDelay
		assert.Len(t, s.applyAllSteps(t), int(id)-1)
	}
	s.Nodes[1].Draining = true
	assert.Equal(t, []control.NodeID{1, 2}, s.applyAllSteps(t))
}

func TestRestartedVoterIsKeptWhileAnotherIsDown(t *testing.T) {
	s := newLeaderState("", "", "")
	s.applyAllSteps(t)
	delete(s.Statuses, 2)
	s.restartNode(3)
	assert.Equal(t, Step{}, Plan(*s))
}

func TestPlanConvergesAndKeepsTheQuorum(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		domains := make([]string, 3+random.IntN(8))
		for index := range domains {
			domains[index] = fmt.Sprint(random.IntN(4))
		}
		s := newLeaderState(domains...)
		s.applyAllSteps(t)
		for range 10 {
			node := &s.Nodes[random.IntN(len(s.Nodes))]
			switch event := random.IntN(3); {
			case event == 0 && (node.Draining || CountRequiredVoters(s.Nodes) > 2):
				node.Draining = !node.Draining
			case event == 1 && node.ID != s.Leader && len(s.Members) > 2:
				s.restartNode(node.ID)
			default:
				node.FailureDomain = fmt.Sprint(random.IntN(4))
				node.Subcluster = control.SubclusterID(seed / 100 * uint64(node.ID) % 3)
			}
			s.applyAllSteps(t)
			require.True(t, IsSettled(s.Nodes, s.Nodes, s.Members), "seed %d", seed)
		}
	}
}

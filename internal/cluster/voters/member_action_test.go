package voters

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
)

// newStoredStatus returns a member whose log ends at lastIndex. Each configuration has one digit per voter.
func newStoredStatus(node control.NodeID, lastIndex uint64, configurations ...string) Status {
	log := Log{MemberName: FormatMemberName(node, "a"), Term: 1, LastEntry: LogPosition{1, lastIndex}}
	for _, digits := range configurations {
		var names []string
		for _, digit := range digits {
			names = append(names, string(digit)+"-a")
		}
		log.Configurations = append(log.Configurations, Configuration{Voters: names})
	}
	return Status{Node: node, State: MemberStored, Log: log}
}

func newLeaderStatus(node control.NodeID, index uint64, names ...string) Status {
	view := View{HasLeader: true, IsLeader: true, MinIndex: index}
	for _, name := range names {
		view.Members = append(view.Members, Member{Name: name})
	}
	return Status{Node: node, State: MemberRunning, MemberName: FormatMemberName(node, "a"), View: view}
}

func TestDecideMemberAction(t *testing.T) {
	stored := newStoredStatus
	for name, test := range map[string]struct {
		statuses []Status
		expected MemberAction
	}{
		"two of three answer":               {[]Status{stored(1, 20, "123"), stored(2, 20, "123")}, ActionKeep},
		"second newest of three":            {[]Status{stored(1, 20, "123"), stored(2, 19, "123"), stored(3, 21, "123")}, ActionResume},
		"oldest of three":                   {[]Status{stored(1, 19, "123"), stored(2, 20, "123"), stored(3, 21, "123")}, ActionKeep},
		"the third disk is empty":           {[]Status{stored(1, 20, "123"), stored(2, 20, "123"), {Node: 3}}, ActionResume},
		"the third knows of a later commit": {[]Status{stored(1, 20, "123"), stored(2, 20, "123"), {Node: 3, Committed: LogPosition{1, 21}}}, ActionKeep},
		"a removal is not committed":        {[]Status{stored(1, 20, "123", "12"), stored(2, 20, "123", "12")}, ActionKeep},
		"a majority of an older configuration is incomplete": {
			[]Status{stored(1, 19, "123", "1234"), stored(2, 20, "123", "1234"), stored(4, 21, "1234")}, ActionKeep,
		},
		"a stored peer reports no log":    {[]Status{stored(1, 20, "123"), stored(2, 20, "123"), {Node: 3, State: MemberStored}}, ActionKeep},
		"a leader will replace it":        {[]Status{stored(1, 20, "123"), newLeaderStatus(2, 20, "1-a", "2-a", "3-a")}, ActionKeep},
		"a leader has removed it":         {[]Status{stored(1, 20, "123"), newLeaderStatus(2, 20, "2-a", "3-a")}, ActionDiscard},
		"a leader's view predates it":     {[]Status{stored(1, 20, "123"), newLeaderStatus(2, 9, "2-a", "3-a")}, ActionKeep},
		"the leader's disk has one voter": {[]Status{stored(1, 20, "123"), newLeaderStatus(2, 30, "2-a")}, ActionKeep},
		"it leads beside a disk with one voter": {
			[]Status{newLeaderStatus(1, 20, "1-a", "2-a", "3-a"), newLeaderStatus(2, 30, "2-a")}, ActionKeep,
		},
		"its own disk has one voter beside a leader": {
			[]Status{newLeaderStatus(1, 30, "1-a"), newLeaderStatus(2, 20, "1-a", "2-a", "3-a")}, ActionStop,
		},
		"its own disk has one voter":      {[]Status{newLeaderStatus(1, 30, "1-a"), stored(2, 20, "123")}, ActionStop},
		"its one voter was replaced":      {[]Status{newLeaderStatus(1, 30, "1-a"), stored(2, 20, "23")}, ActionStop},
		"the leader was replaced":         {[]Status{stored(1, 20, "13"), newLeaderStatus(2, 30, "2-a")}, ActionKeep},
		"its one voter is from a restore": {[]Status{newLeaderStatus(1, 1<<LineageShift, "1-a"), stored(2, 20, "23")}, ActionKeep},
		"the longest log has one voter":   {[]Status{stored(1, 20, "123"), stored(2, 20, "123"), stored(3, 30, "3")}, ActionResume},
	} {
		statuses := map[control.NodeID]Status{}
		for _, status := range test.statuses {
			statuses[status.Node] = status
		}
		decision := DecideMemberAction(OwnMember{Node: 1, Name: "1-a", JoinIndex: 10}, []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}}, statuses)
		assert.Equal(t, test.expected, decision.Action, name)
	}
}

func TestSoleVoterWaitsForTheVotersInTheNodeTable(t *testing.T) {
	nodes := []control.NodeInfo{{ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: 3}}
	statuses := map[control.NodeID]Status{1: newStoredStatus(1, 20, "1")}
	assert.Equal(t, Restart{Missing: []control.NodeID{2}}, PlanRestart(nodes, statuses))
	statuses[2] = Status{Node: 2, State: MemberRunning}
	assert.Empty(t, PlanRestart(nodes, statuses).Resumed, "node 2 has not reported its log")
	statuses[2] = Status{Node: 2}
	assert.Equal(t, []string{"1-a"}, PlanRestart(nodes, statuses).Resumed)
}

func TestLogOfADrainedNodeDoesNotStopTheLastVoter(t *testing.T) {
	nodes := []control.NodeInfo{{ID: 1, Voter: true}, {ID: 2, Draining: true}}
	statuses := map[control.NodeID]Status{1: newLeaderStatus(1, 30, "1-a"), 2: newStoredStatus(2, 20, "123")}
	assert.Equal(t, ActionKeep, DecideMemberAction(OwnMember{Node: 1, Name: "1-a"}, nodes, statuses).Action)
	assert.Equal(t, ActionDiscard, DecideMemberAction(OwnMember{Node: 2, Name: "2-a"}, nodes, statuses).Action)
}

// A leader counts acknowledgements in the former configuration until it has applied a change. Nodes 1 and 2 may thus have
// committed index 21 before node 2 was rolled back.
func TestRestartWaitsForTheFormerVotersUntilTheNodeTableShowsAChange(t *testing.T) {
	for name, test := range map[string]struct {
		formerVoters, currentVoters string
		answering                   []control.NodeID
	}{
		"promotion of a fourth voter": {"123", "1234", []control.NodeID{2, 3, 4}},
		"removal of the third voter":  {"123", "23", []control.NodeID{2, 3}},
	} {
		listNodes := func(voterDigits string) (nodes []control.NodeInfo) {
			for id := control.NodeID(1); id <= 4; id++ {
				nodes = append(nodes, control.NodeInfo{ID: id, Voter: strings.Contains(voterDigits, id.String())})
			}
			return nodes
		}
		statuses := map[control.NodeID]Status{}
		for _, id := range test.answering {
			statuses[id] = newStoredStatus(id, 20, test.currentVoters)
		}
		assert.Equal(t, Restart{Missing: []control.NodeID{1}}, PlanRestart(listNodes(test.formerVoters), statuses), name)
		assert.NotEmpty(t, PlanRestart(listNodes(test.currentVoters), statuses).Resumed, name)
	}
}

func TestSurvivorOfTwoVotersNeedsNoCommitIndexForTheRemovalOfTheThird(t *testing.T) {
	nodes := []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}}
	statuses := map[control.NodeID]Status{1: newStoredStatus(1, 20, "123", "12"), 2: {Node: 2}, 3: {Node: 3}}
	assert.Empty(t, PlanRestart(nodes, statuses).Survivor.MemberName, "two disks are empty")
	statuses[3] = Status{Node: 3, Committed: LogPosition{1, 20}}
	assert.Equal(t, "1-a", PlanRestart(nodes, statuses).Survivor.MemberName)
}

func TestSurvivorOfTwoVotersContinuesBesideAnEqualLogWithoutAVote(t *testing.T) {
	nodes, learner := []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}}, newStoredStatus(3, 20, "12")
	learner.Log.Committed = learner.Log.LastEntry
	statuses := map[control.NodeID]Status{1: newStoredStatus(1, 20, "12"), 2: {Node: 2}, 3: learner}
	assert.Equal(t, "1-a", PlanRestart(nodes, statuses).Survivor.MemberName)
	statuses[1] = newStoredStatus(1, 19, "12")
	assert.Empty(t, PlanRestart(nodes, statuses).Survivor.MemberName, "the voter lacks an entry")
}

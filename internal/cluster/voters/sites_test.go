package voters

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

var siteLayouts = [][]string{splitDomains("abcabc"), splitDomains("abcabca"), splitDomains("abcabcabc")}

func splitDomains(letters string) []string { return strings.Split(letters, "") }

// applyAndListDomains returns the sorted domains of the voters once the plan has no further step.
func (s *LeaderState) applyAndListDomains(t *testing.T) string {
	var domains []string
	for _, id := range s.applyAllSteps(t) {
		domains = append(domains, s.Nodes[id-1].FailureDomain)
	}
	slices.Sort(domains)
	return strings.Join(domains, "")
}

func TestSixVotersNeedThreeDomainsWithTwoNodes(t *testing.T) {
	for domains, expected := range map[string]string{
		"aabbcc": "aabbcc", "aaaaabbbbbccccc": "aabbcc", "aabbccdd": "aabbcd", "aaabbbc": "aabbc", "aaabbb": "aaabb", "abc": "abc",
	} {
		assert.Equal(t, expected, newLeaderState(splitDomains(domains)...).applyAndListDomains(t), "nodes in %s", domains)
	}
}

func TestVotersSpreadOverSubclustersAndThenStay(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newLeaderState(splitDomains(strings.Repeat("abc", 9))...)
		if seed%2 == 0 {
			s = newLeaderState(make([]string, 27)...)
		}
		s.applyAllSteps(t)
		for range 3 {
			for domainIndex := range 3 {
				for index, position := range random.Perm(9) {
					s.Nodes[3*position+domainIndex].Subcluster = control.SubclusterID(index % 3)
				}
			}
			counts := map[control.SubclusterID]int{}
			for _, id := range s.applyAllSteps(t) {
				counts[s.Nodes[id-1].Subcluster]++
				require.LessOrEqual(t, counts[s.Nodes[id-1].Subcluster], 2, "seed %d", seed)
			}
		}
	}
}

func (s *LeaderState) setStallTime(id control.NodeID, stallTime time.Duration) {
	status := s.Statuses[id]
	status.StallTime = stallTime
	s.Statuses[id] = status
}

func TestStallingNodeGivesUpItsVoteOnlyToAFarSteadierOneOfItsDomain(t *testing.T) {
	s := newLeaderState(splitDomains("aaabbbcc")...)
	require.Equal(t, []control.NodeID{1, 2, 4, 5, 7, 8}, s.applyAllSteps(t))
	for id := range s.Statuses {
		s.setStallTime(id, minStallTime+time.Duration(id%3)*time.Second)
	}
	require.Equal(t, Step{}, Plan(*s), "uniform overload")

	s.setStallTime(1, time.Minute)
	s.setStallTime(7, time.Minute)
	silent := s.Statuses[5]
	delete(s.Statuses, 5)
	require.Equal(t, []control.NodeID{1, 2, 4, 5, 7, 8}, s.applyAllSteps(t), "a member is silent")
	require.Equal(t, control.NodeID(1), s.Leader)

	s.Statuses[5] = silent
	require.Equal(t, []control.NodeID{2, 3, 4, 5, 7, 8}, s.applyAllSteps(t))
}

func TestLeadershipMovesToASteadyVoterButNotToOneThatHasJustStarted(t *testing.T) {
	s := newLeaderState("", "", "")
	s.applyAllSteps(t)
	setTimes := func(id control.NodeID, stallTime, servingTime time.Duration) {
		status := s.Statuses[id]
		status.StallTime, status.ServingTime = stallTime, servingTime
		s.Statuses[id] = status
	}
	setTimes(1, 10*time.Second, time.Hour)
	setTimes(2, 8*time.Second, time.Hour)
	setTimes(3, 0, time.Second)
	require.Equal(t, Step{}, Plan(*s))
	setTimes(3, time.Second, maxProbation)
	require.Equal(t, Step{ActionMoveLeader, s.Members[2]}, Plan(*s))
}

func TestLostSiteGivesUpAVoteEarlyIfARemainingVoterStalls(t *testing.T) {
	s := newLeaderState(splitDomains("aaabbbccc")...)
	s.applyAllSteps(t)
	for _, id := range []control.NodeID{7, 8, 9} {
		delete(s.Statuses, id)
		s.Silences[id] = lostSiteDelay
	}
	require.Equal(t, Step{}, Plan(*s))
	s.setStallTime(2, minStallTime)
	require.Equal(t, []control.NodeID{1, 2, 4, 5, 8}, s.applyAllSteps(t))
}

func TestPlanConvergesWithAnyStallTimes(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 3))
		s := newLeaderState(splitDomains(strings.Repeat("abc", 1+random.IntN(6)))...)
		s.applyAllSteps(t)
		for range 10 {
			node := &s.Nodes[random.IntN(len(s.Nodes))]
			node.Subcluster = control.SubclusterID(random.IntN(3))
			s.setStallTime(node.ID, time.Second<<random.IntN(6)/2)
			s.applyAllSteps(t)
			require.True(t, IsSettled(s.Nodes, s.Nodes, s.Members), "seed %d", seed)
		}
	}
}

func TestWitnessesHoldNoMajority(t *testing.T) {
	s := newLeaderState(splitDomains("aaww")...)
	s.Nodes[2].VoterOnly, s.Nodes[3].VoterOnly = true, true
	assert.Equal(t, "aaw", s.applyAndListDomains(t))
}

func TestVotersOfALostSiteAreReplacedByAnOddNumberAndReturn(t *testing.T) {
	s := newLeaderState(splitDomains("aaabbbccc")...)
	s.applyAllSteps(t)
	lost := []control.NodeID{7, 8, 9}
	for _, id := range lost {
		delete(s.Statuses, id)
	}
	require.Equal(t, "aabbcc", s.applyAndListDomains(t))
	for _, id := range lost {
		s.Silences[id] = ReplacementDelay
	}
	require.Equal(t, "aaabb", s.applyAndListDomains(t))
	for _, id := range lost {
		s.Statuses[id], s.Silences[id] = Status{Node: id, MemberName: FormatMemberName(id, "y")}, 0
	}
	require.Equal(t, "aabbcc", s.applyAndListDomains(t))
}

func TestTwoOfThreeSitesRestartWithAllCommitsDespiteOneOldDisk(t *testing.T) {
	t.Parallel()
	runSeedsInDomains(t, siteLayouts, func(c *modelCluster, _ uint64) {
		darkDomain, faulty := c.table[c.random.IntN(siteCount)].FailureDomain, c.nodes[c.random.IntN(len(c.nodes))]
		image := faulty.disk
		for _, index := range c.random.Perm(len(c.nodes)) {
			c.stopNode(c.nodes[index])
			c.proposeWrite()
			c.runRounds(c.random.IntN(20))
		}
		faulty.disk = image
		for _, index := range c.random.Perm(len(c.nodes)) {
			if c.table[index].FailureDomain != darkDomain {
				c.startNode(c.nodes[index])
				c.runRounds(c.random.IntN(30))
			}
		}
		c.silence = ReplacementDelay
		c.requireSettled()
		c.endFaults()
		c.requireSettled()
	})
}

func TestThreeSitesWithIntactDisksRecoverFromAnyFaults(t *testing.T) {
	t.Parallel()
	runSeedsInDomains(t, siteLayouts, func(c *modelCluster, _ uint64) {
		c.injectFaults(30)
		c.endFaults()
		c.requireSettled()
	})
}

func TestOneOldOrEmptyDiskLosesNoCommitOfSixVoters(t *testing.T) {
	t.Parallel()
	runSeedsInDomains(t, siteLayouts, rollBackDiskDuringFaults)
}

func TestAdviceNamesTheDomainThatTheQuorumNeeds(t *testing.T) {
	// A capital letter is a voter, and an asterisk a voter with no domain.
	for layout, expected := range map[string]Advice{
		"***":       {Text: "3 of 3 nodes have no failure_domain"},
		"AAA":       {CriticalDomains: []string{"a"}, Text: "two more domains"},
		"AAABBb":    {CriticalDomains: []string{"a"}, RestartDomains: []string{"b"}, Text: "`voter_only: true` in a third domain"},
		"AAaBBbC":   {RestartDomains: []string{"a", "b"}, Text: "until three domains have two each"},
		"AAABC":     {CriticalDomains: []string{"a"}, Text: "until three domains have two each"},
		"AAABBbccc": {CriticalDomains: []string{"a"}, RestartDomains: []string{"b"}, Text: "Start the nodes that are down"},
		"AABBCCc":   {},
	} {
		var nodes []control.NodeInfo
		for index, letter := range splitDomains(layout) {
			domain := strings.Trim(strings.ToLower(letter), "*")
			nodes = append(nodes, control.NodeInfo{ID: control.NodeID(index + 1), FailureDomain: domain, Voter: letter != domain})
		}
		advice := AssessDomains(nodes)
		assert.Equal(t, expected.CriticalDomains, advice.CriticalDomains, layout)
		assert.Equal(t, expected.RestartDomains, advice.RestartDomains, layout)
		assert.Contains(t, advice.Text, expected.Text, layout)
		assert.Equal(t, expected.Text == "", advice.Text == "", layout)
	}
}

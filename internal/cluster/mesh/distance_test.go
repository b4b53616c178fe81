package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// completeRoundTrip gives p a heartbeat whose round trip began at the given tick.
func completeRoundTrip(p *peer, tick int, roundTrip time.Duration) {
	sentAt := media.Instant(time.Duration(tick) * heartbeatInterval)
	p.receiveHeartbeat(sentAt.Add(roundTrip), 1, 2, Heartbeat{EchoProcess: 1, EchoSentAt: sentAt})
}

func TestDistanceOfAnotherSiteIsNoSlowness(t *testing.T) {
	const distant = control.MaxSiteRoundTrip + 10*time.Millisecond
	for name, test := range map[string]struct {
		isInOtherDomain bool
		first, later    time.Duration
		expected        []NodeID
	}{
		"distant site":              {true, distant, distant, nil},
		"same site":                 {false, distant, distant, []NodeID{2}},
		"near site that slows down": {true, time.Millisecond, distant, []NodeID{2}},
		"beyond the limit":          {true, 2 * distant, 2 * distant, []NodeID{2}},
	} {
		peers := []*peer{newPeer(t.Context(), 2, &queueBudget{}), newPeer(t.Context(), 3, &queueBudget{})}
		peers[0].setRole(peerRole{isInOtherDomain: test.isInOtherDomain})
		completeRoundTrip(peers[0], 1, test.first)
		var slow []NodeID
		for tick := range reportAfterTicks {
			completeRoundTrip(peers[0], tick+2, test.later)
			completeRoundTrip(peers[1], tick+2, time.Millisecond)
			slow = new(Mesh).classifyPeers(peers)
		}
		assert.Equal(t, test.expected, slow, name)
	}
}

func TestSuspicionWaitsOneRoundTripLongerUpToTheLimit(t *testing.T) {
	for roundTrip, expectedTicks := range map[time.Duration]int{
		20 * time.Millisecond: suspectAfterTicks + 1, 100 * time.Millisecond: suspectAfterTicks + 3, time.Second: suspectAfterTicks + 3,
	} {
		p, tickCount := newPeer(t.Context(), 2, &queueBudget{}), 0
		for completeRoundTrip(p, 1, roundTrip); p.detector.GetState(true).Reachable; tickCount++ {
			p.advanceTick()
		}
		assert.Equal(t, expectedTicks, tickCount, "round trip %v", roundTrip)
	}
}

func TestSuspicionFollowsTheQueueOnlyBetweenSites(t *testing.T) {
	for isInOtherDomain, expectedTicks := range map[bool]int{false: suspectAfterTicks + 1, true: suspectAfterTicks + 11} {
		p, tickCount := newPeer(t.Context(), 2, &queueBudget{}), 0
		p.setRole(peerRole{isInOtherDomain: isInOtherDomain})
		completeRoundTrip(p, 1, time.Millisecond)
		for completeRoundTrip(p, 2, time.Second); p.detector.GetState(true).Reachable; tickCount++ {
			p.advanceTick()
		}
		assert.Equal(t, expectedTicks, tickCount, "isInOtherDomain %t", isInOtherDomain)
	}
}

func TestReportsOfTheOwnDomainDecideWhetherANodeIsReachable(t *testing.T) {
	reached, lost := nodeReport{{Node: 9, Process: 1, Reachable: true}}, nodeReport{{Node: 9, Process: 1}}
	for name, test := range map[string]struct {
		reports  voterReports
		expected bool
	}{
		"the link to its site is cut":       {voterReports{{lost, lost}, {reached}}, false},
		"one voter has lost its link":       {voterReports{{lost, reached}, {lost}}, true},
		"the own voter has just started":    {voterReports{{nil}, {lost, reached}}, true},
		"no voter has ever heard from node": {voterReports{{nil}, {nil}}, false},
	} {
		assert.Equal(t, test.expected, test.reports.findNode(9).Reachable, name)
	}
}

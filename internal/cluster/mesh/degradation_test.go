package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAMuchSlowerMinorityIsDegraded(t *testing.T) {
	const unreachable = -1
	for name, test := range map[string]struct {
		// delaysMs holds the delay that each node adds to its round trips.
		delaysMs []int
		expected []NodeID
	}{
		"one slow node":             {[]int{0, 200, 0}, []NodeID{2}},
		"this node is slow":         {[]int{200, 0, 0, 0}, []NodeID{1}},
		"two of five":               {[]int{0, 200, 0, 300, 0}, []NodeID{2, 4}},
		"two of four":               {[]int{0, 200, 0, 300}, []NodeID{2}},
		"two of three":              {[]int{0, 200, 300}, nil},
		"uniform overload":          {[]int{300, 200, 250, 400}, nil},
		"a distant site":            {[]int{0, 0, 70}, nil},
		"the majority needs it":     {[]int{0, 200, 0, unreachable}, nil},
		"one down and one slow":     {[]int{0, 200, 0, unreachable, 0}, []NodeID{2}},
		"no third node to judge by": {[]int{0, 200}, nil},
	} {
		states := make([]PeerState, len(test.delaysMs))
		for observer, ownDelay := range test.delaysMs {
			states[observer] = PeerState{Member: Member{Node: NodeID(observer + 1)}, Reachable: ownDelay != unreachable}
			var nodes []NodeID
			var roundTrips []time.Duration
			for index, delay := range test.delaysMs {
				if index != observer && delay != unreachable {
					nodes = append(nodes, NodeID(index+1))
					roundTrips = append(roundTrips, time.Duration(ownDelay+delay)*time.Millisecond)
				}
			}
			for index, node := range nodes {
				if isSlowRoundTrip(roundTrips, index, slowMargin) {
					states[observer].SlowPeers = append(states[observer].SlowPeers, node)
				}
			}
		}
		assert.Equal(t, test.expected, selectDegraded(1, states[0].SlowPeers, states[1:]), name)
	}
}

func TestReportNeedsLastingSlownessAndEndsAfterALoadProbe(t *testing.T) {
	var report slownessReport
	observeTicks := func(count int, isSlow bool) {
		for range count {
			report.observeTick(isSlow, false)
		}
	}
	for range 10 {
		observeTicks(reportAfterTicks-1, true)
		observeTicks(1, false)
	}
	assert.False(t, report.isActive())

	observeTicks(reportAfterTicks, true)
	assert.False(t, report.needsLoadProbe())
	observeTicks(reportTicks-1, false)
	assert.True(t, report.needsLoadProbe())
	observeTicks(1, false)
	assert.False(t, report.isActive())
}

func TestPeerWithPromptHeartbeatsIsSlowIfItsVideoWaits(t *testing.T) {
	for name, test := range map[string]struct {
		// The peer acknowledges half of what enters slowLane, unless that is laneControl.
		slowLane  lane
		pollDelay time.Duration
		expected  []NodeID
	}{
		"urgent lane":  {slowLane: laneUrgent, expected: []NodeID{2}},
		"batched lane": {slowLane: laneBatched, expected: []NodeID{2}},
		"backfill":     {slowLane: laneBulk},
		"slow shard":   {pollDelay: 200 * time.Millisecond, expected: []NodeID{2}},
		"no fault":     {},
	} {
		var tick int64
		peers := []*peer{newPeer(t.Context(), 2, &queueBudget{}), newPeer(t.Context(), 3, &queueBudget{})}
		for _, p := range peers {
			for l := laneUrgent; l < laneCount; l++ {
				p.setOutbound(l, &queueOutput{measureProgress: func() (ackedBytes, enteredBytes int64) {
					if p == peers[0] && l == test.slowLane {
						return tick * 500, tick * 1000
					}
					return tick*1000 - 100, tick * 1000
				}})
			}
		}
		peers[0].receiveHeartbeat(1, 1, 2, Heartbeat{EchoProcess: 1, EchoSentAt: 1, PollDelay: test.pollDelay})
		peers[1].receiveHeartbeat(1, 1, 3, Heartbeat{EchoProcess: 1, EchoSentAt: 1})
		var slow []NodeID
		for tick = 1; tick <= 20; tick++ {
			slow = new(Mesh).classifyPeers(peers)
		}
		assert.Equal(t, test.expected, slow, name)
	}
}

func TestPortSlightlyBelowTheLoadFailsTheLoadProbe(t *testing.T) {
	const probeBytesPerTick = 1000
	peers := []*peer{newPeer(t.Context(), 2, &queueBudget{}), newPeer(t.Context(), 3, &queueBudget{})}
	for _, p := range peers {
		p.receiveHeartbeat(1, 1, 2, Heartbeat{EchoProcess: 1, EchoSentAt: 1})
	}
	var ackedBytes, enteredBytes int64
	peers[0].setOutbound(laneBulk, &queueOutput{measureProgress: func() (int64, int64) { return ackedBytes, enteredBytes }})
	peers[0].slowness.remainingTicks = reportTicks
	runTicks := func(count int, portBytesPerTick int64) (slow []NodeID) {
		for range count {
			if slow = new(Mesh).classifyPeers(peers); peers[0].slowness.needsLoadProbe() {
				enteredBytes += probeBytesPerTick
			}
			ackedBytes = min(ackedBytes+portBytesPerTick, enteredBytes)
		}
		return slow
	}
	for tick := range 10 * reportTicks {
		require.Equal(t, []NodeID{2}, runTicks(1, probeBytesPerTick*90/100), "tick %d", tick)
	}
	assert.Empty(t, runTicks(reportTicks, 2*probeBytesPerTick))
}

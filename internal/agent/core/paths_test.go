package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestPathsMoveToTheOwnerOnlyIfItsAddressAnswers(t *testing.T) {
	const ownerAddress = "owner:1"
	// The owner holds unwatched frames for an extent of 180 ms, which ends with the third batch of 64 ms.
	const unwatchedDelay = 192 * time.Millisecond
	for name, test := range map[string]struct {
		isReachable bool
		demand      media.Demand
		maxDelay    time.Duration
	}{
		"reachable":              {true, media.DemandWatched, 150 * time.Millisecond},
		"unreachable":            {false, media.DemandWatched, 150 * time.Millisecond},
		"reachable, unwatched":   {true, 0, 150*time.Millisecond + unwatchedDelay},
		"unreachable, unwatched": {false, 0, 150*time.Millisecond + unwatchedDelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.owner.Addresses = append([]string{ownerAddress}, f.owner.Key.Addresses...)
			f.owner.OwnerAddress, f.owner.NodeCount, f.owner.Demand = ownerAddress, 4, test.demand
			f.isRelayed = func(d Datagram) bool { return d.Address != ownerAddress }
			if !test.isReachable {
				f.deadAddresses = []string{ownerAddress}
			}
			f.startRun()
			f.advanceTime(time.Second)
			firstIndex := len(f.frames)
			f.advanceTime(3 * time.Second)
			f.isCapturing = false
			f.advanceTime(time.Second)

			for path := range f.delays {
				assert.Equal(t, test.isReachable, f.core.routeDatagram(f.now, path, nil).Address == ownerAddress)
			}
			for _, frame := range f.frames[firstIndex:] {
				assert.Less(t, frame.liveAt.Sub(frame.capturedAt).Abs(), test.maxDelay)
			}
		})
	}
}

func TestPathsFindThePortsThatALoadBalancerSendsToTheOwner(t *testing.T) {
	f := newFixture(t)
	f.owner.NodeCount = 5
	ownerHash := uint32(3)
	f.isRelayed = func(d Datagram) bool { return uint32(d.Port)%5 != ownerHash }
	f.startRun()
	for _, duration := range []time.Duration{2 * time.Second, minSearchInterval + time.Second} {
		f.advanceTime(duration)
		for path := range f.delays {
			assert.False(t, f.isRelayed(f.core.routeDatagram(f.now, path, nil)), "path %d with ownerHash %d", path, ownerHash)
		}
		ownerHash--
	}
	assert.Len(t, f.sessions, 1)
}

func TestSearchesForAnOwnerThatNoPortReachesEnd(t *testing.T) {
	for name, nodeCount := range map[string]int{"owner without queries": 0, "balancer that ignores ports": 3} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.owner.NodeCount, f.payloadSize = max(nodeCount, 2), 20
			if nodeCount == 0 {
				f.config.Observer.OnSession = func(now media.Instant, _ SessionInfo) { f.core.startOwnerSearches(now, &wire.Welcome{}) }
			}
			f.isRelayed = func(Datagram) bool { return true }
			f.startRun()
			f.advanceTime(3 * time.Minute)
			assert.Equal(t, maxFailedSearchCount*len(f.delays)*(queriesPerNode*nodeCount+min(nodeCount, 1)), f.ownerQueryCount)
		})
	}
}

func TestResetOfAPartitionedNodeStallsThePathUntilAProbeIsAcked(t *testing.T) {
	f := newFixture(t)
	f.startRun()
	f.advanceTime(time.Second)
	isPathUsable := func() bool {
		_, isUsable := f.core.sender.GetDataPort(0)
		return isUsable
	}
	port, _ := f.core.sender.GetDataPort(0)
	for _, session := range []wire.SessionID{f.core.session.ID() + 1, f.core.session.ID()} {
		answered := wire.Header{Session: session, Camera: f.owner.Key.Camera}
		f.core.HandleDatagram(f.now, 0, port, wire.AppendReset(nil, answered, wire.ResetPartitioned, 0))
		assert.Equal(t, session != f.core.session.ID(), isPathUsable())
	}
	f.advanceTime(time.Second)
	assert.True(t, isPathUsable())
	assert.Len(t, f.sessions, 1)
}

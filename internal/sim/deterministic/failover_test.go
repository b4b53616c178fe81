package deterministic

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// startLiveCluster returns a simulation in which every camera has been live for a few seconds.
func startLiveCluster(t *testing.T, config Config) *Simulation {
	t.Helper()
	if *seedCount == 1 {
		config.Trace = t.Output()
	}
	s := newSimulation(config)
	s.writeTrace("%+v", config)
	s.runUntil(5*time.Second, func() error { return s.findDegradedCamera(0) })
	s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
	require.NoError(t, s.err)
	s.summary = Summary{}
	s.takePeakPictureAge()
	return s
}

// takePeakPictureAge returns the highest picture age of any viewer since its last call.
func (s *Simulation) takePeakPictureAge() (peak time.Duration) {
	for _, c := range s.cameras {
		peak, c.viewer.peakPictureAge = max(peak, c.viewer.peakPictureAge), 0
	}
	return peak
}

func requireRecovery(t *testing.T, s *Simulation) {
	t.Helper()
	_, err := s.finishRun()
	require.NoError(t, err)
}

// countCamerasOn returns the number of cameras of which n is the owner or the replica.
func (s *Simulation) countCamerasOn(n *node) (count int) {
	for _, c := range s.cameras {
		if members := c.getMemberNodes(); slices.Contains(members[:min(len(members), 2)], n) {
			count++
		}
	}
	return count
}

func TestSingleFaultKeepsEveryViewerLiveWithNoGap(t *testing.T) {
	for name, start := range map[string]func(*Simulation, *node) (end func()){
		"kill":              func(_ *Simulation, n *node) func() { n.killProcess(false); return n.startProcess },
		"power loss":        func(_ *Simulation, n *node) func() { n.killProcess(true); return n.startProcess },
		"pause":             func(_ *Simulation, n *node) func() { return n.pauseProcess() },
		"partition":         func(s *Simulation, n *node) func() { return s.isolateNodes(n) },
		"one-way partition": func(s *Simulation, n *node) func() { return s.cutLinks(n.getLink(s.nodes[1]), n.getLink(s.nodes[2])) },
		"partial partition": func(s *Simulation, n *node) func() { return s.cutLinks(n.getLink(s.nodes[1]), s.nodes[1].getLink(n)) },
		"false suspicion":   (*Simulation).loseHeartbeats,
	} {
		for landing, isLoadBalanced := range map[string]bool{"direct": false, "load balanced": true} {
			t.Run(name+"/"+landing, func(t *testing.T) {
				t.Parallel()
				s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 6, IsLoadBalanced: isLoadBalanced})
				end := start(s, s.nodes[0])
				s.runFor(3 * time.Second)
				assert.Equal(t, name == "partial partition", s.summary.EpochChanges == 0)
				end()
				s.runFor(6 * time.Second)
				peak := s.takePeakPictureAge()
				t.Logf("peak picture age %d ms, %d gaps", peak.Milliseconds(), s.summary.Gaps)
				assert.Less(t, peak, 1500*time.Millisecond)
				assert.Zero(t, s.summary.Gaps)
				assert.NotZero(t, s.countCamerasOn(s.nodes[0]), "load returns to the node")
				requireRecovery(t, s)
			})
		}
	}
}

func TestUnwritableNodeHandsOverWithNoGap(t *testing.T) {
	for name, getCounter := range map[string]func(*disk) *int{
		"stalled":       func(d *disk) *int { return &d.stalls },
		"full":          func(d *disk) *int { return &d.fullFaults },
		"failing fsync": func(d *disk) *int { return &d.syncFaults },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 3})
			raiseCounters(getCounter(&s.nodes[0].disk))
			s.runFor(7 * time.Second)
			assert.Zero(t, s.countCamerasOn(s.nodes[0]))
			assert.Less(t, s.takePeakPictureAge(), time.Second)
			assert.Zero(t, s.summary.Gaps)
			requireRecovery(t, s)
		})
	}
}

func TestLiveVideoGoesOnUnacknowledgedWhenEveryDiskIsFull(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 3})
	freeSpace := raiseCounters(&s.nodes[0].disk.fullFaults, &s.nodes[1].disk.fullFaults, &s.nodes[2].disk.fullFaults)
	s.runFor(2 * time.Second)
	before := s.summary
	s.runFor(4 * time.Second)
	assert.Equal(t, before.AcknowledgedFrames, s.summary.AcknowledgedFrames)
	assert.Equal(t, before.EpochChanges, s.summary.EpochChanges)
	assert.Less(t, s.takePeakPictureAge(), 1500*time.Millisecond)
	freeSpace()
	requireRecovery(t, s)
}

func TestStreamsGoOnWithoutQuorum(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 3})
	restoreQuorum := raiseCounters(&s.control.outages)
	// Both of these would seal a working pair if the read did not come first.
	s.nodes[0].setDraining(true)
	s.cameras[0].rotateKey()
	s.runFor(7 * time.Second)
	assert.Less(t, s.takePeakPictureAge(), 600*time.Millisecond)
	assert.Greater(t, s.summary.AcknowledgedFrames, uint64(3*60))
	restoreQuorum()
	requireRecovery(t, s)
}

func TestTakeoverOfAPairThatDiesBeforeItsCommitIsFinishedByAnotherNode(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 5, DomainCount: 2, CameraCount: 1})
	members := s.cameras[0].getMemberNodes()
	s.onCommitRequest = func(committer *node) {
		raiseCounters(&committer.controlOutages)
		committer.killProcess(true)
	}
	members[0].killProcess(true)
	faultAt := s.now
	s.runUntil(4*time.Second, func() error { return s.findDegradedCamera(faultAt) })
	assert.Nil(t, members[1].process)
	assert.EqualValues(t, 1, s.summary.UnsealedEpochs)
	members[0].startProcess()
	requireRecovery(t, s)
}

func TestRevocationThatDiesBeforeItsCommitDoesNotStopTheCamera(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
	c := s.cameras[0]
	s.onCommitRequest = func(committer *node) {
		raiseCounters(&committer.controlOutages)
		committer.killProcess(true)
	}
	for _, n := range s.nodes {
		if !c.getRecord().HasNode(n.info.ID) {
			n.process.coordinator.SubmitEdit(n.process.getNow(), c.id, record.Revoke(s.getClusterTime()), func(*record.Record, error) {})
		}
	}
	s.runFor(2 * time.Second)
	assert.False(t, c.getRecord().Revoked)
	assert.Zero(t, s.summary.EpochChanges)
	assert.Zero(t, s.summary.Gaps)
	requireRecovery(t, s)
}

func TestTwoTakeoversInARowLeaveNoEpochRunning(t *testing.T) {
	// With a standby, the second takeover needs the first owner's promise or its replacement.
	for domainCount, interval := range map[int]time.Duration{2: time.Second, 5: 3 * time.Second} {
		s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 5, DomainCount: domainCount, CameraCount: 1})
		c := s.cameras[0]
		for _, member := range c.getMemberNodes()[:2] {
			require.Equal(t, member.info.ID, c.serving.Owner.Node)
			s.loseHeartbeats(member)
			s.runFor(interval)
			assert.False(t, c.getRecord().HasNode(member.info.ID))
		}
		assert.EqualValues(t, 2, len(c.configurations)-1)
		assert.Zero(t, s.summary.UnsealedEpochs)
		requireRecovery(t, s)
	}
}

func TestRevocationStaysPendingWhileTwoMembersAreCutOff(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 5, CameraCount: 1})
	c := s.cameras[0]
	members := c.getMemberNodes()[:2]
	c.agent.onlyEdge = members[0] // An agent that also reaches other nodes keeps leaving the pair for them.
	heal := s.isolateNodes(members...)
	c.revokeKey(func() { s.scheduleAfter(time.Second, c.rotateKey) })
	s.runFor(5 * time.Second)
	assert.True(t, c.getRecord().Revoked)
	assert.Zero(t, s.summary.Revocations)
	assert.Greater(t, s.summary.AcknowledgedFrames, uint64(40), "the isolated pair is still running")
	heal()
	c.agent.onlyEdge = nil
	s.runFor(time.Second)
	assert.EqualValues(t, 1, s.summary.Revocations)
	requireRecovery(t, s)
}

func TestLossOfAFailureDomainLeavesEveryCameraItsOtherMembers(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 8, DomainCount: 4, CameraCount: 16})
	for _, n := range s.nodes {
		if n.info.FailureDomain == "0" {
			n.killProcess(true)
		}
	}
	s.runFor(3 * time.Second)
	assert.Zero(t, s.summary.UnsealedEpochs)
	for _, c := range s.cameras {
		assert.Equal(t, 3, countDistinct(c.getMemberNodes(), (*node).getDomain))
	}
	requireRecovery(t, s)
}

func TestRollingRestartCausesNoGap(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 6})
	for _, n := range s.nodes {
		previous := n.process
		n.stopGracefully(n.startProcess)
		s.runFor(2 * time.Second)
		assert.NotSame(t, previous, n.process)
	}
	assert.Zero(t, s.summary.Gaps)
	assert.Less(t, s.takePeakPictureAge(), time.Second)
	requireRecovery(t, s)
}

func TestIdleCamerasHoldNoReplicationMemory(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 3})
	s.scheduleAfter(time.Second, s.isolateNodes(s.nodes[0]))
	s.scheduleAfter(2*time.Second, raiseCounters(&s.cameras[0].agent.outages))
	s.runFor(3 * time.Second)
	for _, c := range s.cameras {
		c.isCapturing = false
	}
	s.runFor(20 * time.Second)
	for _, n := range s.nodes {
		for _, sh := range n.process.shards.Shards() {
			assert.Zero(t, sh.Statistics().Replication.MemoryBytes)
		}
	}
	require.NoError(t, s.err)
}

func TestEarlierStallsDoNotDelayTheFailoverOfWatchedCameras(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 6})
	for range 2 {
		s.scheduleAfter(1100*time.Millisecond, s.nodes[0].pauseProcess())
		s.scheduleAfter(1100*time.Millisecond, s.nodes[1].pauseProcess())
		s.runFor(3 * time.Second)
	}
	s.takePeakPictureAge()
	s.summary = Summary{}
	s.scheduleAfter(4*time.Second, s.nodes[0].pauseProcess())
	s.runFor(5 * time.Second)
	assert.NotZero(t, s.summary.EpochChanges)
	assert.Less(t, s.takePeakPictureAge(), 1200*time.Millisecond)
	assert.Zero(t, s.summary.Gaps)
	requireRecovery(t, s)
}

func TestDegradedNodeHandsOverWithNoGapAndReturns(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 6})
	restore := s.degradeNode(s.nodes[0])
	s.runFor(2 * time.Second)
	assert.Zero(t, s.countCamerasOn(s.nodes[0]))
	restore()
	s.runFor(5 * time.Second)
	assert.NotZero(t, s.countCamerasOn(s.nodes[0]))
	assert.Less(t, s.takePeakPictureAge(), 1500*time.Millisecond)
	assert.Zero(t, s.summary.Gaps)
	requireRecovery(t, s)
}

func TestAudioHasNoGapAndBothVideoRatesStayLiveThroughAFailover(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 9, HasFurtherTracks: true})
	s.nodes[0].killProcess(true)
	s.runFor(3 * time.Second)
	for _, series := range []media.Series{media.SeriesMain, media.SeriesLow, media.SeriesAudio} {
		assert.NotZero(t, s.summary.DeliveredFrames[series], "series %d", series)
	}
	assert.Zero(t, s.summary.Gaps[media.SeriesAudio])
	assert.Less(t, s.takePeakPictureAge(), 1500*time.Millisecond)
	requireRecovery(t, s)
}

// With a standby, an agent that misses the last node may still have it replaced by a promise.
func TestNodesThatStallTogetherAndReturnApartLoseNoMembership(t *testing.T) {
	for _, domainCount := range []int{2, 3} {
		s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, DomainCount: domainCount, CameraCount: 6})
		s.scheduleAfter(700*time.Millisecond, s.nodes[0].pauseProcess())
		s.scheduleAfter(820*time.Millisecond, s.nodes[1].pauseProcess())
		s.runFor(3 * time.Second)
		assert.Zero(t, s.sumStatistics(func(v coordinator.Statistics) uint64 {
			return v.Changes[coordinator.ReasonTakeover] + v.Changes[coordinator.ReasonReplacement]
		}), "%d domains", domainCount)
		requireRecovery(t, s)
	}
}

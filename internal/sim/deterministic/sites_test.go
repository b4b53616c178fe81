package deterministic

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// newSiteConfig returns three sites and three subclusters of four nodes. Any one subcluster has two of the six voters.
func newSiteConfig(cameraCount int) Config {
	return Config{
		Seed: *firstSeed, NodeCount: 12, SubclusterCount: 3, DomainCount: 3, SiteRoundTrip: 20 * time.Millisecond, CameraCount: cameraCount,
		ViewersFollowQuorum: true,
	}
}

func (s *Simulation) countBySubcluster() map[control.SubclusterID]int {
	counts := map[control.SubclusterID]int{}
	for _, current := range s.control.records {
		if current.IsAssigned() {
			counts[current.Subcluster]++
		}
	}
	return counts
}

func (s *Simulation) sumStatistics(getValue func(coordinator.Statistics) uint64) (sum uint64) {
	for _, n := range s.nodes {
		if n.process != nil {
			sum += getValue(n.process.coordinator.Statistics())
		}
	}
	return sum
}

// claimCameras registers count cameras with no agent, and has two random running nodes claim each within duration.
func (s *Simulation) claimCameras(count int, duration time.Duration) {
	for range count {
		added := record.New(media.CameraID(len(s.control.records)+1), [32]byte{})
		s.control.swapRecord(added)
		s.scheduleAfter(time.Second/2+s.drawDuration(0, duration), func() {
			running := s.filterNodes((*node).isRunning)
			for range 2 {
				running[s.random.IntN(len(running))].process.outputs.HandleReport(coordinator.Report{Record: added, Spool: 1})
			}
		})
	}
	s.runFor(duration + 2*time.Second)
}

func TestSiteFaultKeepsEveryViewerLiveWithNoGap(t *testing.T) {
	for _, f := range siteFaults[:3] {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			s := startLiveCluster(t, newSiteConfig(12))
			end := f.start(s, s.drawNode())
			s.runFor(4 * time.Second)
			assert.NotZero(t, s.summary.EpochChanges)
			assert.Zero(t, s.summary.UnsealedEpochs+s.summary.Evacuations)
			assert.Zero(t, s.summary.Gaps)
			assert.Less(t, s.takePeakPictureAge(), 1500*time.Millisecond)
			end()
			requireRecovery(t, s)
		})
	}
}

func TestCamerasStayLiveAcrossACutSiteLink(t *testing.T) {
	s := startLiveCluster(t, newSiteConfig(12))
	heal := s.cutBetween(s.listSiteNodes(s.nodes[0]), s.listSiteNodes(s.nodes[1]))
	s.runFor(3 * time.Second)
	s.takePeakPictureAge()
	s.runFor(3 * time.Second)
	assert.Less(t, s.takePeakPictureAge(), time.Second)
	assert.Zero(t, s.summary.UnsealedEpochs+s.summary.Evacuations)
	heal()
	requireRecovery(t, s)
}

func TestViewersAndEdgesElsewhereNeedNoWatchForATakeover(t *testing.T) {
	config := newSiteConfig(1)
	config.IsLoadBalanced = true
	s := startLiveCluster(t, config)
	c := s.cameras[0]
	outside := s.filterNodes(func(n *node) bool { return n.info.Subcluster != c.getRecord().Subcluster })
	c.viewer.connectToNode(outside[0])
	c.viewer.ignoresRedirects = true
	s.runFor(time.Second)
	resumeWatches := stallWatches(s.nodes)
	for range 2 {
		c.getMemberNodes()[0].killProcess(true)
		s.runFor(3 * time.Second)
	}
	assert.Len(t, slices.Compact(slices.Sorted(maps.Values(c.owners))), 3)
	assert.Equal(t, outside[0].process.self, c.viewer.process.self)
	assert.Less(t, c.viewer.getPictureAge(), time.Second/2)
	assert.Zero(t, s.summary.Gaps)
	resumeWatches()
	requireRecovery(t, s)
}

func TestOutsideEdgeRelaysWithoutAnyVoter(t *testing.T) {
	config := Config{Seed: *firstSeed, NodeCount: 24, SubclusterCount: 2, DomainCount: 3, CameraCount: 8}
	s := startLiveCluster(t, config)
	isVoter := func(n *node) bool { return n.info.Voter }
	c := s.cameras[slices.IndexFunc(s.cameras, func(c *camera) bool { return !slices.ContainsFunc(c.getMemberNodes(), isVoter) })]
	outside := s.filterNodes(func(n *node) bool { return !n.info.Voter && n.info.Subcluster != c.getRecord().Subcluster })
	for _, other := range s.cameras {
		other.agent.outages++
		other.viewer.connectToNode(s.filterNodes(func(n *node) bool { return !n.info.Voter && n.info.Subcluster == other.getRecord().Subcluster })[0])
	}
	s.killNodes(s.filterNodes(isVoter), true)
	s.runFor(3*linkIdleTimeout + time.Second)
	c.agent.outages, c.agent.onlyEdge = 0, outside[0]
	c.viewer.connectToNode(outside[1])
	s.runFor(5 * time.Second)
	assert.Less(t, c.viewer.getPictureAge(), time.Second)
	require.NoError(t, s.err)
}

func TestCamerasLeaveASubclusterThatCannotServe(t *testing.T) {
	for _, f := range siteFaults[4:] {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			s := startLiveCluster(t, newSiteConfig(9))
			failed := s.nodes[4].info.Subcluster
			affectedCount := s.countBySubcluster()[failed]
			require.NotZero(t, affectedCount)
			end := f.start(s, s.nodes[4])
			s.runFor(time.Second + time.Second/2)
			assert.Zero(t, s.summary.UnsealedEpochs, "a short fault moves nothing")
			s.runUntil(8*time.Second, func() error {
				if count := s.countBySubcluster()[failed]; count > 0 {
					return fmt.Errorf("subcluster %d has %d cameras", failed, count)
				}
				return nil
			})
			since := s.now
			s.runUntil(3*time.Second, func() error { return s.findDegradedCamera(since) })
			require.NoError(t, s.err)
			end()
			s.runFor(5 * time.Second)
			assert.EqualValues(t, affectedCount, s.summary.Evacuations, "each camera moves once, and none returns")
			requireRecovery(t, s)
		})
	}
}

func TestOfflineCamerasLeaveOnlyADrainedSubcluster(t *testing.T) {
	s := newSimulation(newSiteConfig(0))
	s.claimCameras(300, time.Second)
	before := s.countBySubcluster()
	restart := s.killNodes(s.listSubclusterNodes(s.nodes[4]), true)
	s.runFor(5 * time.Second)
	restart()
	s.runUntil(5*time.Second, s.findUnservedCamera)
	assert.Equal(t, before, s.countBySubcluster())

	drainNodes(s.listSubclusterNodes(s.nodes[8]))
	s.runFor(5 * time.Second)
	require.NoError(t, s.findUnservedCamera())
	after := s.countBySubcluster()
	assert.Zero(t, after[2])
	assert.InDelta(t, after[0], after[1], 30)
	require.NoError(t, s.err)
}

func TestNewCamerasJoinTheSubclusterWithMostRoom(t *testing.T) {
	s := newSimulation(newSiteConfig(0))
	restart := s.killNodes(s.listSubclusterNodes(s.nodes[4]), false)
	s.claimCameras(400, time.Second)
	require.NoError(t, s.findUnservedCamera())
	assert.InDelta(t, 200, s.countBySubcluster()[0], 10)
	assert.InDelta(t, 200, s.countBySubcluster()[2], 10)
	restart()
	s.runFor(2 * time.Second)
	s.claimCameras(150, time.Second)
	assert.Equal(t, 150, s.countBySubcluster()[1])
	s.claimCameras(650, 2*time.Second)
	for _, count := range s.countBySubcluster() {
		assert.InDelta(t, 400, count, 20)
	}
	for _, current := range s.control.records {
		assert.NotEqual(t, s.getNode(current.Owner.Node).info.FailureDomain, s.getNode(current.Replica.Node).info.FailureDomain)
		assert.Len(t, current.ListFootageSubclusters(), 1)
	}
	require.NoError(t, s.err)
}

func TestWorkFollowsTheAffectedCamerasAndNotTheFleet(t *testing.T) {
	const assignedCount, registeredCount = 1200, 20_000
	s := newSimulation(newSiteConfig(0))
	s.claimCameras(assignedCount, time.Second)
	for id := range media.CameraID(registeredCount) {
		s.control.swapRecord(record.New(assignedCount+1+id, [32]byte{}))
	}
	s.runFor(6 * time.Second)
	countEvaluations := func() uint64 { return s.sumStatistics(func(v coordinator.Statistics) uint64 { return v.Evaluations }) }
	countAnnouncements := func() uint64 {
		return s.sumStatistics(func(v coordinator.Statistics) uint64 { return v.Announcements })
	}
	assert.EqualValues(t, 3*assignedCount, s.sumStatistics(func(v coordinator.Statistics) uint64 { return uint64(v.TrackedCameras) }))

	evaluationCount := countEvaluations()
	s.runFor(11 * time.Second)
	assert.Equal(t, evaluationCount, countEvaluations(), "a steady cluster evaluates nothing")

	s.summary.EpochChanges = 0
	announcementCount := countAnnouncements()
	s.pauseNodes(s.listSiteNodes(s.nodes[2]))
	s.runFor(5 * time.Second)
	changeCount := s.summary.EpochChanges
	assert.InEpsilon(t, assignedCount/3, changeCount, 0.3, "only a new owner writes")
	assert.Equal(t, announcementCount, countAnnouncements(), "a takeover by promise needs no announcement")
	// Each node evaluates each record that its watch delivers, and the two surviving members each of their cameras.
	assert.Less(t, countEvaluations()-evaluationCount, changeCount*uint64(2*len(s.nodes))+2*assignedCount)
	assert.Zero(t, s.sumStatistics(func(v coordinator.Statistics) uint64 { return v.Changes[coordinator.ReasonEvacuation] }))
	assert.False(t, slices.ContainsFunc(s.control.log, func(r *record.Record) bool { return len(r.Unsealed) > 0 }))
	require.NoError(t, s.err)
}

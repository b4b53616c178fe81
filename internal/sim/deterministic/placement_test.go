package deterministic

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// startClaimedCluster returns a cluster with cameraCount cameras that have no agents. Each was claimed
// by three nodes at once, as a Hello on three paths does, within one second.
func startClaimedCluster(t *testing.T, nodeCount, cameraCount int) *Simulation {
	t.Helper()
	s := newSimulation(Config{Seed: *firstSeed, NodeCount: nodeCount})
	for index := range media.CameraID(cameraCount) {
		s.control.swapRecord(record.New(index+1, [32]byte{}))
		s.scheduleAfter(s.drawDuration(500*time.Millisecond, 1500*time.Millisecond), func() {
			for range 3 {
				p := s.drawNode().process
				p.outputs.HandleReport(coordinator.Report{Record: record.New(index+1, [32]byte{}), Spool: 1})
			}
		})
	}
	s.runFor(2 * time.Second)
	require.NoError(t, s.findUnservedCamera())
	return s
}

func (s *Simulation) isLost(member mesh.Member) bool {
	return member.Node == 0 || !s.getNode(member.Node).isRunning() || s.getNode(member.Node).process.self != member
}

// getRoles returns the stored configuration at the highest epoch that a running member has promised.
func (s *Simulation) getRoles(stored *record.Record) record.Configuration {
	for _, member := range stored.ListMembers() {
		if !s.isLost(member) {
			if known := s.getNode(member.Node).process.coordinator.Lookup(stored.Camera); known != nil {
				stored = stored.AtEpoch(known.Epoch)
			}
		}
	}
	return stored.Configuration
}

// findUnservedCamera describes a camera that lacks a running owner or a second running member.
func (s *Simulation) findUnservedCamera() error {
	for _, stored := range s.control.records {
		if roles := s.getRoles(stored); s.isLost(roles.Owner) || s.isLost(roles.Replica) && s.isLost(roles.Standby) {
			return fmt.Errorf("camera %d has %v", stored.Camera, roles)
		}
	}
	return nil
}

func assertBalanced(t *testing.T, s *Simulation, tolerance float64) {
	t.Helper()
	owned, replicated := make([]float64, len(s.nodes)), make([]float64, len(s.nodes))
	for _, current := range s.control.records {
		owned[s.getRoles(current).Owner.Node-1]++
		replicated[s.getRoles(current).Replica.Node-1]++
	}
	t.Logf("owned %v, replicated %v, %d epoch changes", owned, replicated, s.summary.EpochChanges)
	mean := float64(len(s.control.records)) / float64(len(s.nodes))
	for index := range s.nodes {
		assert.InEpsilon(t, mean, owned[index], tolerance)
		assert.InEpsilon(t, mean, replicated[index], tolerance)
	}
	require.NoError(t, s.err)
}

func TestConcurrentClaimsAreBalancedAndNeverMoved(t *testing.T) {
	for _, size := range [][2]int{{3, 60}, {3, 300}, {8, 800}} {
		s := startClaimedCluster(t, size[0], size[1])
		s.runFor(10 * time.Second)
		assertBalanced(t, s, 0.15)
		assert.EqualValues(t, size[1], s.summary.EpochChanges)
	}
}

func TestLoadSpreadsBackToAReturnedNodeAndThenStops(t *testing.T) {
	for _, size := range [][2]int{{3, 200}, {8, 800}} {
		s := startClaimedCluster(t, size[0], size[1])
		s.nodes[0].killProcess(true)
		s.runUntil(600*time.Millisecond, s.findUnservedCamera)
		s.nodes[0].startProcess()
		s.summary.EpochChanges = 0
		s.runFor(17 * time.Second) // The ended process is replaced after 2 s, and only then can load move.
		assertBalanced(t, s, 0.15)
		moveCount := s.summary.EpochChanges
		assert.Less(t, int(moveCount), 8*size[1]/size[0],
			"each camera that the node should own costs seven: a takeover, three replacements, and three moves back")
		s.runFor(5 * time.Second)
		assert.Equal(t, moveCount, s.summary.EpochChanges)
	}
}

func TestWholeClusterRestartReassignsEveryCamera(t *testing.T) {
	s := startClaimedCluster(t, 8, *restartCameraCount)
	s.killCluster()()
	restartedAt := s.now
	s.summary.EpochChanges = 0
	s.runUntil(3*time.Second, s.findUnservedCamera)
	t.Logf("every camera has a running pair %v after the first node could start", s.now.Sub(restartedAt))
	assertBalanced(t, s, 0.15)
	assert.Zero(t, s.summary.UnsealedEpochs)
}

func TestRepeatedFalseSuspicionsAreDamped(t *testing.T) {
	s := startClaimedCluster(t, 4, 100)
	stallEachNode := func() {
		for _, n := range s.nodes {
			s.scheduleAfter(700*time.Millisecond, n.pauseProcess())
			s.runFor(time.Second)
		}
	}
	for range 5 {
		stallEachNode()
	}
	t.Logf("%d epoch changes before damping took effect", s.summary.EpochChanges-100)
	s.summary.EpochChanges = 0
	for range 10 {
		stallEachNode()
	}
	assert.Zero(t, s.summary.EpochChanges)

	s.runFor(time.Minute)
	s.nodes[0].killProcess(true)
	s.runUntil(600*time.Millisecond, s.findUnservedCamera)
	require.NoError(t, s.err, "a real failure is handled at full speed once the damping has decayed")
}

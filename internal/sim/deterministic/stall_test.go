package deterministic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/replication"
)

// startReportingCluster is startClaimedCluster for cameras of which a tenth are watched, three tenths only stream, and the
// rest are idle. Their members report that status in the place of the shards.
func startReportingCluster(t *testing.T, nodeCount, cameraCount int) *Simulation {
	s := startClaimedCluster(t, nodeCount, cameraCount)
	for _, n := range s.nodes {
		p, handleReport := n.process, n.process.outputs.HandleReport
		p.outputs.HandleReport = func(report coordinator.Report) {
			if report.Status.IsActive = isStreaming(report.Record.Camera); isWatched(report.Record.Camera) {
				report.Status.Demand = media.DemandWatched
			}
			handleReport(report)
		}
		for id := range media.CameraID(cameraCount) {
			if current := p.coordinator.Lookup(id + 1); current.HasMember(p.self) {
				p.outputs.HandleReport(coordinator.Report{Record: current, Status: replication.Status{IsSynchronized: true}})
			}
		}
	}
	s.runFor(3 * time.Second)
	s.summary = Summary{}
	return s
}

func isWatched(camera media.CameraID) bool   { return camera%10 == 0 }
func isStreaming(camera media.CameraID) bool { return camera%10 < 4 }

// countKindsOn returns the numbers of watched, other streaming and idle cameras of which n is the owner or the replica.
func (s *Simulation) countKindsOn(n *node) (watched, streaming, idle int) {
	for id, current := range s.control.records {
		switch roles := s.getRoles(current); {
		case roles.Owner.Node != n.info.ID && roles.Replica.Node != n.info.ID:
		case isWatched(id):
			watched++
		case isStreaming(id):
			streaming++
		default:
			idle++
		}
	}
	return watched, streaming, idle
}

func TestUnwatchedCamerasLeaveADegradedNodeOnlyAfterLastingTrouble(t *testing.T) {
	s := startReportingCluster(t, 6, 600)
	slow := s.nodes[0]
	_, streamingCount, idleCount := s.countKindsOn(slow)
	restore := s.degradeNode(slow)
	s.runFor(time.Second)
	watched, _, _ := s.countKindsOn(slow)
	assert.Zero(t, watched)
	s.runFor(6 * time.Second)
	_, streaming, _ := s.countKindsOn(slow)
	assert.Equal(t, streamingCount, streaming)
	s.runFor(3 * time.Second)
	_, streaming, idle := s.countKindsOn(slow)
	assert.Zero(t, streaming)
	assert.Equal(t, idleCount, idle)
	restore()
	require.NoError(t, s.err)
}

// The pattern is that of a virtual machine that lost most of its CPU time: degraded for 5 s, and then not for 4 s.
func TestNodeThatKeepsBeingDegradedLosesEachCameraOnce(t *testing.T) {
	const cameraCount = 2400
	s := startReportingCluster(t, 12, cameraCount)
	watched, streaming, _ := s.countKindsOn(s.nodes[0])
	for id, current := range s.control.records {
		if isWatched(id) && current.Standby.Node == s.nodes[0].info.ID {
			watched++
		}
	}
	logLength := len(s.control.log)
	for range 6 {
		restore := s.degradeNode(s.nodes[0])
		s.runFor(5 * time.Second)
		restore()
		s.runFor(4 * time.Second)
	}
	t.Logf("%d epoch changes, %d record writes", s.summary.EpochChanges, len(s.control.log)-logLength)
	assert.InEpsilon(t, watched+streaming, s.summary.EpochChanges, 0.1)
	s.runFor(2 * time.Minute)
	assertBalanced(t, s, 0.25)
}

func TestViewerEndsTheDampingOfItsCamerasTakeover(t *testing.T) {
	s := startClaimedCluster(t, 4, 40)
	for range 3 { // These false suspicions raise the damping to its limit. No proposal or commit can follow them.
		s.scheduleAfter(1400*time.Millisecond, s.nodes[0].pauseProcess())
		s.scheduleAfter(1600*time.Millisecond, raiseCounters(&s.control.outages))
		for _, n := range s.nodes {
			n.process.losesAnnouncements = true
		}
		s.runFor(2 * time.Second)
	}
	for _, n := range s.nodes {
		n.process.losesAnnouncements = false
	}
	var orphaned []media.CameraID
	for id := range media.CameraID(40) {
		if s.control.records[id+1].Owner.Node == 1 {
			orphaned = append(orphaned, id+1)
		}
	}
	s.nodes[0].killProcess(true)
	s.runFor(time.Second / 2)
	for index, n := range s.nodes[1:] {
		n.process.hub.NewViewer(func() {}).AddSubscription(n.process.getNow(), 0, fanout.Subscription{Camera: orphaned[index]})
	}
	s.runFor(time.Second / 5)
	for index, id := range orphaned {
		assert.Equal(t, index >= 3, s.getRoles(s.control.records[id]).Owner.Node == 1, "camera %d at index %d has %v", id, index, s.control.records[id].Configuration)
	}
	require.NoError(t, s.err)
}

func TestStallingHostsMoveFewCameras(t *testing.T) {
	const cameraCount = 900
	s := startReportingCluster(t, 9, cameraCount)
	logLength := len(s.control.log)
	for _, n := range s.nodes[3:] {
		// Stalls of 30 to 600 ms, of which most are short, take a quarter of the time.
		for at := time.Duration(0); at < 30*time.Second; {
			duration := 30*time.Millisecond + time.Duration(float64(570*time.Millisecond)*s.random.Float64()*s.random.Float64())
			at += s.drawDuration(0, time.Second)
			s.scheduleAfter(at, func() { s.scheduleAfter(duration, n.pauseProcess()) })
			at += duration
		}
	}
	s.runFor(32 * time.Second)
	t.Logf("%d epoch changes, %d record writes", s.summary.EpochChanges, len(s.control.log)-logLength)
	assert.Less(t, int(s.summary.EpochChanges), cameraCount)
	require.NoError(t, s.findUnservedCamera())
	require.NoError(t, s.err)
}

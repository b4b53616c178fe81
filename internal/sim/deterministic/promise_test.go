package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership/record"
)

// findLostMember describes a camera that lacks a third member, or has one that is not running.
func (s *Simulation) findLostMember() error {
	for _, c := range s.cameras {
		if current := c.getRecord(); !current.HasStandby() || slices.ContainsFunc(current.ListMembers(), s.isLost) {
			return fmt.Errorf("camera %d has %v", c.id, current.Configuration)
		}
	}
	return nil
}

// startThreeMemberCluster is startLiveCluster with a standby for every camera.
func startThreeMemberCluster(t *testing.T, config Config) *Simulation {
	t.Helper()
	s := startLiveCluster(t, config)
	s.runUntil(20*time.Second, s.findLostMember)
	s.runFor(time.Second)
	require.NoError(t, s.err)
	s.summary = Summary{}
	s.takePeakPictureAge()
	return s
}

func (s *Simulation) countPendingFrames() (count int) {
	for _, c := range s.cameras {
		count += c.agent.core.PendingFrames()
	}
	return count
}

func TestTwoSurvivingMembersServeWhenMostNodesHaveFailed(t *testing.T) {
	s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 5, CameraCount: 1, ViewersFollowQuorum: true})
	c := s.cameras[0]
	survivors := c.getMemberNodes()[1:]
	restart := s.killNodes(s.filterNodes(func(n *node) bool { return !slices.Contains(survivors, n) }), true)
	s.runFor(10 * time.Second)
	require.NoError(t, s.findDegradedCamera(s.now.Add(-time.Second)))
	assert.EqualValues(t, 1, s.summary.PromisedEpochs)
	assert.Less(t, s.countPendingFrames(), int(2*time.Second/frameInterval))
	restart()
	requireRecovery(t, s)
}

func TestOneCutLinkMovesNoCamera(t *testing.T) {
	for name, roles := range map[string][2]int{"owner and replica": {0, 1}, "owner and standby": {0, 2}, "replica and standby": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
			c := s.cameras[0]
			members, epoch := c.getMemberNodes(), c.serving.Epoch
			heal := s.cutBetween(members[roles[0]:][:1], members[roles[1]:][:1])
			s.runFor(8 * time.Second)
			assert.Equal(t, epoch, c.serving.Epoch)
			assert.Zero(t, s.summary.Gaps)
			assert.Less(t, s.takePeakPictureAge(), 1500*time.Millisecond)
			assert.Less(t, s.countPendingFrames(), int(2*time.Second/frameInterval))
			heal()
			requireRecovery(t, s)
		})
	}
}

func TestStalledReplicaDelaysNoPicture(t *testing.T) {
	s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 4, CameraCount: 1})
	c := s.cameras[0]
	members := c.getMemberNodes()
	c.agent.onlyEdge = members[0]
	c.viewer.connectToNode(members[0])
	s.runFor(2 * time.Second)
	s.takePeakPictureAge()
	s.runFor(time.Second)
	steadyAge := s.takePeakPictureAge()
	resume := members[1].pauseProcess()
	s.runFor(5 * time.Second)
	assert.LessOrEqual(t, s.takePeakPictureAge(), steadyAge+2*frameInterval, "a lost packet costs that much")
	assert.Less(t, s.countPendingFrames(), int(2*time.Second/frameInterval))
	resume()
	requireRecovery(t, s)
}

func TestReservationIsRenewedWhileOwnersKeepBeingSuspected(t *testing.T) {
	s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
	c := s.cameras[0]
	for range 2 * record.ReservedEpochCount {
		owner := c.getMemberNodes()[0]
		endSuspicion := s.loseHeartbeats(owner)
		s.runFor(time.Second)
		assert.NotEqual(t, owner.info.ID, c.serving.Owner.Node)
		endSuspicion()
		s.runFor(time.Second)
	}
	assert.Zero(t, s.summary.Gaps)
	assert.Zero(t, s.summary.UnsealedEpochs)
	requireRecovery(t, s)
}

func TestRevocationNeedsAllButOneMember(t *testing.T) {
	for _, roles := range [][]int{{0}, {1}, {2}, {0, 1}, {0, 2}, {1, 2}} {
		t.Run(fmt.Sprint("unreachable ", roles), func(t *testing.T) {
			t.Parallel()
			s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 5, CameraCount: 1})
			c := s.cameras[0]
			var unreachable []*node
			for _, role := range roles {
				unreachable = append(unreachable, c.getMemberNodes()[role])
			}
			heal := s.isolateNodes(unreachable...)
			c.revokeKey(func() { s.scheduleAfter(time.Second, c.rotateKey) })
			s.runFor(time.Second)
			assert.Equal(t, len(roles) == 1, s.summary.Revocations == 1)
			s.runFor(4 * time.Second)
			assert.Equal(t, len(roles) == 1, s.summary.Revocations == 1)
			heal()
			s.runFor(time.Second)
			assert.EqualValues(t, 1, s.summary.Revocations)
			requireRecovery(t, s)
		})
	}
}

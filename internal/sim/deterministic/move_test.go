package deterministic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMovingCamerasStayLiveIfTheQuorumIsLostBeforeTheCommit(t *testing.T) {
	for _, isRebalance := range []bool{false, true} {
		s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 4, CameraCount: 8})
		freeSpace := raiseCounters(&s.nodes[0].disk.fullFaults)
		if isRebalance {
			s.runFor(3 * time.Second)
			freeSpace()
		}
		var restoreQuorum func()
		s.onCommitRequest = func(*node) { restoreQuorum = raiseCounters(&s.control.outages) }
		s.runFor(8 * time.Second)
		require.NotNil(t, restoreQuorum)
		assert.Less(t, s.takePeakPictureAge(), time.Second, "isRebalance %t", isRebalance)
		if restoreQuorum(); !isRebalance {
			freeSpace()
		}
		requireRecovery(t, s)
	}
}

func TestTakeoverAfterAMoveAlsoEndsTheEpochBeforeTheMove(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 7, DomainCount: 2, CameraCount: 1})
		c := s.cameras[0]
		members, epoch := c.getMemberNodes(), c.getRecord().Epoch
		var endFaults []func()
		// The move is committed, and neither member learns of it.
		s.onCommitRequest = func(owner *node) {
			endFaults = append(endFaults, owner.pauseProcess(), raiseCounters(&members[1].watchStalls, &s.control.announcementLosses))
			if isCutOff {
				endFaults = append(endFaults, members[1].pauseProcess())
			}
		}
		members[1].setDraining(true)
		s.runFor(3 * time.Second)
		require.Equal(t, epoch+2, c.getRecord().Epoch)
		assert.Equal(t, isCutOff, c.getRecord().IsUnsealed(epoch))
		for _, end := range endFaults {
			end()
		}
		requireRecovery(t, s)
	}
}

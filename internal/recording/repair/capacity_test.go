package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/store"
)

func TestSpareSpaceIsWhatNewVideoLeavesOrAQuarter(t *testing.T) {
	t.Parallel()
	var reserve spaceReserve
	now := time.Now()
	reserve.addSample(now, 0, false)
	reserve.addSample(now.Add(time.Hour), 1000, true)
	require.InDelta(t, 100_000-36_000, reserve.computeSpareBytes(100_000), 1)
	require.EqualValues(t, 1000, reserve.computeSpareBytes(4000))
	reserve.addCopiedBytes(1000)
	require.Zero(t, reserve.computeSpareBytes(3000))
	reserve.addSample(now.Add(2*time.Hour), 2000, false)
	require.EqualValues(t, 750, reserve.computeSpareBytes(3000), "a later loss has its own share")
}

func TestOneRecordingNodeHasNoEstimateOfTheDaysLeft(t *testing.T) {
	t.Parallel()
	m := monitor{service: newTestServices(t, 1)[0]}
	m.growth.addSample(time.Now().Add(-time.Hour), 1)
	m.growth.addSample(time.Now(), 1000)
	for _, hasEstimate := range []bool{false, true} {
		m.nodes = append(m.nodes, &nodeState{nodePhase: presentPhase, disks: []store.DiskStatus{{FreeBytes: 1 << 30}}})
		require.Equal(t, hasEstimate, m.buildStatus(redundancy{}, false).DaysLeft != nil)
	}
}

func TestDaysLeftFollowsNetGrowth(t *testing.T) {
	t.Parallel()
	var growth growthEstimator
	now, bytes := time.Now(), int64(0)
	recordFor := func(duration time.Duration, bytesPerMinute int64) {
		for range duration / time.Minute {
			now, bytes = now.Add(time.Minute), bytes+bytesPerMinute
			growth.addSample(now, bytes)
		}
	}
	recordFor(3*time.Minute, 1000)
	require.Nil(t, growth.estimateDaysLeft(1, true), "the window is too short to average out deletions")
	require.InDelta(t, 2, *growth.estimateDaysLeft(2*24*60*1000, false), 0.001)
	recordFor(25*time.Hour, 0)
	require.Nil(t, growth.estimateDaysLeft(1, true))

	newNode := func(freeBytes int64) *nodeState {
		return &nodeState{nodePhase: presentPhase, disks: []store.DiskStatus{{FreeBytes: freeBytes}}}
	}
	require.EqualValues(t, 140, computeCapacity([]*nodeState{newNode(100), newNode(100), newNode(100)}, 20))
	require.EqualValues(t, 30, computeCapacity([]*nodeState{newNode(1000), newNode(10), newNode(20)}, 0), "two copies need two nodes")
}

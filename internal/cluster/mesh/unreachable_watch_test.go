package mesh_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

func TestAfterUnreachableCallsEachActiveWatchOfTheNodeOnce(t *testing.T) {
	cluster := meshtest.New(t, 3)
	m, stoppedNode := cluster.Meshes[0], cluster.Meshes[1].Self().Node
	var activeCount, otherCount atomic.Int32
	defer m.AfterUnreachable(stoppedNode, func() { activeCount.Add(1) })()
	defer m.AfterUnreachable(cluster.Meshes[2].Self().Node, func() { otherCount.Add(1) })()
	m.AfterUnreachable(stoppedNode, func() { otherCount.Add(1) })()
	require.Zero(t, activeCount.Load())

	cluster.Stop(1)
	require.Eventually(t, func() bool { return activeCount.Load() == 1 }, timeout, pollInterval)
	m.AfterUnreachable(stoppedNode, func() { activeCount.Add(1) })()
	require.EqualValues(t, 2, activeCount.Load(), "a watch of an unreachable node is called at once")

	cluster.Restart(1)
	require.Eventually(t, func() bool { return m.IsReachable(stoppedNode) }, timeout, pollInterval)
	cluster.Stop(1)
	require.Eventually(t, func() bool { return !m.IsReachable(stoppedNode) }, timeout, pollInterval)
	require.EqualValues(t, 2, activeCount.Load())
	require.Zero(t, otherCount.Load())
}

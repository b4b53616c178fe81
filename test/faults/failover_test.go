package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestOneWayCutsBetweenTheOwnerAndTheOtherMembers(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	members := c.getMemberIndexes(c.cameras[0])
	epoch := c.cameras[0].getState().epoch
	require.NoError(t, c.CutLink(members[1], members[0]))
	c.waitUntilLive(c.cameras...)

	require.NoError(t, c.CutLink(3-members[0]-members[1], members[0]))
	c.waitUntil("the viewer has a newer epoch", func() bool { return c.cameras[0].getState().epoch > epoch })
	c.waitUntilLive(c.cameras...)
	require.NoError(t, c.Heal())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.checkRecordings()
}

func TestCameraThatGoesSilentBeforeItsReplicaIsReplacedIsOffline(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 1)
	camera := c.cameras[0]
	replicaIndex := c.getMemberIndexes(camera)[1]
	camera.stopAgent()
	require.NoError(t, c.Kill(replicaIndex))
	c.waitUntil("the view is marked offline", func() bool { return camera.subscription.Mark() == client.MarkOffline })
}

func TestWholeClusterIsKilledAndRestarted(t *testing.T) {
	c := startTestCluster(t, 3, 6)
	for index := range c.Nodes() {
		require.NoError(t, c.Kill(index))
	}
	for index := range c.Nodes() {
		require.NoError(t, c.Restart(index, localcluster.DiskKeep))
	}
	c.waitUntilLive(c.cameras...)
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.checkRecordings()
}

// With two of its three voters down, a cluster of four nodes has one working pair and no quorum.
func TestWorkingPairStreamsAndAdmitsWithoutQuorum(t *testing.T) {
	c := startTestCluster(t, 4, 16)
	status, err := c.Client().GetStatus(t.Context())
	require.NoError(t, err)
	var voters []int
	for _, node := range status.Nodes {
		if node.Voter {
			voters = append(voters, c.getNodeIndex(node.ID))
		}
	}
	var camera *testCamera
	var otherVoters []int
	for _, camera = range c.cameras {
		members := c.getMemberIndexes(camera)[:2]
		otherVoters = slices.DeleteFunc(slices.Clone(voters), func(index int) bool { return slices.Contains(members, index) })
		if len(otherVoters) == 2 {
			break
		}
	}
	require.Len(t, otherVoters, 2)
	for _, index := range otherVoters {
		require.NoError(t, c.Pause(index))
	}

	camera.startAgent(t, camera.key)
	c.waitUntilLive(camera)
	camera.updateState(func(s *cameraState) { s.isCaptureStopped = true })
	c.waitUntil("every frame is acknowledged", func() bool { return camera.getState().pendingCount == 0 })

	for _, index := range otherVoters {
		assert.NoError(t, c.Resume(index))
	}
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.checkRecordings()
}

func TestSlowNodeHandsOverItsCamerasUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCameras(t, clustertest.Start(t, localcluster.Options{NodeCount: 3, Degradable: true}), 9, lightWorkload)
	slowIndex := c.getMemberIndexes(c.cameras[0])[0]
	usesSlowNode := func(camera *testCamera) bool { // With three nodes it stays the standby.
		members := c.getMemberIndexes(camera)
		return slices.Contains(members[:min(len(members), 2)], slowIndex)
	}
	// This delay is too short for a suspicion.
	degradation := link.Degradation{Delay: 170 * time.Millisecond}
	c.Port(slowIndex).AddDegradation(degradation)
	c.waitUntil("no camera uses the slow node", func() bool { return !slices.ContainsFunc(c.cameras, usesSlowNode) })
	c.waitUntilLive(c.cameras...)

	c.Port(slowIndex).RemoveDegradation(degradation)
	c.waitUntil("cameras return", func() bool { return slices.ContainsFunc(c.cameras, usesSlowNode) })
	c.checkRecordings()
}

package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

// Five of six nodes vote. With three voters down, the three members of a camera remain and have no quorum.
func TestWatchedCameraSurvivesItsOwnerWithoutQuorum(t *testing.T) {
	c := startTestCluster(t, 6, 12)
	camera, members, others := c.findCameraWithOnlyVotersOutside()
	for _, index := range others {
		require.NoError(t, c.Kill(index))
	}
	c.waitUntil("a node reports that it has no quorum", func() bool {
		status, err := c.Client().GetStatus(t.Context())
		return err == nil && !status.HasQuorum
	})
	c.waitUntilLive(camera)

	epoch := camera.getState().epoch
	ownerIndex := c.getMemberIndexes(camera)[0]
	require.Contains(t, members, ownerIndex)
	require.NoError(t, c.Kill(ownerIndex))
	c.waitUntil("the viewer has a newer epoch", func() bool { return camera.getState().epoch > epoch })
	c.waitUntilLive(camera)
	camera.updateState(func(s *cameraState) { s.isCaptureStopped = true })
	c.waitUntil("every frame is acknowledged", func() bool { return camera.getState().pendingCount == 0 })

	for _, index := range append(others, ownerIndex) {
		require.NoError(t, c.Restart(index, localcluster.DiskKeep))
	}
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.checkRecordings()
}

// findCameraWithOnlyVotersOutside returns a camera with three members, their indexes, and those of the other nodes, which all vote.
func (c *testCluster) findCameraWithOnlyVotersOutside() (camera *testCamera, members, others []int) {
	c.waitUntil("a camera has three members, and the node without a vote among them", func() bool {
		status, err := c.Client().GetStatus(c.t.Context())
		if err != nil {
			return false
		}
		for _, camera = range c.cameras {
			members, others = c.getMemberIndexes(camera), nil
			for _, node := range status.Nodes {
				if index := c.getNodeIndex(node.ID); node.Voter && !slices.Contains(members, index) {
					others = append(others, index)
				}
			}
			if len(members) == 3 && len(others) == 3 {
				return true
			}
		}
		return false
	})
	return camera, members, others
}

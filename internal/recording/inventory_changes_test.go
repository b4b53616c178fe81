package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestComparisonFollowsChanges(t *testing.T) {
	t.Parallel()
	const cameraCount = 200
	c := startCluster(t, 3, Config{RepairDelay: pollInterval})
	for camera := range media.CameraID(cameraCount) {
		c.storeFrames(storetest.NewStream(1+camera).Frames(0, 3), 0, 1)
	}
	countCompared := func(change func()) uint64 {
		for range 3 {
			c.waitForRepair()
		}
		before := c.nodes[2].CountComparedCameras()
		change()
		for range 3 {
			c.waitForRepair()
		}
		return c.nodes[2].CountComparedCameras() - before
	}
	require.Zero(t, countCompared(func() {}))
	require.Less(t, countCompared(func() { c.storeFrames(storetest.NewStream(1).Frames(3, 6), 0, 1) }), uint64(cameraCount))
	require.GreaterOrEqual(t, countCompared(func() { c.stopNode(0) }), uint64(cameraCount))
	require.Zero(t, countCompared(func() {}), "after the repair")
}

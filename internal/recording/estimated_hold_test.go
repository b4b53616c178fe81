package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// startClusterWithKeptEstimates stores estimated frames, whose stated times have expired, on nodes 0 and 1. Retention has
// deleted later measured frames.
func startClusterWithKeptEstimates(t *testing.T) (*testCluster, storetest.Stream) {
	estimated := storetest.NewStream(1)
	measured := estimated
	measured.Incarnation++
	measured.Start = estimated.Start.Add(time.Minute)
	c := startCluster(t, 3, Config{ReadClocks: newVirtualClock(estimated.Start.Add(3 * time.Hour)).readClocks})
	c.storeFrames(append(markEstimated(estimated.Frames(0, 20)), measured.Frames(0, 20)...), 0, 1)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), RetentionRule{"odd", time.Hour}))
	c.requireCopiesAfterDeletion(0, measured, 0, 20)
	c.requireCopiesAfterDeletion(2, estimated, 0, 20)
	c.waitForRepair()
	return c, estimated
}

func TestHoldOnKeptEstimatedFootageReportsNoExpiry(t *testing.T) {
	t.Parallel()
	c, estimated := startClusterWithKeptEstimates(t)
	hold, err := c.nodes[0].AddHold(t.Context(), Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: estimated.Times(0, 19)})
	require.NoError(t, err)
	require.Zero(t, hold.FindExpiryEnd(1))

	hold.End = estimated.Start.Add(2 * time.Minute) // The range now includes the deleted measured frames.
	hold, err = c.nodes[0].AddHold(t.Context(), hold)
	require.NoError(t, err)
	require.Equal(t, hold.End, hold.FindExpiryEnd(1))
}

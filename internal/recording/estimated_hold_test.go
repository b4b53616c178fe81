package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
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
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, measured, 0, 20)
	c.requireCopiesAfterDeletion(2, estimated, 0, 20)
	c.waitForRepair()
	return c, estimated
}

func TestHoldOnKeptEstimatedFootageReportsNoExpiry(t *testing.T) {
	t.Parallel()
	c, estimated := startClusterWithKeptEstimates(t)
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: estimated.Times(0, 19)})
	require.NoError(t, err)
	require.Zero(t, hold.FindExpiryEnd(1))

	hold.End = estimated.Start.Add(2 * time.Minute) // The range now includes the deleted measured frames.
	hold, err = c.nodes[0].AddHold(t.Context(), hold)
	require.NoError(t, err)
	require.Equal(t, hold.End, hold.FindExpiryEnd(1))
}

// storeSeparateEstimates stores frames [0, 100) on node 0, their first half on node 1 and their second half on node 2. Only the first
// and last 10 are estimated. A hold covers the first 2, and all have expired.
func storeSeparateEstimates(t *testing.T) (*testCluster, storetest.Stream) {
	stream := storetest.NewStream(1)
	clock := newVirtualClock(stream.Time(100))
	c := startCluster(t, 3, Config{ReadClocks: clock.readClocks})
	clock.cluster = c
	c.storeFrames(append(markEstimated(stream.Frames(0, 10)), stream.Frames(10, 50)...), 0, 1)
	c.storeFrames(append(stream.Frames(50, 90), markEstimated(stream.Frames(90, 100))...), 0, 2)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 2)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	clock.advanceTime(2*time.Hour, 0)
	return c, stream
}

func TestRetentionDeletesNoCopyThatRepairWouldReplace(t *testing.T) {
	c, stream := storeSeparateEstimates(t)
	c.waitUntil("every node has the estimate of node 0", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.ListEstimates(1).FindBounds(stream.Frames(50, 51)[0].Sequence) == media.TimeRange{}
		})
	})
	c.requireCopiesAfterDeletion(2, stream, 40, 60)
}

package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// startDividedArchive returns two subclusters whose footage is only in the archive. Camera 1 was first archived by subcluster 1 and
// has then moved to subcluster 0. Camera 2 is in subcluster 0, and camera 3 in subcluster 1.
func startDividedArchive(t *testing.T) (dividedCluster, *buckettest.Memory) {
	c, shared := startDividedCluster(t, "0av 0bv 1a 1b", Config{}, disableCommitTimer), &buckettest.Memory{}
	c.enableArchive(shared, 0, 1, 2, 3)
	c.waitForReachability()
	// A comparison that lists a camera's first object before its manifest is written adopts it, and makes its own subcluster the home.
	c.waitForArchive(func(status *driver.Status) bool { return status.ComparedAt != 0 })
	c.recordFrames(storetest.NewStream(1).Frames(0, 50), 2, 3)
	c.recordFrames(storetest.NewStream(2).Frames(0, 50), 0, 1)
	c.recordFrames(storetest.NewStream(3).Frames(0, 50), 2, 3)
	c.evictAll()
	c.recordFrames(storetest.NewStream(1).Frames(50, 100), 0, 1)
	c.evictAll()
	return c, shared
}

func (c *testCluster) listIndexedCameras(index int) []media.CameraID {
	cameras, _ := c.nodes[index].config.Archive.Archive.ListCameras() // An index that is being built has none.
	return slices.Sorted(slices.Values(cameras))
}

func (c *testCluster) requireArchivedFootage(index int) {
	c.t.Helper()
	stream := storetest.NewStream(1)
	frames, gaps := c.collectReplay(index, stream.Times(25, 98))
	require.Equal(c.t, stream.Frames(20, 98), frames)
	require.Empty(c.t, gaps)
	fixes, err := c.nodes[index].ListFixes(c.t.Context(), 1, stream.Times(0, 100))
	require.NoError(c.t, err)
	require.Len(c.t, fixes, 10)
	sightings, err := c.nodes[index].FindCameras(c.t.Context(), wholeWorld, stream.Times(0, 100))
	require.NoError(c.t, err)
	require.Equal(c.t, []media.CameraID{1, 2, 3}, listSightedCameras(sightings))
}

func TestOneSubclusterIndexesAndDeletesTheObjectsOfEachCamera(t *testing.T) {
	t.Parallel()
	c, shared := startDividedArchive(t)
	for index, expected := range [][]media.CameraID{{2}, {2}, {1, 3}, {1, 3}} {
		require.Equal(t, expected, c.listIndexedCameras(index))
		c.requireArchivedFootage(index)
		require.Zero(t, c.nodes[index].Status().UnavailableBytes)
	}
	countObjects := func() int64 { return int64(len(shared.ListKeys("/objects/"))) }

	require.NoError(t, c.nodes[0].CompareArchive(t.Context()))
	requestedAt := c.nodes[0].GetClusterTime()
	c.waitForArchive(func(status *driver.Status) bool { return status.ComparedAt > requestedAt.Add(-time.Second) })
	require.Equal(t, []media.CameraID{2}, c.listIndexedCameras(0), "a comparison adopts no object of another subcluster")
	require.Equal(t, countObjects(), repair.MergeStatuses(c.nodes[0].Status(), c.nodes[2].Status()).Archive.ObjectCount)

	deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, true)
	require.NoError(t, err)
	require.Equal(t, 2, deletion.CameraCount)
	require.InDelta(t, 15, deletion.VideoSeconds, 1)
	c.waitUntil("the objects are deleted and purged", func() bool {
		return len(c.listIndexedCameras(2)) == 0 && !c.nodes[2].config.Archive.Archive.HasUnfinishedDeletions()
	})
	require.Equal(t, c.nodes[0].Status().Archive.ObjectCount, countObjects())
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(0, storetest.NewStream(1).Times(0, 90)))
}

func TestLowestSubclusterIndexesTheObjectsOfOneThatIsGone(t *testing.T) {
	t.Parallel()
	c, _ := startDividedArchive(t)
	c.stopNodes(2, 3)
	for id := range control.NodeID(2) {
		c.control.PutNode(control.NodeInfo{ID: 3 + id, Subcluster: 1, PredatesRestore: true}) // They may still follow, so no index is discarded.
	}
	c.waitUntil("the subcluster is down", func() bool { return c.nodes[0].peers.IsSubclusterDown(1) })
	require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(0, storetest.NewStream(1).Times(0, 90)))
	c.commitOps(control.NodeSchema.DeleteOp("3"), control.NodeSchema.DeleteOp("4"))
	for index := range 2 {
		c.waitUntil("the index is rebuilt", func() bool { return len(c.listIndexedCameras(index)) == 3 })
	}
	c.requireArchivedFootage(0)
}

func TestUndividedClusterRecoversTheArchiveOfADividedOne(t *testing.T) {
	t.Parallel()
	original, shared := startDividedArchive(t)
	original.stopNodes(0, 1, 2, 3)
	restored := startCluster(t, 2, Config{})
	restored.commitOps(control.RestoreSchema.PutOp("", control.Restore{}))
	restored.enableArchive(shared, 0, 1)
	restored.waitUntil("the index is built", func() bool { return len(restored.listIndexedCameras(0)) == 3 })
	restored.waitForArchive(isAllArchived)
	restored.requireArchivedFootage(0)
}

func TestDrillReadsTheArchiveWhileTheOldNodesAreListed(t *testing.T) {
	t.Parallel()
	original, shared := startDividedArchive(t)
	original.stopNodes(0, 1, 2, 3)
	drill := startCluster(t, 2, Config{})
	drill.control.PutNode(control.NodeInfo{ID: 3, Name: "old", Subcluster: 1, PredatesRestore: true})
	drill.commitOps(control.RestoreSchema.PutOp("", control.Restore{}))
	drill.enableArchive(shared, 0, 1)
	drill.waitUntil("the index is built", func() bool { return len(drill.listIndexedCameras(0)) == 3 })
	drill.waitForArchive(isAllArchived)
	frames, _ := drill.collectReplay(0, storetest.NewStream(1).Times(0, 98))
	require.Equal(t, storetest.NewStream(1).Frames(0, 98), frames)
}

func TestComparisonWithAnArchiveFollowsChanges(t *testing.T) {
	t.Parallel()
	c, _ := startDividedArchive(t)
	c.waitUntil("rounds compare no camera", func() bool {
		before := c.nodes[0].CountComparedCameras()
		c.waitForRepair()
		c.waitForRepair()
		return c.nodes[0].CountComparedCameras() == before
	})
}

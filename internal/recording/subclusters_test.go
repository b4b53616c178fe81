package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestEveryNodeReadsACameraThatMovedBetweenSubclusters(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0b 1a 1bv 2av 2b", Config{}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 45), 0, 1)
	c.recordFrames(stream.Frames(45, 100), 2, 3)
	c.recordFrames(storetest.NewStream(2).Frames(0, 20), 4, 5)
	c.waitForRepair()
	for index, node := range c.nodes {
		frames, gaps := c.collectReplay(index, stream.Times(47, 98))
		require.Equal(t, stream.Frames(40, 98), frames, "the keyframe is in the former subcluster")
		require.Empty(t, gaps)
		fixes, err := node.ListFixes(t.Context(), 1, stream.Times(0, 100))
		require.NoError(t, err)
		require.Len(t, fixes, 10)
		sightings, err := node.FindCameras(t.Context(), wholeWorld, stream.Times(0, 100))
		require.NoError(t, err)
		require.Equal(t, []media.CameraID{1, 2}, listSightedCameras(sightings))
		require.True(t, node.HasKnownFootage(1))
		spans, err := node.ListKnownSpans(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, media.SequenceSet{stream.Sequences(0, 100)}, store.SpanSet{}.Add(spans...).ListSequences())
		require.Len(t, node.Status().Nodes, 2)
	}
	require.Equal(t, [2]int{2, 2}, c.countCopies(stream, 0, 100), "repair stays within each subcluster")
}

func TestOutageOfASubclusterAffectsOnlyItsCameras(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0bv 1av 1b 2a 2b", Config{}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 30), 2, 3)
	c.recordFrames(storetest.NewStream(2).Frames(0, 30), 4, 5)
	c.waitForRepair()
	c.stopNodes(4, 5)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateNotUploaded}, c.listStates(0, stream.Times(0, 60)))
	c.waitUntil("the subcluster is down", func() bool { return c.nodes[0].peers.IsSubclusterDown(2) })
	timeline, err := c.nodes[0].Timeline(t.Context(), 2, stream.Times(0, 20))
	require.NoError(t, err)
	require.Equal(t, []footage.Interval{{TimeRange: stream.Times(0, 20), State: footage.StateUnavailable}}, timeline)
	state, err := c.nodes[0].FindStoredFootage(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, footage.StateUnavailable, state)

	sightings, err := c.nodes[0].FindCameras(t.Context(), wholeWorld, stream.Times(0, 30))
	require.Equal(t, UnreadablePositionsError{2}, err)
	require.Equal(t, []media.CameraID{1}, listSightedCameras(sightings))

	_, err = c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{2}, TimeRange: stream.Times(0, 20)})
	require.NoError(t, err, "a hold needs no node that has the footage")
	deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "even", Period: time.Hour}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.True(t, deletion.IsIncomplete)
	deletion, err = c.nodes[0].CheckNodeRemoval(t.Context(), 5, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.True(t, deletion.IsIncomplete)
	require.False(t, c.nodes[0].CheckEvacuation(t.Context(), 5).Evacuated)
}

func TestDeletionIsMeasuredAndAppliedInAllSubclusters(t *testing.T) {
	t.Parallel()
	c, moved := startDividedCluster(t, "0av 0b 1av 1bv", Config{}, disableCommitTimer), storetest.NewStream(1)
	c.recordFrames(moved.Frames(0, 50), 0, 1)
	c.recordFrames(moved.Frames(50, 100), 2, 3)
	c.recordFrames(storetest.NewStream(3).Frames(0, 100), 2, 3)
	c.waitForRepair()
	var tokens []string
	for _, node := range c.nodes {
		deletion, err := node.Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, false)
		require.ErrorIs(t, err, retention.ErrUnconfirmed)
		require.Equal(t, 2, deletion.CameraCount)
		require.InDelta(t, 20, deletion.VideoSeconds, 1)
		require.False(t, deletion.IsIncomplete)
		tokens = append(tokens, deletion.Token())
	}
	require.Len(t, slices.Compact(tokens), 1)

	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the deletion is in the catalog", func() bool { return c.nodes[0].FetchExcerpts(t.Context(), 3)(3).ExpiredBefore != 0 })
	// The catalog has it once either holder has deleted. A copy that outlives the period would be readable again.
	c.waitUntil("both holders have deleted their copies", func() bool {
		return len(c.nodes[2].config.Store.Inventory(0)[3])+len(c.nodes[3].config.Store.Inventory(0)[3]) == 0
	})
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: 0}))
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{3}, TimeRange: moved.Times(0, 50)})
	require.NoError(t, err)
	require.Equal(t, moved.Time(50), hold.FindExpiryEnd(3), "only the other subcluster knows of the deletion")
	require.Equal(t, [][]footage.Gap{{{Interval: footage.Interval{TimeRange: moved.Times(0, 50), State: footage.StateExpired}, Track: media.TrackVideo}}}, c.nodes[0].ListDeletedFootage(t.Context(), hold))
	require.True(t, c.nodes[0].NewRetentionLookup()(3, moved.Time(70)).IsExpired)
}

func TestFootageListsAreRebuiltAfterARestore(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0bv 1av 1b 1c", Config{}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 30), 2, 3)
	c.waitForRepair()
	for _, index := range []int{2, 3, 4} {
		c.stopNode(index)
	}
	// The backup is older than the camera's first connection.
	c.editRecord(1, func(r *record.Record) { r.Subclusters = record.Subclusters{IsUnplaced: true, HasUnknownFootage: true} })
	c.restartNode(2, c.nodes[2].storeConfig.FS)
	c.waitForReachability()
	frames, _ := c.collectReplay(0, stream.Times(0, 30))
	require.Equal(t, stream.Frames(0, 30), frames)
	require.True(t, c.getRecord().HasUnknownFootage, "two nodes have not listed their footage")

	c.restartNode(3, c.nodes[3].storeConfig.FS)
	c.restartNode(4, c.nodes[4].storeConfig.FS)
	c.waitUntil("the list is complete", func() bool { return !c.getRecord().HasUnknownFootage })
	require.Equal(t, []control.SubclusterID{1}, c.getRecord().ListFootageSubclusters())
	c.waitForReachability()
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateNotUploaded}, c.listStates(0, stream.Times(0, 60)))
}

func TestGapsAreUnknownUntilTheFootageListIsRebuilt(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := footage.Evidence{IsComplete: true, IsExhaustive: true, AwaitsRebuild: true, Readable: footagetest.CollectSpans(stream.Frames(0, 20), stream.Frames(100, 120))}
	c.Backlog.ReportedAt = stream.Time(1000)
	require.Equal(t, []footage.Interval{{TimeRange: stream.Times(40, 60), State: footage.StateUnknown}}, c.BuildTimeline(stream.Times(40, 60)))
	c.AwaitsRebuild = false
	require.Equal(t, []footage.Interval{{TimeRange: stream.Times(40, 60), State: footage.StateLost}}, c.BuildTimeline(stream.Times(40, 60)))
}

func TestNodeThatJoinsWithFootageBindsItselfAndListsItsSubcluster(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0bv 1av 1b", Config{}), storetest.NewStream(1)
	c.assignPair(1, 0, 1)
	c.control.PutNode(control.NodeInfo{ID: 4, Name: "node3", Subcluster: 1, FailureDomain: "b", Movable: true})
	c.storeFrames(stream.Frames(0, 30), 3)
	c.waitUntil("the record lists the subcluster", func() bool { return len(c.getRecord().ListFootageSubclusters()) == 2 })
	joined, _ := c.nodes[0].nodes.Get(4)
	require.False(t, joined.Movable)
	frames, _ := c.collectReplay(0, stream.Times(0, 30))
	require.Equal(t, stream.Frames(0, 30), frames)
}

func TestNodeThatChangesItsSubclusterForgetsItsCatalog(t *testing.T) {
	t.Parallel()
	c := startDividedCluster(t, "0av 0bv 0cv", Config{})
	c.recordFrames(storetest.NewStream(1).Frames(0, 30), 0, 1)
	c.waitForRepair()
	require.NotEmpty(t, c.nodes[2].GetView().Catalog.Readable)
	c.control.PutNode(control.NodeInfo{ID: 3, Name: "node2", Subcluster: 1, FailureDomain: "c", Movable: true})
	c.waitUntil("the node compares only itself", func() bool { return len(c.nodes[2].Status().Nodes) == 1 })
	c.waitForRepair()
	require.Empty(t, c.nodes[2].GetView().Catalog.Missing)
	require.Zero(t, c.nodes[2].Status().UnavailableBytes)
}

func TestDrainOfAWholeSubclusterMovesItsFootageToAnother(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0bv 0cv 1a 1b", Config{}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 50), 3, 4)
	c.waitForRepair()
	for _, index := range []int{3, 4} {
		c.drainNode(index)
		c.waitUntil("the node is evacuated", func() bool { return c.nodes[0].CheckEvacuation(t.Context(), c.nodes[index].self).Evacuated })
		require.Equal(t, 2, c.countCopies(stream, 0, 50)[0]-(5-index), "copies in the other subcluster")
		deletion, err := c.nodes[0].CheckNodeRemoval(t.Context(), c.nodes[index].self, false)
		require.NoError(t, err, "%+v", deletion)
		c.stopNode(index)
		c.commitOps(control.NodeSchema.DeleteOp(c.nodes[index].self.String()))
		c.waitForStatus(func(status repair.Status) bool { return status.RepairComplete && status.UnavailableBytes == 0 })
	}
	frames, gaps := c.collectReplay(0, stream.Times(0, 48))
	require.Equal(t, stream.Frames(0, 48), frames)
	require.Empty(t, gaps)
}

func TestMergedStatusIsCompleteOnlyIfEverySubclusterIs(t *testing.T) {
	t.Parallel()
	first := repair.Status{CheckedAt: 20, RepairComplete: true, RepairProgress: 1, DaysLeft: new(9.0), Nodes: []repair.NodeStatus{{Node: 2, Reachable: true}}}
	second := repair.Status{CheckedAt: 10, RepairComplete: true, RepairProgress: 1, DaysLeft: new(3.0), UnavailableBytes: 5, Nodes: []repair.NodeStatus{{Node: 1, Reachable: true}}}
	merged := repair.MergeStatuses(first, second)
	require.Equal(t, repair.Status{
		CheckedAt: 10, RepairComplete: true, RepairProgress: 1, DaysLeft: new(3.0), UnavailableBytes: 5, Nodes: slices.Concat(second.Nodes, first.Nodes),
	}, merged)
	merged = repair.MergeStatuses(first, repair.MarkSilent(second))
	require.False(t, merged.RepairComplete)
	require.False(t, merged.Nodes[0].Reachable)
}

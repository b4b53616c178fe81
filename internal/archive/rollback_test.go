package archive

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestRollbackAdvancesTheCountersAndPausesDeletionBeforeAnyWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		defer w.close()
		w.runScript("capture, upload 0, clone, capture, upload 0")
		for index, expectedCount := range map[int]int{0: 0, 2: 1} {
			n := w.nodes[index]
			n.config.CheckBucket = func(context.Context) error { return nil }
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			n.Run(ctx, time.Minute)
			cancel()
			require.Equal(t, expectedCount, n.cluster.advanceCount)
			require.Len(t, control.ListEntries(n.cluster.control, control.RestoreSchema.Prefix), expectedCount)
		}
	})
}

func TestStaleHeadIsNoRollback(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	stale := w.nodes[1].getCachedHead()
	w.runScript("capture, upload 0")
	require.ErrorIs(t, w.nodes[1].checkSoleWriter(t.Context(), stale), control.ErrConflict)
	require.Zero(t, w.nodes[1].cluster.advanceCount)
}

func TestResponseThatIsNoManifestDoesNotEndTheGeneration(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	n := w.nodes[0]
	row := n.getCachedHead()
	require.NoError(t, w.bucket.Put(t.Context(), n.formatManifestKey(row.Value.Generation, row.Value.Number+1), strings.NewReader("<html>")))
	require.ErrorIs(t, n.checkSoleWriter(t.Context(), row), bucket.ErrMisconfigured)
	require.Equal(t, row, n.getCachedHead())
}

func TestFramesThatReuseArchivedSequencesAreNotEvicted(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, capture, backup, upload 0, evict 0")
	n, later := w.nodes[0], storetest.NewStream(1)
	require.Empty(t, n.config.Store.Inventory(0))
	later.Start = later.Start.Add(time.Minute)
	for _, frame := range later.Frames(0, framesPerCapture) {
		require.NoError(t, n.config.Store.Append(frame, 1))
	}
	n.config.Store.Commit()
	w.runScript("evict 0")
	require.Equal(t, media.SequenceSet{later.Sequences(0, framesPerCapture)}, n.config.Store.Sequences(1))
}

func TestClusterInheritsTheFootageOfAnAbandonedRestore(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, restore, capture 2, upload 2, evict 2")
	original, restored := w.nodes[0].cluster, w.nodes[2].cluster
	merged, err := MergeHeads(control.ListEntries(original.control, HeadKey)[0], control.ListEntries(restored.control, HeadKey)[0], true)
	require.NoError(t, err)
	w.commitOps(original, control.Put(HeadKey, merged))
	require.NoError(t, w.nodes[0].MergePolicies(t.Context(), true, nil))
	w.nodes[0].requireArchived(0, 2*framesPerCapture)
}

func TestGenerationEndsOnlyIfEveryNodeIsACopy(t *testing.T) {
	type installations = map[control.NodeID]Installation
	for name, test := range map[string]struct {
		present                      installations
		isComplete, mayWrite, hasEnd bool
	}{
		"one node has moved":          {installations{1: {ID: "copy"}, 2: {ID: "second"}}, false, true, false},
		"a node is of a past release": {installations{1: {ID: "copy"}, 2: {ID: ""}}, true, true, false},
		"a node is expected back":     {installations{1: {ID: "copy"}}, false, false, false},
		"all nodes are copies":        {installations{1: {ID: "copy"}, 2: {ID: "other copy"}, 3: {ID: "new"}}, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			defer w.close()
			w.runScript("capture, upload 0, expire")
			n := w.nodes[0]
			require.NoError(t, n.RegisterInstallations(t.Context(), installations{1: {ID: "first"}, 2: {ID: "second"}}, true))
			n.config.Installation.ID = "copy"
			w.runScript("delete 0")
			require.NotEmpty(t, w.bucket.ListKeys("/objects/"))
			require.NoError(t, n.RegisterInstallations(t.Context(), test.present, test.isComplete))
			w.runScript("delete 0")
			require.Equal(t, test.mayWrite, len(w.bucket.ListKeys("/objects/")) == 0)
			require.Equal(t, test.hasEnd, n.GetStatus().AwaitsTakeOver)
		})
	}
}

func TestUnconfirmedCopyWritesNothingAndStillDetectsARollback(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	require.NoError(t, w.nodes[0].RegisterInstallations(t.Context(), map[control.NodeID]Installation{1: {ID: "original"}}, true))
	w.nodes[0].config.Installation.ID = "original"
	w.runScript("clone")
	n, keys := w.nodes[2], w.bucket.ListKeys("")
	w.runScript("capture 2, upload 2")
	require.ErrorIs(t, n.SavePolicy(t.Context(), nil), errUnknownInstallation)
	require.Equal(t, keys, w.bucket.ListKeys(""))
	w.runScript("capture 0, upload 0")
	n.detectRollback(t.Context())
	require.Equal(t, 1, n.cluster.advanceCount)
}

func TestClusterThatReturnsToAGenerationThatWasTakenOverDetectsIt(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, restore")
	for _, takesOver := range []bool{false, true} {
		require.NoError(t, w.nodes[2].MergePolicies(t.Context(), takesOver, nil))
		w.nodes[0].detectRollback(t.Context())
		require.Equal(t, takesOver, w.nodes[0].GetStatus().AwaitsTakeOver)
	}
}

func TestCopyOfNodesOfAnEarlierReleaseDeletesNoObject(t *testing.T) {
	type installations = map[control.NodeID]Installation
	older, newer := Installation{"older", 1}, Installation{"newer", media.Timestamp(0).Add(time.Hour)}
	for name, test := range map[string]struct {
		present                      installations
		isComplete, mayWrite, hasEnd bool
	}{
		"one node is new":         {installations{1: newer, 2: older}, false, true, false},
		"a node is expected back": {installations{1: newer}, false, false, false},
		"all nodes are copies":    {installations{1: newer, 2: newer}, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			defer w.close()
			w.runScript("capture, upload 0, expire")
			n, expected := w.nodes[0], w.bucket.ListKeys("")
			n.config.Installation = newer
			require.ErrorIs(t, n.Compare(t.Context(), newer.CreatedAt, n.uploader.ReadBack), errUnknownInstallation)
			w.runScript("delete 0")
			require.Equal(t, expected, w.bucket.ListKeys(""))
			require.NoError(t, n.RegisterInstallations(t.Context(), test.present, test.isComplete))
			w.runScript("delete 0")
			require.Equal(t, test.mayWrite, len(w.bucket.ListKeys("/objects/")) == 0)
			require.Equal(t, test.hasEnd, n.GetStatus().AwaitsTakeOver)
		})
	}
}

func TestRollbackToBeforeARestoreOnTheSameNodeIsDetectedWithoutATakeOver(t *testing.T) {
	for name, test := range map[string]struct {
		restored            Installation
		isDrill, isDetected bool
	}{
		"a node of the cluster":            {Installation{"first", 1}, false, true},
		"a drill on a node":                {Installation{"first", 1}, true, false},
		"a drill's host, which then joins": {Installation{"spare", 1}, false, false},
		"no creation time":                 {Installation{"first", 0}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			defer w.close()
			w.runScript("capture, upload 0")
			n := w.nodes[0]
			present := map[control.NodeID]Installation{1: {ID: "first"}}
			require.NoError(t, n.RegisterInstallations(t.Context(), present, true))
			snapshot := control.ListEntries(n.cluster.control, HeadKey)[0]
			restored, err := AdvanceForRestore(snapshot, 0)
			require.NoError(t, err)
			w.commitOps(n.cluster, control.Put(HeadKey, restored.Value), control.RestoreSchema.PutOp("", control.Restore{IsDrill: test.isDrill}))
			n.config.Installation, present[2] = test.restored, test.restored
			require.NoError(t, n.Start(t.Context(), 1))
			w.runScript("follow 0, capture, upload 0")
			n.detectRollback(t.Context())
			require.Zero(t, n.cluster.advanceCount)

			w.commitOps(n.cluster, control.Put(HeadKey, snapshot.Value))
			require.NoError(t, n.RegisterInstallations(t.Context(), present, true))
			n.detectRollback(t.Context())
			if require.Equal(t, test.isDetected, n.GetStatus().AwaitsTakeOver); test.isDetected {
				require.NoError(t, n.Start(t.Context(), 1))
				n.detectRollback(t.Context())
				require.Equal(t, 1, n.cluster.advanceCount)
				w.runScript("follow 0")
				n.requireArchived(0, 2*framesPerCapture)
			}
		})
	}
}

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
	merged, _, err := MergeHeads(control.ListEntries(original.control, HeadKey)[0], control.ListEntries(restored.control, HeadKey)[0], control.MergeContext{})
	require.NoError(t, err)
	w.commitOps(original, control.Put(HeadKey, merged))
	require.NoError(t, w.nodes[0].MergePolicies(t.Context(), true, nil))
	w.nodes[0].requireArchived(0, 2*framesPerCapture)
}

package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/restore"
)

const testDeletionDelay = 24 * time.Hour

// runWithDeletionDelay runs test in virtual time, on a cluster that has archived one capture.
func runWithDeletionDelay(t *testing.T, test func(t *testing.T, w *world, objectKeys []string)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		defer w.close()
		w.deletionDelay = testDeletionDelay
		w.runScript("restart 0, restart 1, capture, capture, upload 0")
		test(t, w, w.bucket.ListKeys("/objects/"))
	})
}

func (c *modelCluster) isDeletionPaused() bool {
	return len(control.ListEntries(c.control, control.RestoreSchema.Prefix)) > 0
}

func TestObjectIsDeletedADelayAfterItsNoticeAlsoAcrossARestart(t *testing.T) {
	runWithDeletionDelay(t, func(t *testing.T, w *world, objectKeys []string) {
		w.runScript("expire, delete 0")
		time.Sleep(testDeletionDelay - time.Second)
		w.runScript("delete 0, restart 0")
		require.Equal(t, objectKeys, w.bucket.ListKeys("/objects/"))
		time.Sleep(time.Second)
		w.runScript("delete 0")
		require.Empty(t, w.bucket.ListKeys("/objects/"))
	})
}

func TestHoldCancelsAPendingDeletionAndItsReleaseStartsANewDelay(t *testing.T) {
	runWithDeletionDelay(t, func(t *testing.T, w *world, _ []string) {
		w.runScript("expire, delete 0, hold")
		heldKeys := w.bucket.ListKeys("/objects/1/")
		time.Sleep(testDeletionDelay)
		w.runScript("delete 0")
		require.Equal(t, heldKeys, w.bucket.ListKeys("/objects/1/"))
		time.Sleep(testDeletionDelay)
		w.runScript("expire, delete 0") // This releases the hold.
		require.Equal(t, heldKeys, w.bucket.ListKeys("/objects/1/"))
		time.Sleep(testDeletionDelay)
		w.runScript("delete 0")
		require.Empty(t, w.bucket.ListKeys("/objects/"))
	})
}

func TestBucketAtItsQuotaIsFreedAfterTheDelay(t *testing.T) {
	runWithDeletionDelay(t, func(t *testing.T, w *world, _ []string) {
		w.runScript("refuse-manifests 0, expire, delete 0")
		time.Sleep(testDeletionDelay)
		w.runScript("delete 0")
		require.Empty(t, w.bucket.ListKeys("/objects/"))
	})
}

func TestExactCloneThatWritesFirstDeletesNoObjectAndPausesBothSides(t *testing.T) {
	runWithDeletionDelay(t, func(t *testing.T, w *world, objectKeys []string) {
		w.runScript("clone, expire 2, delete 2")
		for range 3 {
			w.runScript("detect 0, detect 2")
		}
		time.Sleep(2 * testDeletionDelay)
		w.runScript("delete 2")
		time.Sleep(2 * testDeletionDelay)
		w.runScript("delete 2")
		require.Equal(t, objectKeys, w.bucket.ListKeys("/objects/"))
		for _, n := range w.nodes {
			require.True(t, n.cluster.isDeletionPaused())
			require.Equal(t, 1, n.cluster.advanceCount, "the clusters keep ending each other's generations")
		}
	})
}

func TestCloneThatWritesSecondPausesBothSides(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, clone, capture, upload 0, detect 2, detect 2, detect 0")
	require.True(t, w.nodes[0].cluster.isDeletionPaused())
	require.True(t, w.nodes[2].cluster.isDeletionPaused())
}

func TestQuarantinedClusterReadsTheBucketAndWritesNothingUntilItsPromotion(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, capture, backup, upload 0")
	keys := w.bucket.ListKeys("")
	w.startsInQuarantine = true
	w.runScript("restore, capture 2, detect 2, upload 2, evict 2, compare 2, expire 2, delete 2, detect 0")
	require.ErrorIs(t, w.nodes[2].SavePolicy(t.Context(), nil), restore.ErrQuarantined)
	w.nodes[2].requireArchived(0, 2*framesPerCapture)
	require.Equal(t, keys, w.bucket.ListKeys(""))
	require.False(t, w.nodes[0].cluster.isDeletionPaused())

	w.nodes[2].cluster.isQuarantined = false
	w.runScript("detect 2, detect 0")
	require.True(t, w.nodes[0].cluster.isDeletionPaused())
}

// The nodes 0 and 1 keep the state from before the restore on the nodes 2 and 3, as a snapshot does.
func TestRollbackToBeforeARestoreWithoutATakeOverIsDetected(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, restore, detect 2, capture 2, upload 2, restart 0, detect 0, follow 0")
	require.True(t, w.nodes[0].GetStatus().AwaitsTakeOver)
	w.nodes[0].requireArchived(0, 2*framesPerCapture)
}

// An earlier release marked no generation, and its copy of the control state may not name that of the restore.
func TestTakeOverInheritsTheFootageOfARestoreThatAnEarlierReleaseAbandoned(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, restore, capture 2, upload 2, evict 2")
	require.NoError(t, w.nodes[0].MergePolicies(t.Context(), true, nil))
	w.nodes[0].requireArchived(0, 2*framesPerCapture)
}

//go:build knownissues

package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/store/storetest"
)

// The clone has the original's Config.Installation, as a disk image on identical hardware has.
func TestKnownIssueIndistinguishableCloneThatWritesFirstDeletesNoObject(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	expected := w.bucket.ListKeys("/objects/")
	w.runScript("clone, expire 2, delete 2")
	require.Equal(t, expected, w.bucket.ListKeys("/objects/"))
}

// The nodes 0 and 1 keep the state from before the restore, as a snapshot does.
func TestKnownIssueRollbackToBeforeARestoreWithoutATakeOverIsDetected(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, restore, capture 2, upload 2, restart 0, compare 0")
	w.nodes[2].requireArchived(0, 2*framesPerCapture)
	w.nodes[0].detectRollback(t.Context())
	require.True(t, w.nodes[0].GetStatus().AwaitsTakeOver, "AwaitsTakeOver after the rollback")
}

func TestKnownIssueMissingObjectCountIsZeroOnceTheFootageIsUploadedAgain(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, destroy, destroy, compare 0")
	n := w.nodes[0]
	require.EqualValues(t, 2, n.GetStatus().MissingObjectCount)
	w.runScript("upload 0, inspect 0")
	n.requireArchived(framesPerCapture, 2*framesPerCapture)
	require.Zero(t, n.GetStatus().MissingObjectCount, "MissingObjectCount after the second upload")
}

func TestKnownIssueDamagedObjectThatNoManifestListsIsDeletedAtItsExpiry(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.storeFrames(w.nodes[0].cluster, storetest.NewStream(1).Frames(0, framesPerCapture))
	// The node crashes directly after the PUT of the object.
	for step := 0; len(w.bucket.ListKeys("/objects/")) == 0; step++ {
		require.True(t, w.runWithFault("upload 0", crashAfter, step, ""))
	}
	w.runScript("flip-bit, compare 0, upload 0, expire, delete 0, compare 0, delete 0")
	require.Empty(t, w.bucket.ListKeys("/objects/"), "objects after the expiry of all footage")
}

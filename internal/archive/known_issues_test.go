//go:build knownissues

package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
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

// The nodes 0 and 1 keep the state from before the restore on the nodes 2 and 3, as a snapshot does.
func TestKnownIssueRollbackToBeforeARestoreWithoutATakeOverIsDetected(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, restore, capture 2, upload 2, restart 0, compare 0")
	w.nodes[2].requireArchived(0, 2*framesPerCapture)
	w.nodes[0].detectRollback(t.Context())
	require.True(t, w.nodes[0].GetStatus().AwaitsTakeOver, "AwaitsTakeOver after the rollback")
}

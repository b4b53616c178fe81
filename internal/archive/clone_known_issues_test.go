//go:build knownissues

package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The original, which has the nodes 0 and 1, makes no request to the bucket meanwhile.
func TestKnownIssueCloneDeletesNothingWhileTheOriginalIsAbsent(t *testing.T) {
	runWithDeletionDelay(t, func(t *testing.T, w *world, objectKeys []string) {
		w.runScript("clone, expire 2, delete 2")
		time.Sleep(2 * testDeletionDelay)
		w.runScript("delete 2")
		require.Equal(t, objectKeys, w.bucket.ListKeys("/objects/"))
	})
}

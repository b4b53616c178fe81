//go:build knownissues

package api_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

// restoreOwnState restores the first node's own state, which the other nodes follow.
func (f *archiveFixture) restoreOwnState(t *testing.T) {
	f.stopNodes(t)
	f.startNode(t, 0, "restore")
	for index := 1; index < len(f.Nodes()); index++ {
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	waitUntil(t, "the restored cluster has written a policy", func() bool { return len(f.listPolicies(t)) == 2*policyCopyCount })
}

func TestKnownIssueRepairCopiesInheritedFootageBeforeATakeOver(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	f.newWorkstation(t).waitForOutput("status", " 0 B to upload")
	frameCount := f.countLocalFrames(t)
	f.restoreOwnState(t)
	require.NoError(t, f.Stop(t.Context(), 1))
	for _, directory := range f.Nodes()[1].DataDirectories {
		require.NoError(t, os.RemoveAll(directory))
	}
	require.NoError(t, errors.Join(f.Restart(1, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))
	waitUntil(t, "every frame has two local copies", func() bool { return f.countLocalFrames(t) == frameCount })
}

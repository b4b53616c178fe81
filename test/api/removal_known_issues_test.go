//go:build knownissues

package api_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

func TestKnownIssueRestartedNodeForgetsThatAStoppedNodeWasCutOff(t *testing.T) {
	t.Parallel()
	f, ctx := startClusterWithASilentAndThenStoppedNode(t), t.Context()
	require.NoError(t, errors.Join(f.Stop(ctx, 0), f.Restart(0, localcluster.DiskKeep), f.WaitUntilReady(ctx)))
	admin := f.newClient(t, 0, f.ClientConfig().Token)
	waitUntil(t, "the node is evacuated", func() bool {
		status, err := admin.GetStatus(ctx)
		return err == nil && status.Nodes[3].Evacuated
	})
	require.ErrorContains(t, admin.RemoveNode(ctx, f.Nodes()[3].Name, false), "alerts, bookmarks and audit events")
}

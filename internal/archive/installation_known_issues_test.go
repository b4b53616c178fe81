//go:build knownissues

package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

// Two nodes change hosts one at a time. A node with a stale view then registers the previous ID of node 1.
func TestKnownIssueStaleInstallationIDDoesNotEndTheGeneration(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	registerIDs := func(firstID, secondID string) {
		present := map[control.NodeID]Installation{1: {ID: firstID}, 2: {ID: secondID}}
		require.NoError(t, w.nodes[0].RegisterInstallations(t.Context(), present, true))
	}
	registerIDs("old-1", "old-2")
	registerIDs("new-1", "old-2")
	registerIDs("old-1", "old-2") // The stale view.
	registerIDs("new-1", "new-2")
	require.False(t, w.nodes[0].GetStatus().AwaitsTakeOver, "AwaitsTakeOver after a rolling change of hosts")
}

//go:build knownissues

package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/fleet"
)

// A take-over commits only the registry row of a placeholder, and no ownership record.
func TestKnownIssueKeyOfAPlaceholderCameraCanBeRotated(t *testing.T) {
	const placeholderID = 2
	c := newTestCluster(t, 2, 1)
	_, err := c.control.Commit(t.Context(), fleet.NewPlaceholderOp(placeholderID, 0))
	require.NoError(t, err)
	_, err = c.nodes[1].RotateKey(t.Context(), placeholderID, testKey)
	require.NoError(t, err)
}

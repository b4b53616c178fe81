//go:build knownissues

package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Voters that return to a snapshot of their memory do not restart.
func TestKnownIssueVotersFromAMemorySnapshotIssueACameraIDAgain(t *testing.T) {
	snapshot := NewSeedOp()
	before, _ := addCamerasToSnapshot(t, snapshot, 0, time.Now(), 1)
	after, _ := addCamerasToSnapshot(t, snapshot, 0, time.Now().Add(time.Hour), 1)
	require.NotEqual(t, before, after)
}

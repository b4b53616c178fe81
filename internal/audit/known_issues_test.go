//go:build knownissues

package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

// The log is empty and has not caught up with its peer, which may have an earlier release's ActionApproveDevice.
// A shared key end of zero lets the timeline report never_captured and lost.
func TestKnownIssueIncompleteAuditLogDoesNotRuleOutAReplacedDevice(t *testing.T) {
	log := openLog(t, meshtest.New(t, 2).Meshes[1], vfs.NewMem())
	runLog(t, log)
	var histories DeviceHistories
	require.ErrorIs(t, histories.fetchHistories(t.Context(), log), errUncomparedCopy)
	require.NotZero(t, histories.GetSharedKeyEnd(1, 0))
}

//go:build knownissues

package recording

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
)

func TestKnownIssueDestroyedEstimatedFootageWithinItsPeriodIsLost(t *testing.T) {
	c, estimated := startClusterWithKeptEstimates(t)
	c.stopNode(0)
	c.stopNode(1)
	c.restartNode(0, vfs.NewMem())
	c.restartNode(1, vfs.NewMem())
	c.waitForStatus(func(status repair.Status) bool {
		return getNodeStatus(status, 0).Reachable && getNodeStatus(status, 1).Reachable
	})
	require.Equal(t, []footage.State{footage.StateLost}, c.listStates(2, estimated.Times(5, 15)))
}

func TestKnownIssueMeasuredFramesBetweenEstimatedFramesExpire(t *testing.T) {
	c, stream := storeSeparateEstimates(t)
	c.requireCopiesAfterDeletion(0, stream, 40, 60)
}

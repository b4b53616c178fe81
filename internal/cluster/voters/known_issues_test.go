//go:build knownissues

package voters

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
)

// These are the logs of seed 6198 of TestClusterWithIntactDisksRecoversFromAnyFaults.
func TestKnownIssueRestartWaitsIfARemovedLeaderHasTheNewestLog(t *testing.T) {
	statuses := map[control.NodeID]Status{
		1: newStoredStatus(1, 39, "13"), 2: newStoredStatus(2, 40, "123", "13"), 3: newStoredStatus(3, 37, "123", "13"),
	}
	applied := statuses[1]
	applied.Log.Committed = applied.Log.LastEntry
	statuses[1] = applied
	assert.NotEmpty(t, PlanRestart([]control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}}, statuses).Resumed)
}

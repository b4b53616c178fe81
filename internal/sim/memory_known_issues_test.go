//go:build knownissues

package sim_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/report"
)

func TestKnownIssueSmallestMemoryBudgetIsKept(t *testing.T) {
	result, err := runScenario(t.Context(), t, `{"name": "memory", "seed": 1, "nodes": 2, "node_memory_mib": 128, "warmup_s": 2, "duration_s": 3,
		"cameras": [{"group": "patrol", "count": 200, "paths": [{"kbps": 5000}]}], "viewers": [{"group": "all", "count": 200, "feeds": 1}]}`, sim.Options{Progress: io.Discard})
	require.NoError(t, err)
	require.Zero(t, result.Violations[report.MemoryBudget], "peak RSS: %.0f MiB", result.Cost.NodePeakRSSMiB)
}

package sim_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/report"
)

// runSimCommand runs a scenario in a process of its own, which a packet limit needs for its network namespace.
func runSimCommand(t *testing.T, scenario string) (result report.Report, output []byte) {
	scenarioPath, reportPath := filepath.Join(t.TempDir(), "scenario.json"), filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(scenario), 0o600))
	// The exit code also reports lag.
	output, _ = exec.Command(clustertest.BuildBinary(t), "sim", scenarioPath, "--report", reportPath, "--data-dir", t.TempDir()).CombinedOutput()
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err, "%s", output)
	require.NoError(t, json.Unmarshal(content, &result), "%s", output)
	return result, output
}

// The camera and its acks take under a tenth of the limit, and the nodes' TCP about 40%.
func TestPacketLimitCountsTheTCPBetweenNodes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace with a TUN device needs root")
	}
	t.Parallel()
	result, output := runSimCommand(t, `{"nodes": 2, "warmup_s": 4, "duration_s": 4,
		"cameras": [{"group": "patrol", "count": 1, "bitrate_kbps": 150, "fps": 10, "paths": [{"kbps": 5000, "loss": 0}]}],
		"viewers": [{"count": 1}],
		"events": [{"at_s": 0, "type": "node_degrade", "node": 0, "duration_s": 4, "packets_per_s": 1000}]}`)
	assert.Empty(t, result.ViolationExamples)
	require.NotNil(t, result.Bottleneck.Utilization, "%s", output)
	assert.Greater(t, *result.Bottleneck.Utilization, 0.15, "%s", output)
}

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

func TestViewerLinkDelaysEveryFrame(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace with a TUN device needs root")
	}
	t.Parallel()
	scenarioPath, reportPath := filepath.Join(t.TempDir(), "scenario.json"), filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(`{"nodes": 2, "warmup_s": 4, "duration_s": 5,
		"cameras": [{"group": "patrol", "count": 1, "bitrate_kbps": 150, "fps": 10, "paths": [{"kbps": 5000, "delay_ms": 5, "loss": 0}]}],
		"viewers": [{"count": 2, "link": {"kbps": 5000, "delay_ms": 150, "loss": 0.01}}]}`), 0o600))
	// The exit code also reports lag, which only adds to the delay.
	output, _ := exec.Command(clustertest.BuildBinary(t), "sim", scenarioPath, "--report", reportPath, "--data-dir", t.TempDir()).CombinedOutput()
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err, "%s", output)
	var result report.Report
	require.NoError(t, json.Unmarshal(content, &result), "%s", output)
	assert.Empty(t, result.ViolationExamples)
	require.NotNil(t, result.Live.DelayMs, "%s", output)
	assert.GreaterOrEqual(t, result.Live.DelayMs.P50, 155.0)
}

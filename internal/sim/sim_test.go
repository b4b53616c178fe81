package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

// runScenario runs text, and checks that the run leaves no data behind.
func runScenario(ctx context.Context, t *testing.T, text string, options sim.Options) (*report.Report, error) {
	spec, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	options.Binary, options.DataDirectory = clustertest.BuildBinary(t), t.TempDir()
	result, runErr := sim.Run(ctx, spec, options)
	entries, err := os.ReadDir(options.DataDirectory)
	require.NoError(t, err)
	assert.Empty(t, entries)
	return result, runErr
}

func countEventsByType(t *testing.T, directory string) map[string]int {
	files, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	require.NoError(t, err)
	counts := map[string]int{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		for line := range bytes.Lines(text) {
			var event struct{ Type string }
			require.NoError(t, json.Unmarshal(line, &event))
			counts[event.Type]++
		}
	}
	return counts
}

func TestEveryEventTypeKeepsPromises(t *testing.T) {
	t.Parallel()
	options := sim.Options{HistoryDirectory: t.TempDir(), LogDirectory: t.TempDir(), Progress: t.Output()}
	result, err := runScenario(t.Context(), t, `{"warmup_s": 3, "duration_s": 9, "cameras": [
		{"group": "patrol", "count": 3, "bitrate_kbps": 150, "fps": 10, "clock_offset_ms": 60000, "paths": [{"walk": {}}, {"kbps": 900}]},
		{"group": "stolen", "count": 1, "bitrate_kbps": 150, "fps": 10, "min_bitrate_kbps": 50, "paths": [{"kbps": 900, "duplicate": 0.1, "reorder": 0.1}]}],
		"viewers": [{"count": 1, "feeds": 4, "zipf_s": 0}, {"count": 1, "feeds": 2, "switch_interval_s": 3, "downlink_kbps": 200}],
		"events": [
			{"at_s": 0, "type": "camera_clone", "group": "patrol", "count": 1, "duration_s": 1},
			{"at_s": 0, "type": "link_change", "paths": [0], "duration_s": 2, "extra_delay_ms": 200},
			{"at_s": 0, "type": "viewer_join", "group": "patrol", "count": 2, "within_s": 1, "duration_s": 3},
			{"at_s": 1, "type": "link_outage", "group": "patrol", "count": 1, "duration_s": 1},
			{"at_s": 1, "type": "node_pause", "node": 0, "duration_s": 1},
			{"at_s": 2, "type": "camera_restart", "group": "patrol", "count": 1, "duration_s": 0.5},
			{"at_s": 3, "type": "key_revoke", "group": "stolen"},
			{"at_s": 3, "type": "replay", "count": 2, "length_s": 3},
			{"at_s": 4, "type": "node_partition", "node": 1, "duration_s": 1},
			{"at_s": 7, "type": "node_kill", "node": "busiest", "duration_s": 1}]}`, options)
	require.NoError(t, err)

	assert.Empty(t, result.ViolationExamples)
	assert.Positive(t, *result.Live.OnTimeRatio)
	assert.InDelta(t, 3*90-5+30, result.Recording.Captured, 2)
	assert.Positive(t, result.Cost.NodeCores)
	assert.NotNil(t, result.Cost.ReorderPeakMiB)
	assert.Positive(t, result.Nodes[0].Samples[0].Goroutines)
	assert.FileExists(t, filepath.Join(options.LogDirectory, "node1.log"))
	counts, frames := countEventsByType(t, options.HistoryDirectory), result.Recording.WholeRun
	assert.Subset(t, counts, map[string]int{
		"run": 1, "camera": 4, "uplink": 5, "fault": 3, "revoke": 1, "replay": 6, "node": 3,
	})
	assert.GreaterOrEqual(t, counts["replay_frame"], frames.Replayed)
	assert.GreaterOrEqual(t, counts["ack"], frames.Acknowledged)
}

func TestFramesReachTheArchiveThroughAnOutageAndALostNode(t *testing.T) {
	t.Parallel()
	result, err := runScenario(t.Context(), t, `{"warmup_s": 1, "duration_s": 5, "archive": {"local_retention_s": 1},
		"cameras": [{"group": "patrol", "count": 3, "bitrate_kbps": 150, "fps": 10, "audio_kbps": 32, "paths": [{"kbps": 900}]}],
		"events": [{"at_s": 1, "type": "archive_outage", "duration_s": 3}, {"at_s": 3, "type": "node_kill", "node": 0}]}`,
		sim.Options{ArchiveObjectDuration: time.Second, Progress: t.Output()})
	require.NoError(t, err)
	assert.Empty(t, result.ViolationExamples)
	assert.Equal(t, new(1.0), result.Recording.ArchiveOnlyRatio)
}

func TestCameraWithNoUsableLinkIsARecordingGap(t *testing.T) {
	t.Parallel()
	result, err := runScenario(t.Context(), t, `{"nodes": 2, "landing": "direct", "warmup_s": 0, "duration_s": 2, "drain_s": 3,
		"cameras": [{"group": "patrol", "count": 1, "paths": [{"kbps": 900, "loss": 1}]}], "viewers": [{"count": 1}]}`, sim.Options{Progress: t.Output()})
	require.NoError(t, err)
	assert.Equal(t, 60, result.Violations[report.RecordingGap])
	assert.Equal(t, 60, result.CountViolations())
	assert.Equal(t, new(0.0), result.Live.OnTimeRatio)
}

// cancelingWriter cancels a run when its progress reports a fault.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("node_pause")) {
		w.cancel()
	}
	return len(line), nil
}

func TestInterruptedRunRemovesItsData(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := runScenario(ctx, t, `{"nodes": 2, "warmup_s": 0, "duration_s": 3600, "cameras": [{"group": "patrol", "count": 1, "paths": [{"kbps": 900}]}],
		"events": [{"at_s": 0.2, "type": "node_pause", "node": 0, "duration_s": 600}]}`, sim.Options{Progress: cancelingWriter{cancel}})
	assert.ErrorIs(t, err, context.Canceled)
}

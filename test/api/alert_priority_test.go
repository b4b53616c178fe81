package api_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

var laneBytesPattern = regexp.MustCompile(`(?m)^fieldcam_mesh_sent_bytes_total\{lane="(urgent|batched)"\} (.+)$`)

// readLaneBytes returns the bytes that all nodes have sent on lane, and on both lanes that carry live video.
func (f fixture) readLaneBytes(t testing.TB, lane string) (laneBytes, totalBytes float64) {
	for index := range f.Nodes() {
		metrics := f.sendNodeRequest(t, index, f.Administrator.APIToken, "GET /metrics").body
		for _, match := range laneBytesPattern.FindAllStringSubmatch(metrics, -1) {
			byteCount, err := strconv.ParseFloat(match[2], 64)
			require.NoError(t, err)
			if totalBytes += byteCount; match[1] == lane {
				laneBytes += byteCount
			}
		}
	}
	return laneBytes, totalBytes
}

// waitForVideoLane waits until lane carries nine tenths of a sample that is too large to be anything but video.
func (f fixture) waitForVideoLane(t testing.TB, lane string) {
	t.Helper()
	const sampleBytes = 100_000
	startLane, startTotal := f.readLaneBytes(t, lane)
	require.Eventually(t, func() bool {
		laneBytes, totalBytes := f.readLaneBytes(t, lane)
		if totalBytes-startTotal < sampleBytes {
			return false
		}
		share := (laneBytes - startLane) / (totalBytes - startTotal)
		t.Logf("share of lane %s: %.2f", lane, share)
		startLane, startTotal = laneBytes, totalBytes
		return share > 0.9
	}, waitTimeout, 200*time.Millisecond, "waiting until video uses lane %s", lane)
}

// Only a watched camera's video passes between nodes on the urgent lane. The same demand exempts it from rate limits.
func TestCameraCountsAsWatchedWhileItHasAnOpenAlert(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "214")
	const noise = "color=gray:size=160x120:duration=1,noise=alls=100:allf=t"
	agent := newAgentCommand(t, camera.StreamKey, noise, "--spool-dir", t.TempDir(), "--loop")
	require.NoError(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	f.waitForVideoLane(t, "batched")

	alert, err := f.admin.AddEvent(t.Context(), camera.ID, client.NewEvent{Kind: client.EventAlert})
	require.NoError(t, err)
	f.waitForVideoLane(t, "urgent")

	require.NoError(t, f.admin.AcknowledgeAlert(t.Context(), camera.ID, alert.ID))
	f.waitForVideoLane(t, "batched")
}

//go:build release

package deployment

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func replayPayloads(t *testing.T, administrator *client.Client, camera client.CameraID, period client.TimeRange) map[client.Sequence]string {
	payloads := map[client.Sequence]string{}
	for item, err := range administrator.Replay(t.Context(), camera, period) {
		if assert.NoError(t, err) && item.Gap == nil {
			payloads[item.Frame.Sequence] = string(item.Frame.Payload)
		}
	}
	return payloads
}

func waitForRepair(t *testing.T, administrator *client.Client) {
	start := time.Now()
	require.Eventually(t, func() bool {
		status, err := administrator.GetStatus(t.Context())
		return err == nil && status.Storage.RepairComplete && status.Storage.CheckedAt.Time().After(start)
	}, testTimeout, testPollInterval)
}

func checkHoldSurvivesRetentionAndALostDisk(g *guide, administrator *client.Client, feeds *liveFeeds) {
	t, camera := g.t, feeds.cameras[0]
	status, err := administrator.GetStatus(t.Context())
	require.NoError(t, err)
	held := client.TimeRange{Start: status.Time.Add(-10 * time.Second), End: status.Time.Add(-3 * time.Second)}
	earlier := client.TimeRange{Start: status.Time.Add(-time.Hour), End: status.Time.Add(-20 * time.Second)}
	expected := replayPayloads(t, administrator, camera.ID, held)
	require.NotEmpty(t, expected)
	require.NotEmpty(t, replayPayloads(t, administrator, camera.ID, earlier))

	_, err = administrator.AddHold(t.Context(), client.NewHold{CaseNumber: "27-0114", Cameras: []client.CameraID{camera.ID}, TimeRange: held})
	require.NoError(t, err)
	require.NoError(t, administrator.SetRetention(t.Context(), camera.Group, time.Second, client.ConfirmDeletion))
	g.hosts["node2"].runScript(t, "fieldcam retention confirm --yes") // The restore has paused deletion.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		timeline, _ := administrator.GetTimeline(t.Context(), camera.ID, earlier) // It only explains a failure.
		assert.Zero(collect, len(replayPayloads(t, administrator, camera.ID, earlier)), "frames before the hold %v: %v", held, timeline)
	}, testTimeout/2, time.Second)

	// Each node loses its disk in turn, so the held footage survives only if repair copies it.
	waitForRepair(t, administrator)
	g.crashAndErase("node3", "/var/lib/fieldcam/*")
	g.followSection("Replace a disk or a host")
	for _, name := range []string{"node2", "node4"} {
		waitForRepair(t, administrator)
		g.crashAndErase(name, "/var/lib/fieldcam/*")
		g.hosts[name].runScript(t, "fieldcam cluster join "+g.token+"; systemctl restart fieldcam-node")
	}
	waitForRepair(t, administrator)
	replayed := replayPayloads(t, administrator, camera.ID, held)
	assert.True(t, maps.Equal(expected, replayed), "replayed %d frames of the %d held", len(replayed), len(expected))
	feeds.waitForFrames(t, 30)
}

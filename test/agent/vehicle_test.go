package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func (d *device) runLocalCommand(arguments ...string) string {
	arguments = slices.Concat([]string{"agent"}, arguments, []string{"--spool-dir", d.joinPath("spool")})
	output, err := exec.Command(clustertest.BuildBinary(d.t), arguments...).CombinedOutput()
	require.NoError(d.t, err, string(output))
	return string(output)
}

func (c *camera) waitForTrack(track media.Track, after media.Timestamp) {
	waitUntil(c.t, fmt.Sprintf("camera %d has recorded %s", c.id, track), func() bool {
		return slices.ContainsFunc(c.replayFrames(media.TrackAudio), func(frame client.Frame) bool {
			return frame.Track == track && frame.CaptureTime > after
		})
	})
}

func (c *camera) waitForEvent() (list client.EventList) {
	waitUntil(c.t, fmt.Sprintf("camera %d has %d events", c.id, 1), func() bool {
		list, _ = c.api.ListEvents(c.t.Context(), c.id, c.period)
		return len(list.Events) == 1
	})
	return list
}

func TestVehicleFileTakesOverTheSpoolOfOneCamera(t *testing.T) {
	t.Parallel()
	api := startCluster(t)
	front := addCamera(t, api)
	keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: "rear"}, client.NewCamera{Name: "cabin"})
	require.NoError(t, err)
	rear := &camera{front.device, api, keys[0].ID, front.period}
	clip := front.joinPath("clip.mp4")
	require.NoError(t, exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=s=160x96:d=2", "-f", "lavfi", "-i", "sine=d=2", clip).Run())

	offline := front.startAgent("--source", clip, "--loop", "--interface", "absent0")
	front.waitForStatus("frames are spooled", func(status control.Status) bool { return status.BacklogFrames > 0 })
	beforeAlert := time.Now()
	front.runLocalCommand("alert", "Officer needs help")
	offline.stopAgent()
	restart := media.NewTimestamp(time.Now())

	require.NoError(t, os.WriteFile(front.joinPath("vehicle.yaml"), fmt.Appendf(nil, `
cameras:
  - {name: front, key_file: key, source: %[1]s, low_source: missing-low.mp4}
  - {name: rear, key: "%[2]s", source: %[1]s, low_source: %[1]s, loop: true, no_audio: true, source_delay: 450ms}
  - {name: cabin, key: "%[3]s", source: missing.mp4}
`, clip, keys[0].StreamKey, keys[1].StreamKey), 0o600))
	vehicle := front.startAgentWithoutKey("--config", front.joinPath("vehicle.yaml"))
	alert := front.waitForEvent().Events[0]
	assert.Equal(t, "Officer needs help", alert.Text)
	assert.WithinRange(t, alert.Time.Time(), beforeAlert.Add(-time.Second), restart.Time().Add(time.Second))
	front.waitForTrack(media.TrackVideo, restart)
	front.waitForTrack(media.TrackAudio, restart)
	rear.waitForTrack(media.TrackVideo, restart)
	var hasSourceDelay atomic.Bool
	viewer := api.NewViewer(client.ViewerConfig{})
	defer viewer.Close()
	viewer.Subscribe(keys[0].ID, func(frame *client.LiveFrame) {
		hasSourceDelay.Store(frame.SourceDelay == 450*time.Millisecond && frame.TimeUncertainty >= frame.SourceDelay)
	})
	waitUntil(t, "a frame's age bound and uncertainty include source_delay", hasSourceDelay.Load)
	waitUntil(t, "the cluster shows the failed source", func() bool {
		cabin, err := api.GetCamera(t.Context(), keys[1].ID)
		return err == nil && cabin.SourceError != ""
	})
	front.runLocalCommand("bookmark", "--camera", "rear")
	assert.Equal(t, media.MarkerBookmark, rear.waitForEvent().Events[0].Kind)
	assert.Regexp(t, `(?s)cabin.*missing\.mp4.*front.*missing-low\.mp4.*rear`, front.runLocalCommand("status"))
	vehicle.stopAgent()
	assert.NotContains(t, front.readLog(), "provisional")
	for _, frame := range rear.replayFrames(media.TrackAudio) {
		require.NotEqual(t, media.TrackAudio, frame.Track)
	}
}

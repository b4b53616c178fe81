package agent_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/test/agent/videoforms"
)

func TestWaitForTheEncoderOfANewPipeIsNotLost(t *testing.T) {
	t.Parallel()
	c := addCamera(t, startCluster(t))
	v, pipe := &twoCameraVehicle{front: c, clip: c.joinPath("clip.ts")}, c.joinPath("pipe")
	_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields("-f lavfi -i testsrc2=size=64x64:duration=2 -c:v libx264"), v.clip)...)
	require.NoError(t, err)
	clip, err := os.ReadFile(v.clip)
	require.NoError(t, err)
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	v.writeFile(frontEntry)
	v.agentProcess = c.startAgentWithoutKey("--config", c.joinPath("vehicle.yaml"))
	c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now()))
	c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now().Add(time.Second))) // The pause detector needs the frame interval.
	v.reloadFile(strings.Replace(frontEntry, "CLIP, loop: true", pipe, 1), "the configuration is reloaded")
	silentAt := media.NewTimestamp(time.Now().Add(time.Second))
	time.Sleep(4 * time.Second) // the minimum duration of the gap, with the 2 s by which the clip may be dated earlier
	require.NoError(t, os.WriteFile(pipe, clip, 0o600))
	var ranges []client.TimelineRange
	waitUntil(t, "the gap is unknown or lost, and precedes saved video", func() bool {
		timeline, err := c.api.GetTimeline(t.Context(), c.id, client.TimeRange{Start: silentAt, End: media.NewTimestamp(time.Now())})
		require.NoError(t, err)
		ranges = timeline.Ranges
		return len(ranges) > 1 && (ranges[0].State == "unknown" || ranges[0].State == "lost") && ranges[1].State == "saved"
	})
	require.Equal(t, "unknown", ranges[0].State)
}

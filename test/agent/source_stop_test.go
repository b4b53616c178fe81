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
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/test/agent/videoforms"
)

func TestFramesThatASourceHoldsAreSpooledAtAStop(t *testing.T) {
	// At two frames a second, even a slow reader is too fast for the burst to pass for live video.
	const frameCount = 200
	c := addCamera(t, startCluster(t))
	// A burst that takes over 10 s to read is played in real time, so this agent runs alone and without the race detector.
	c.binary = clustertest.BuildClientBinary(t)
	path, pipe := c.joinPath("clip.ts"), c.joinPath("pipe")
	_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields(
		"-f lavfi -i testsrc2=size=320x240:rate=2:duration=100 -vf noise=alls=50:allf=t -c:v libx264 -preset ultrafast -qp 0"), path)...)
	require.NoError(t, err)
	clip, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, len(clip), 16<<20, "twice what the spool queues")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	agent := c.startAgent("--source", pipe)
	// The padding leaves no video in the pipe's buffer.
	padding := append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...)
	require.NoError(t, os.WriteFile(pipe, append(clip, strings.Repeat(string(padding), 2000)...), 0o600))
	agent.stopAgent()
	require.NoError(t, c.startAgent("--upload-only").waitForExit())
	require.Equal(t, frameCount, len(c.replayFrames()))
}

func TestTimeInWhichAReloadDisabledAudioIsNotLost(t *testing.T) {
	t.Parallel()
	c := addCamera(t, startCluster(t))
	v := &twoCameraVehicle{front: c, clip: c.joinPath("clip.ts")}
	_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields(
		"-f lavfi -i testsrc2=size=64x64:duration=2 -f lavfi -i sine=duration=2 -c:v libx264 -c:a aac"), v.clip)...)
	require.NoError(t, err)
	v.writeFile(frontEntry)
	v.agentProcess = c.startAgentWithoutKey("--config", c.joinPath("vehicle.yaml"))
	c.waitForTrack(media.TrackAudio, media.NewTimestamp(time.Now()))
	v.reloadFile(strings.Replace(frontEntry, "loop", "no_audio: true, loop", 1), "the configuration is reloaded")
	disabledAt := media.NewTimestamp(time.Now().Add(time.Second))
	c.waitForTrack(media.TrackVideo, disabledAt.Add(2*time.Second))
	v.reloadFile(frontEntry, "the configuration is reloaded")
	c.waitForTrack(media.TrackAudio, media.NewTimestamp(time.Now().Add(time.Second)))
	var state string
	waitUntil(t, "the gap has its final state", func() bool {
		timeline, err := c.api.GetTimeline(t.Context(), c.id, client.TimeRange{Start: disabledAt, End: disabledAt.Add(time.Second)}, media.TrackAudio)
		require.NoError(t, err)
		require.NotEmpty(t, timeline.TrackGaps)
		state = timeline.TrackGaps[0].Reason
		return state != "not_uploaded"
	})
	require.Equal(t, "never_captured", state)
}

func TestSilenceOfASourceThatAReloadReplacesIsNoPause(t *testing.T) {
	t.Parallel()
	c := addCamera(t, startCluster(t))
	v := &twoCameraVehicle{front: c, clip: c.joinPath("clip.ts")}
	_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields("-f lavfi -i testsrc2=size=64x64:duration=2 -c:v libx264"), v.clip)...)
	require.NoError(t, err)
	require.NoError(t, syscall.Mkfifo(c.joinPath("pipe"), 0o600))
	v.writeFile(frontEntry)
	v.agentProcess = c.startAgentWithoutKey("--config", c.joinPath("vehicle.yaml"))
	c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now()))
	c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now().Add(time.Second))) // The pause detector needs the frame interval.
	v.reloadFile(strings.Replace(frontEntry, "CLIP, loop: true", c.joinPath("pipe"), 1), "the configuration is reloaded")
	silentAt := media.NewTimestamp(time.Now().Add(time.Second))
	time.Sleep(3 * time.Second) // the minimum duration of the gap
	v.reloadFile(frontEntry, "the configuration is reloaded")
	c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now().Add(time.Second)))
	waitUntil(t, "the gap is unknown or lost, and precedes saved video", func() bool {
		timeline, err := c.api.GetTimeline(t.Context(), c.id, client.TimeRange{Start: silentAt, End: media.NewTimestamp(time.Now())})
		require.NoError(t, err)
		ranges := timeline.Ranges
		return len(ranges) > 1 && (ranges[0].State == "unknown" || ranges[0].State == "lost") && ranges[1].State == "saved"
	})
}

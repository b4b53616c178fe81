package agent_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
)

func TestOnDemandAgentExitsWhenItsPipeEndsAndLosesNothing(t *testing.T) {
	t.Parallel()
	c, clip := addCamera(t, startCluster(t)), generateClip(t, "baseline")
	require.NoError(t, c.api.SetCameraUpload(t.Context(), c.id, client.UploadSettings{Policy: client.UploadOnDemand}))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	c.stdin = reader
	agent := c.startAgent("--source", "-")
	c.waitForStatus("the agent is idle", func(status control.Status) bool { return status.UploadState.IsIdle })

	encoder := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clip, "-c", "copy", "-f", "mpegts", "-")
	encoder.Stdout = writer
	require.NoError(t, encoder.Run())
	require.NoError(t, writer.Close())
	require.Error(t, agent.waitForExit())
	require.Contains(t, c.readLog(), "they stay in the spool")
	require.Empty(t, c.replayFrames())

	c.stdin = nil
	require.NoError(t, c.startAgent("--upload-only").waitForExit())
	require.Len(t, c.replayFrames(), clipFrameCount)
}

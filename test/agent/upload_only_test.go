package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/control"
)

func TestUploadOnlySucceedsOnlyIfTheBacklogIsSaved(t *testing.T) {
	t.Parallel()
	c, clip := addCamera(t, startCluster(t)), generateClip(t, "baseline")
	require.Error(t, c.startAgent("--upload-only").waitForExit())
	require.Contains(t, c.readLog(), "has no spool of camera")

	vehicle := fmt.Sprintf("modems: [absent0]\ncameras:\n  - {name: front, key_file: key, source: %q}\n", clip)
	require.NoError(t, os.WriteFile(c.joinPath("vehicle.yaml"), []byte(vehicle), 0o600))
	offline := c.startAgentWithoutKey("--config", c.joinPath("vehicle.yaml"))
	waitUntil(t, "the clip is spooled", func() bool {
		status, _ := control.FetchStatus(t.Context(), c.joinPath("spool/front.sock"))
		return status.BacklogFrames == clipFrameCount
	})
	offline.stopAgent()

	// A directory in the place of the newest segment makes its reads fail.
	segments, err := filepath.Glob(c.joinPath("spool/camera-*/*.open"))
	require.NoError(t, err)
	require.Len(t, segments, 1)
	require.NoError(t, os.Rename(segments[0], c.joinPath("segment")))
	require.NoError(t, os.MkdirAll(filepath.Join(segments[0], "entry"), 0o700))
	require.Error(t, c.startAgent("--upload-only").waitForExit())
	require.Contains(t, c.readLog(), "a part of which could not be read")

	require.NoError(t, os.RemoveAll(segments[0]))
	require.NoError(t, os.Rename(c.joinPath("segment"), segments[0]))
	require.NoError(t, c.startAgent("--upload-only").waitForExit())
	require.Len(t, c.replayFrames(), clipFrameCount)
}

package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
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

func TestUploadOfAVehicleFailsWhileARemovedCameraHasABacklog(t *testing.T) {
	t.Parallel()
	api, clip := startCluster(t), generateClip(t, "baseline")
	c := addCamera(t, api)
	keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: "cabin"})
	require.NoError(t, err)
	front := fmt.Sprintf("cameras:\n  - {name: front, key_file: key, source: %q}\n", clip)
	both := front + fmt.Sprintf("  - {name: cabin, key: %q, source: %q}\n", keys[0].StreamKey, clip)
	startVehicle := func(vehicle string, arguments ...string) *agentProcess {
		require.NoError(t, os.WriteFile(c.joinPath("vehicle.yaml"), []byte(vehicle), 0o600))
		return c.startAgentWithoutKey(append(arguments, "--config", c.joinPath("vehicle.yaml"))...)
	}
	offline := startVehicle("modems: [absent0]\n" + both)
	waitUntil(t, "cabin has a backlog", func() bool {
		status, _ := control.FetchStatus(t.Context(), c.joinPath("spool/cabin.sock"))
		return status.BacklogFrames > 0
	})
	offline.stopAgent()
	require.Error(t, startVehicle(front, "--upload-only").waitForExit())
	require.Contains(t, c.readLog(), "is not configured, and has a backlog")
	require.NoError(t, c.startAgent("--upload-only").waitForExit(), "one key stands only for its own camera")
	require.NoError(t, startVehicle(both, "--upload-only").waitForExit())
}

func TestUploadOfARemovedCameraTakesNoAlert(t *testing.T) {
	t.Parallel()
	v := startTwoCameraVehicle(t, startCluster(t), "modems: [absent0]\n")
	waitForBacklog := func(socketName string) {
		waitUntil(t, socketName+" reports a backlog", func() bool {
			status, _ := control.FetchStatus(t.Context(), v.joinPath(socketName))
			return status.BacklogFrames > 0
		})
	}
	waitForBacklog("spool/rear.sock")
	v.stopAgent()
	v.startAgentWithoutKey("--upload-only", "--key-file", v.joinPath("rear.key"), "--interface", "absent0", "--control-socket", v.joinPath("upload.sock"))
	waitForBacklog("upload.sock")
	v.startAgent("--source", v.clip, "--loop")
	v.waitForStatus("the default socket answers", func(status control.Status) bool {
		require.Equal(t, v.front.id, status.Camera)
		return status.ReceivingVideo
	})
	v.runLocalCommand("alert", "Officer needs help")
	require.Equal(t, "Officer needs help", v.front.waitForEvent().Events[0].Text)
}

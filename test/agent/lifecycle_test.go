package agent_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
)

func TestDeviceLifecycle(t *testing.T) {
	api := startCluster(t)
	runConcurrently(t, map[string]func(*testing.T){
		"theft":    func(t *testing.T) { checkStolenCamera(t, addCamera(t, api)) },
		"crash":    func(t *testing.T) { checkKilledAgent(t, addCamera(t, api)) },
		"alert":    func(t *testing.T) { checkAlertBeforeKill(t, addCamera(t, api)) },
		"position": func(t *testing.T) { checkPositionAndModems(t, addCamera(t, api)) },
	})
}

// listenAsGPSD returns the address of a fake gpsd, and a function that sends a fix to its first client.
func listenAsGPSD(t *testing.T) (address string, sendFix func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var connection net.Conn
	return listener.Addr().String(), func() {
		if connection == nil {
			connection, err = listener.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
		}
		fmt.Fprintf(connection, `{"class":"TPV","mode":3,"time":%q,"lat":47.61,"lon":-122.33}`+"\r\n", time.Now().Format(time.RFC3339Nano))
	}
}

func checkStolenCamera(t *testing.T, c *camera) {
	clip := generateClip(t, "baseline")
	// Only GPS time proves that an offline run preceded the revocation.
	gpsdAddress, sendFix := listenAsGPSD(t)
	offline := c.startAgent("--source", clip, "--interface", "absent0", "--gpsd", gpsdAddress)
	sendFix()
	c.waitForStatus("the clip and the position are spooled", func(status control.Status) bool {
		return status.BacklogFrames == clipFrameCount+1 && !status.ReceivingVideo
	})
	offline.stopAgent()
	require.NoError(t, c.api.RevokeCameras(t.Context(), c.id))

	require.Error(t, c.startAgent("--source", clip).waitForExit())
	assert.Contains(t, c.readLog(), "the stream key is revoked; 121 frames stay in the spool")
	assert.Empty(t, c.replayFrames())

	newKey, err := c.api.RotateKey(t.Context(), c.id)
	require.NoError(t, err)
	c.writeKey(newKey.StreamKey)
	require.Error(t, c.startAgent("--upload-only").waitForExit())
	assert.Contains(t, c.readLog(), "60 frames that may follow the revocation stay in the spool")
	assert.Equal(t, clipFrameCount+1, len(c.replayFrames()))

	require.NoError(t, c.api.ApproveFootage(t.Context(), c.id))
	waitUntil(t, "the owner has learned of the approval", func() bool { return c.startAgent("--upload-only").waitForExit() == nil })
	assert.Equal(t, 2*clipFrameCount+1, len(c.replayFrames()))
}

func checkKilledAgent(t *testing.T, c *camera) {
	clip := generateClip(t, "high-b-frames")
	offline := c.startAgent("--source", clip, "--interface", "absent0")
	c.waitForStatus("the clip is spooled", func(status control.Status) bool {
		return status.BacklogFrames == clipFrameCount && !status.ReceivingVideo
	})
	require.Error(t, c.startAgent("--upload-only").waitForExit())
	assert.Contains(t, c.readLog(), "another agent may be using it")
	require.NoError(t, offline.command.Process.Kill())
	require.Error(t, offline.waitForExit())

	require.NoError(t, c.startAgent("--upload-only").waitForExit())
	c.checkRecording(clip)
}

func checkAlertBeforeKill(t *testing.T, c *camera) {
	offline := c.startAgent("--source", generateClip(t, "main"), "--loop", "--interface", "absent0")
	c.waitForStatus("video is captured", func(status control.Status) bool { return status.ReceivingVideo })
	c.runLocalCommand("alert", "Officer needs help")
	require.NoError(t, offline.command.Process.Kill())
	require.Error(t, offline.waitForExit())

	c.startAgent("--upload-only")
	assert.Equal(t, "Officer needs help", c.waitForEvent().Events[0].Text)
}

func checkPositionAndModems(t *testing.T, c *camera) {
	gpsdAddress, sendFix := listenAsGPSD(t)
	c.startAgent("--source", generateClip(t, "main"), "--loop", "--interface", "lo", "--gpsd", gpsdAddress)

	var track client.FeatureCollection
	waitUntil(t, "a position is recorded", func() bool {
		sendFix()
		var err error
		track, err = c.api.ListCameraPositions(t.Context(), c.id, c.period)
		require.NoError(t, err)
		return len(track.Features) > 0
	})
	assert.InDeltaSlice(t, []float64{-122.33, 47.61}, track.Features[0].Geometry.Coordinates[:], 1e-6)
	waitUntil(t, "the API shows the modem's rate", func() bool {
		detail, err := c.api.GetCamera(t.Context(), c.id)
		require.NoError(t, err)
		return len(detail.Modems) == 1 && detail.Modems[0].Name == "lo" && detail.Modems[0].RateKbps > 0
	})
}

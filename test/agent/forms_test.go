package agent_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/test/agent/h264forms"
)

func TestEveryFormReplaysAndExportsToIdenticalPictures(t *testing.T) {
	api := startCluster(t)
	subtests := map[string]func(*testing.T){"standard-input": func(t *testing.T) {
		c, clip := addCamera(t, api), generateClip(t, "b-frames-mpegts")
		file, err := os.Open(clip)
		require.NoError(t, err)
		defer file.Close()
		c.stdin = file
		require.NoError(t, c.startAgent("--source", "-").waitForExit())
		c.checkRecording(clip)
	}}
	for _, form := range h264forms.Forms {
		subtests[form.Name] = func(t *testing.T) {
			c, clip := addCamera(t, api), generateClip(t, form.Name)
			require.NoError(t, c.startAgent("--source", clip).waitForExit())
			c.checkRecording(clip)
		}
	}
	runConcurrently(t, subtests)
}

func (c *camera) checkRecording(clip string) {
	expected := decodePictures(c.t, clip)
	var byteStream []byte
	for _, frame := range c.replayFrames() {
		units, err := h264.SplitLengthPrefixed(frame.Payload, h264.LengthSize)
		require.NoError(c.t, err)
		for _, unit := range units {
			byteStream = append(append(byteStream, 0, 0, 0, 1), unit...)
		}
	}
	require.NoError(c.t, os.WriteFile(c.joinPath("replay.h264"), byteStream, 0o600))
	require.Equal(c.t, expected.Hashes, decodePictures(c.t, c.joinPath("replay.h264")).Hashes, "replay")

	exported, fileCount := c.exportPictures()
	require.Equal(c.t, expected.Hashes, exported.Hashes, "export")
	if fileCount == 1 { // Each file has its own time origin.
		assert.InDeltaSlice(c.t, expected.Times, exported.Times, float64(25*time.Millisecond), "exported presentation times")
	}
}

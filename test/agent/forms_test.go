package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/test/agent/videoforms"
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
	for _, form := range slices.Concat(videoforms.H264Forms, videoforms.H265Forms) {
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
	var path string
	for _, frame := range c.replayFrames() {
		var err error
		byteStream, err = nal.AppendAnnexB(byteStream, frame.Payload)
		require.NoError(c.t, err)
		path = c.joinPath("replay." + frame.VideoCodec().String())
	}
	require.NoError(c.t, os.WriteFile(path, byteStream, 0o600))
	require.Equal(c.t, expected.Hashes, decodePictures(c.t, path).Hashes, "replay")

	exported, fileCount := c.exportPictures()
	require.Equal(c.t, expected.Hashes, exported.Hashes, "export")
	if filepath.Ext(clip) == ".h264" || filepath.Ext(clip) == ".h265" { // ffmpeg gives such pictures no times.
		for index := range expected.Times {
			expected.Times[index] = time.Duration(index) * time.Second / 30
		}
	}
	if fileCount == 1 { // Each file has its own time origin.
		assert.InDeltaSlice(c.t, expected.Times, exported.Times, float64(25*time.Millisecond), "exported presentation times")
	}
}

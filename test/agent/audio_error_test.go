package agent_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/test/agent/videoforms"
)

func TestWrongAudioSampleRateIsShownByTheCluster(t *testing.T) {
	t.Parallel()
	c := addCamera(t, startCluster(t))
	// The timestamps are those of 16 kHz.
	_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields("-f lavfi -i testsrc2=size=64x64:duration=8 "+
		"-f lavfi -i sine=duration=16:sample_rate=8000 -c:v libx264 -c:a aac -bsf:a setts=ts=TS/2:duration=DURATION/2"), c.joinPath("clip.mp4"))...)
	require.NoError(t, err)
	c.startAgent("--source", c.joinPath("clip.mp4"), "--loop")
	waitUntil(t, "the cluster shows the audio error and no source error", func() bool {
		detail, err := c.api.GetCamera(t.Context(), c.id)
		return err == nil && detail.SourceError == "" && strings.Contains(detail.AudioError, "16000 Hz, not the declared 8000 Hz")
	})
}

package agent_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/test/agent/videoforms"
)

// clipFrameCount is the length of each form that these tests loop.
const clipFrameCount = 60

func TestNetworkSourcesAreRecordedAndReopened(t *testing.T) {
	api := startCluster(t)
	subtests := map[string]func(*testing.T){"rtsp-wrong-password": func(t *testing.T) {
		c, address := addCamera(t, api), agenttest.AllocateAddress()
		startRTSPCamera(t, address, generateClip(t, "baseline"))
		c.startAgent("--source", "rtsp://admin:mistyped@"+address+"/stream")
		waitUntil(t, "the agent names the cause", func() bool { return strings.Contains(c.readLog(), "refused the user name or password") })
		assert.NotContains(t, c.readLog(), "mistyped")
	}}
	for _, formName := range []string{"baseline", "high-b-frames", "sixty-slices", "no-vui"} {
		subtests["rtsp-"+formName] = func(t *testing.T) {
			c, clip, address := addCamera(t, api), generateClip(t, formName), agenttest.AllocateAddress()
			server := startRTSPCamera(t, address, clip)
			c.checkLoopedSource("rtsp://"+rtspCredentials+"@"+address+"/stream", clip, func() { (<-server.players).Close() })
		}
	}
	for name, urls := range map[string]struct{ agent, encoder string }{
		"udp":          {"udp://ADDRESS", "udp://ADDRESS"},
		"srt-listener": {"srt://ADDRESS?mode=listener&passphrase=a-long-password", "srt://ADDRESS?passphrase=a-long-password&connect_timeout=60000"},
		"srt-caller":   {"srt://ADDRESS", "srt://ADDRESS?mode=listener"},
	} {
		subtests[name] = func(t *testing.T) {
			c, clip, address := addCamera(t, api), generateClip(t, "high-b-frames"), strings.NewReplacer("ADDRESS", agenttest.AllocateAddress())
			startEncoder := func() *exec.Cmd {
				encoder := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", clip, "-c", "copy", "-f", "mpegts", address.Replace(urls.encoder))
				startProcess(t, encoder)
				return encoder
			}
			encoder := startEncoder()
			c.checkLoopedSource(address.Replace(urls.agent), clip, func() {
				require.NoError(t, encoder.Process.Kill())
				require.Error(t, encoder.Wait())
				startEncoder()
			})
		}
	}
	subtests["rtsp-packet-loss"] = func(t *testing.T) {
		c, clip, address := addCamera(t, api), generateClip(t, "four-slices"), agenttest.AllocateAddress()
		startRTSPCamera(t, address, clip, 20)
		c.startAgent("--source", "rtsp://"+rtspCredentials+"@"+address+"/stream")
		c.waitForBackfill(clipFrameCount + 1)
		exported, _ := c.exportPictures()
		expected := slices.Delete(decodePictures(t, clip).Hashes, 20, 30)
		assert.Subset(t, expected, exported.Hashes)
		assert.Subset(t, exported.Hashes, expected)
	}
	subtests["rotated-file"] = func(t *testing.T) {
		c := addCamera(t, api)
		clip := c.joinPath("rotated.mp4")
		_, err := videoforms.RunFFmpeg(t.Context(), "-i", generateClip(t, "baseline"), "-c", "copy", "-metadata:s:v", "rotate=90", clip)
		require.NoError(t, err)
		require.NoError(t, c.startAgent("--source", clip).waitForExit())
		c.checkRecording(clip)
	}
	subtests["rtmp"] = func(t *testing.T) {
		c, clip, location := addCamera(t, api), generateClip(t, "fragmented"), "rtmp://"+agenttest.AllocateAddress()+"/live/password"
		c.startAgent("--source", location)
		waitUntil(t, "the encoder has published the clip", func() bool {
			return exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-i", clip, "-c", "copy", "-f", "flv", location).Run() == nil
		})
		waitUntil(t, "the clip is recorded", func() bool { return len(c.replayFrames()) >= clipFrameCount })
		exported, _ := c.exportPictures()
		assert.Equal(t, decodePictures(t, clip).Hashes, exported.Hashes)
		assert.NotContains(t, c.readLog(), "ssword")
	}
	runConcurrently(t, subtests)
}

// checkLoopedSource checks that the export has consecutive pictures of clip, from any keyframe on,
// and that recording goes on after interruptSource.
func (c *camera) checkLoopedSource(location, clip string, interruptSource func()) {
	expected := slices.Repeat(decodePictures(c.t, clip).Hashes, 2)
	agent := c.startAgent("--source", location)
	c.waitForBackfill(clipFrameCount + 11)
	exported, _ := c.exportPictures()
	start := slices.Index(expected, exported.Hashes[0])
	require.GreaterOrEqual(c.t, start, 0)
	require.Equal(c.t, expected[start:][:clipFrameCount], exported.Hashes[:clipFrameCount])

	interruptSource()
	count := len(c.replayFrames())
	waitUntil(c.t, "recording resumes", func() bool { return len(c.replayFrames()) > count+clipFrameCount })
	agent.stopAgent()
	frames := c.replayFrames()
	for index := 1; index < len(frames); index++ {
		require.Greater(c.t, frames[index].CaptureTime, frames[index-1].CaptureTime)
	}
	assert.NotContains(c.t, c.readLog(), "ssword")
}

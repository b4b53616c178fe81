//go:build release

package upgrade

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestReleasedProgramsWorkBesideTalkBack(t *testing.T) {
	u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
	u.buildRelease(countyCommit)
	u.encodeClip("clip.mp4", "320x180")
	u.runCommand("ffmpeg", "-f", "lavfi", "-i", "sine=duration=1", "-c:a", "libopus", "speech.opus")
	u.startReleasedCluster()
	u.stopProcesses(syscall.SIGTERM, u.nodes...)
	u.startAllNodes(u.current)
	waitForTalk := func(camera, expected string) {
		u.waitUntil("the talk's result is: "+expected, func() bool {
			output, _ := u.newCommand(t.Context(), u.current, "talk", camera, "speech.opus").CombinedOutput() // The text decides.
			return strings.Contains(string(output), expected)
		})
	}
	for camera, program := range map[string]string{"released": u.released, "current": u.current} {
		u.writeFile(camera+".key", u.runCommand(u.current, "camera", "add", camera))
		u.startProcess(program, formatAgentArguments(camera, "--source", "clip.mp4", "--loop")...)
		u.waitUntil("the agent has uploaded video", func() bool { return u.replayCamera(u.released, camera) != "" })
	}
	waitForTalk("released", "The unit cannot receive speech until its agent is upgraded")
	u.startProcess(u.current, "agent", "listen", "--spool-dir", "current.spool", "--format", "opus")
	waitForTalk("current", "The unit played")

	fingerprint, exportCount := u.runCommand(u.current, "export-key", "--fingerprint"), 0
	u.waitUntil("the released program exports and verifies the speech", func() bool {
		exportCount++
		name := fmt.Sprintf("export%d.zip", exportCount)
		u.runCommand(u.released, "export", "current", "--start", "1h", "-o", name)
		return strings.Contains(u.runCommand(u.released, "verify", name, "--fingerprint", fingerprint), "_dispatcher.mp4")
	})
	assert.Contains(t, u.runCommand(u.current, "verify", fmt.Sprintf("export%d.zip", exportCount), "--fingerprint", fingerprint), "to the unit")
	require.NotEmpty(t, u.replayCamera(u.released, "current"))
}

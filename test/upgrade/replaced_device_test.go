//go:build release

package upgrade

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestPauseIsNeverCapturedOnlyIfNoEarlierReleaseReplacedTheDevice(t *testing.T) {
	u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
	u.buildRelease(audioCommit)
	u.runCommand("ffmpeg", "-nostdin", "-f", "lavfi", "-i", "testsrc2=r=25:d=5:s=160x90", "-vf", "select='lt(t,1)+gte(t,4)'",
		"-fps_mode", "passthrough", "-c:v", "libx264", "-g", "25", "-bf", "0", "paused.mp4")
	u.startReleasedCluster()
	cameras := []string{"approved", "rotated", "unchanged"}
	for _, camera := range cameras {
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera))
		u.runCommand(u.released, formatAgentArguments(camera, "--source", "paused.mp4")...)
	}
	u.runCommand(u.released, "camera", "rotate", "rotated")
	u.waitUntil("the first device is offline", func() bool {
		return queryJSON[client.CameraDetail](u.site, u.released, "camera", "show", "approved").State == client.CameraOffline
	})
	u.runCommand(u.released, "agent", "--key-file", "approved.key", "--spool-dir", "replacement.spool", "--source", "paused.mp4")
	u.runCommand(u.released, "camera", "approve-device", "approved")
	u.stopProcesses(syscall.SIGKILL, u.nodes...)
	u.startAllNodes(u.current)
	for _, camera := range cameras {
		ranges := queryJSON[[]client.TimelineRange](u.site, u.current, "timeline", camera, "--start", "1h")
		savedIndex := slices.IndexFunc(ranges, func(part client.TimelineRange) bool { return part.State == "saved" })
		assert.Equal(t, camera == "unchanged", ranges[savedIndex+1].State == "never_captured", "camera %s: %v", camera, ranges)
	}
}

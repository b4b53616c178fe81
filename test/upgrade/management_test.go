//go:build release

package upgrade

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestReleasedAgentStreamsAndIsShownAsUnmanageable(t *testing.T) {
	u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
	u.buildRelease(countyCommit)
	u.encodeClip("clip.mp4", "320x180")
	u.startReleasedCluster()
	u.stopProcesses(syscall.SIGTERM, u.nodes...)
	u.startAllNodes(u.current)
	u.waitUntilReady(u.current)
	for camera, program := range map[string]string{"released": u.released, "current": u.current} {
		u.writeFile(camera+".key", u.runCommand(u.current, "camera", "add", camera))
		u.startProcess(program, formatAgentArguments(camera, "--source", "clip.mp4", "--loop")...)
	}
	for management, camera := range map[string]string{"unsupported": "released", "supported": "current"} {
		u.waitUntil("the list has the "+camera+" agent", func() bool {
			cameras := queryJSON[[]client.Camera](u.site, u.current, "fleet", "list", "--management", management, "--state", "live")
			return len(cameras) == 1 && cameras[0].Name == camera
		})
	}
	for _, command := range []string{"logs", "rotate-keys"} {
		output, err := u.newCommand(t.Context(), u.current, "fleet", command, "released").CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(output), "too old to be managed")
	}
	assert.Contains(t, u.runCommand(u.current, "fleet", "logs", "current"), "connected to the cluster")
	assert.Contains(t, u.runCommand(u.current, "fleet", "rotate-keys", "current"), "rotated")
	assert.NotEmpty(t, u.replayCamera(u.released, "released"))
}

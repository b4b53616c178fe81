//go:build release

package upgrade

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

// rollingCommit is the oldest release whose nodes work beside the current ones.
const rollingCommit = "8e56d09"

func TestNodesUpgradeOneAtATimeWhileCamerasRecord(t *testing.T) {
	for _, commit := range []string{rollingCommit, archiveCommit} {
		t.Run(commit, func(t *testing.T) { checkRollingUpgrade(t, commit) })
	}
}

func checkRollingUpgrade(t *testing.T, commit string) {
	u := &upgrade{site: newSite(t), current: clustertest.BuildBinary(t)}
	u.buildRelease(commit)
	u.encodeClip("clip.mp4", "320x180")
	u.startReleasedCluster()
	for index := range nodeCount {
		camera := fmt.Sprint("camera", index)
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera, "--group", "patrol"))
		agent := u.startProcess(u.released, formatAgentArguments(camera, "--source", "clip.mp4")...)
		u.waitUntil("the agent has uploaded video", func() bool { return u.replayCamera(u.released, camera) != "" })
		u.runCommand(u.released, "event", "bookmark", camera, "Arrest")
		u.runCommand(u.released, "export", camera, "--start", "1h", "-o", camera+".zip")
		u.stopProcesses(syscall.SIGTERM, u.nodes[index])
		u.nodes[index] = u.startProcess(u.current, "node", "--config", formatConfigName(index))
		u.waitUntilReady(u.released)
		require.NoError(t, agent.Wait())
		require.Equal(t, clipFrameCount, u.countFrames(u.replayCamera(u.released, camera)), camera)
	}
	u.waitUntil("the incident log has the bookmarks that released nodes stored", func() bool {
		return len(queryJSON[[]client.IncidentEvent](u.site, u.current, "event", "log", "--text", "arrest")) == nodeCount
	})
	u.runCommand(u.current, "verify", "camera0.zip", "--fingerprint", u.runCommand(u.current, "export-key", "--fingerprint"))
}

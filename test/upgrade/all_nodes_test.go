//go:build release

package upgrade

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestAllNodesUpgradeTogetherWhileACameraSpools(t *testing.T) {
	for _, commit := range []string{audioCommit, archiveCommit, countyCommit} {
		t.Run(commit, func(t *testing.T) {
			u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
			u.buildRelease(commit)
			u.encodeClip("clip.mp4", "320x180")
			u.startReleasedCluster()
			u.writeFile("patrol.key", u.runCommand(u.released, "camera", "add", "patrol", "--group", "patrol"))
			agent := u.startProcess(u.released, formatAgentArguments("patrol", "--source", "clip.mp4", "--loop")...)
			u.waitUntil("the agent has uploaded video", func() bool { return u.replayCamera(u.released, "patrol") != "" })
			u.runCommand(u.released, "event", "bookmark", "patrol", "Arrest")
			u.runCommand(u.released, "export", "patrol", "--start", "1h", "-o", "released.zip")
			u.stopProcesses(syscall.SIGTERM, u.nodes...)
			u.waitUntil("the agent spools a whole clip", func() bool { return u.readBacklogCount("patrol") > 3*clipFrameCount })
			u.runCommand(u.released, "agent", "alert", "--spool-dir", "patrol.spool", "During the upgrade")

			u.startAllNodes(u.current)
			u.waitUntil("the released agent has uploaded its backlog", func() bool { return u.readBacklogCount("patrol") < clipFrameCount/2 })
			u.stopProcesses(syscall.SIGTERM, agent)
			u.runCommand(u.released, formatAgentArguments("patrol", "--upload-only")...)
			u.writeFile("reference.key", u.runCommand(u.released, "camera", "add", "reference"))
			u.runCommand(u.released, formatAgentArguments("reference", "--source", "clip.mp4")...)
			footage, clip := u.replayCamera(u.current, "patrol"), u.replayCamera(u.current, "reference")
			require.Greater(t, u.countFrames(footage), clipFrameCount)
			require.True(t, strings.HasPrefix(strings.Repeat(clip, 1+len(footage)/len(clip)), footage), "the footage has a gap")
			require.Contains(t, u.runCommand(u.released, "event", "open"), "During the upgrade")
			u.waitUntil("the incident log has the bookmark that a released node stored", func() bool {
				return len(queryJSON[[]client.IncidentEvent](u.site, u.current, "event", "log", "--text", "arrest")) == 1
			})
			u.runCommand(u.current, "verify", "released.zip", "--fingerprint", u.runCommand(u.current, "export-key", "--fingerprint"))
		})
	}
}

func TestNodeBesideAnotherReleaseNamesTheRemedyAndHarmsNothing(t *testing.T) {
	const remedy = "Stop all nodes, and start them with the same release"
	u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
	u.buildRelease(countyCommit)
	u.encodeClip("clip.mp4", "320x180")
	u.startReleasedCluster()
	u.stopProcesses(syscall.SIGTERM, u.nodes[2])
	u.startNode(u.current, 2)
	u.waitUntil("the upgraded node names the remedy", func() bool { return strings.Contains(u.fetchBody(u.urls[2]+"/api/v1/status"), remedy) })

	u.writeFile("patrol.key", u.runCommand(u.released, "camera", "add", "patrol"))
	u.runCommand(u.released, formatAgentArguments("patrol", "--source", "clip.mp4")...)
	status := queryJSON[client.Status](u.site, u.released, "status", "--server", u.urls[0], "--token-file", "token")
	require.False(t, status.Nodes[2].Reachable, "a released node accepts the upgraded one")

	u.stopProcesses(syscall.SIGTERM, u.nodes...)
	u.startAllNodes(u.current)
	require.Equal(t, clipFrameCount, u.countFrames(u.replayCamera(u.current, "patrol")))
}

//go:build release

package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

// A released agent and a released viewer know nothing of standbys or of epochs that start with no commit.
func TestReleasedAgentAndViewerFailOver(t *testing.T) {
	u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
	u.buildRelease(countyCommit)
	u.encodeClip("clip.mp4", "320x180")
	u.startReleasedCluster()
	u.stopProcesses(syscall.SIGTERM, u.nodes...)
	u.startAllNodes(u.current)
	u.writeFile("patrol.key", u.runCommand(u.released, "camera", "add", "patrol"))
	agent := u.startProcess(u.released, formatAgentArguments("patrol", "--source", "clip.mp4", "--loop")...)
	u.watchCamera("patrol")

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		before := queryJSON[client.CameraDetail](u.site, u.current, "camera", "show", "patrol")
		ownerIndex := u.findNodeIndex(before.OwnerNode)
		require.NoError(t, u.nodes[ownerIndex].Process.Signal(signal))
		u.watchCamera("patrol")
		u.waitUntil("the camera has another owner and a higher epoch", func() bool {
			after := queryJSON[client.CameraDetail](u.site, u.current, "camera", "show", "patrol")
			return after.OwnerNode != before.OwnerNode && after.Epoch > before.Epoch
		})
		if signal == syscall.SIGSTOP {
			require.NoError(t, u.nodes[ownerIndex].Process.Signal(syscall.SIGCONT))
		} else {
			require.Error(t, u.nodes[ownerIndex].Wait())
			u.startNode(u.current, ownerIndex)
		}
		u.waitUntilReady(u.current)
	}

	u.stopProcesses(syscall.SIGTERM, agent)
	u.runCommand(u.released, formatAgentArguments("patrol", "--upload-only")...)
	u.writeFile("reference.key", u.runCommand(u.released, "camera", "add", "reference"))
	u.runCommand(u.released, formatAgentArguments("reference", "--source", "clip.mp4")...)
	footage, clip := u.replayCamera(u.current, "patrol"), u.replayCamera(u.current, "reference")
	require.Greater(t, u.countFrames(footage), clipFrameCount)
	require.True(t, strings.HasPrefix(strings.Repeat(clip, 1+len(footage)/len(clip)), footage), "the footage has a gap")
}

// watchCamera requires a released viewer to get live video of camera.
func (u *upgrade) watchCamera(camera string) {
	id := queryJSON[struct{ ID int }](u.site, u.released, "camera", "show", camera).ID
	u.runCommand("env", "SSL_CERT_FILE=ca.pem", u.releasedViewer, fmt.Sprint(id), strings.Join(u.urls, ","), u.token)
}

func (u *upgrade) findNodeIndex(id int) int {
	nodes := queryJSON[client.Status](u.site, u.current, "status").Nodes
	position := slices.IndexFunc(nodes, func(node client.NodeStatus) bool { return node.ID == id })
	require.GreaterOrEqual(u.t, position, 0, "status lacks node %d", id)
	var index int
	_, err := fmt.Sscanf(nodes[position].Name, "node%d", &index)
	require.NoError(u.t, err)
	return index
}

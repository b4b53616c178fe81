package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestRotatedAgentFollowsItsKeyThroughARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, w, spoolDirectory := f.addPatrolCamera(t, "214"), f.newWorkstation(t), createSpoolDirectory(t)
	runOnNode := func(index int, command string) string {
		return w.runCommand("cluster " + command + " --config " + f.Nodes()[index].ConfigFile)
	}
	startAgent(t, camera.StreamKey, spoolDirectory)
	waitForKeyChanges := func(count int) {
		t.Helper()
		waitUntil(t, "the agent is connected with the expected key", func() bool {
			log, _ := f.admin.FetchAgentLog(t.Context(), camera.ID, 0)
			return strings.Count(log.Text, "has accepted another of this camera's keys") >= count
		})
	}
	w.waitForOutput("camera list", "214 patrol live")
	runOnNode(0, "backup control.backup")
	// Only the node that answers is sure to have copied the change.
	lastNode := f.newClient(t, 2, f.Administrator.APIToken)
	waitUntil(t, "the key is rotated", func() bool {
		results, err := lastNode.RotateAgentKeys(t.Context(), client.AgentSelection{All: true})
		return err == nil && results[0].Outcome == client.RotationDone
	})
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(filepath.Join(node.DiskDirectory, "control"))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(f.Nodes()[0].DiskDirectory), os.RemoveAll(f.Nodes()[1].DiskDirectory)))
	startNode := func(index int, command string) {
		runOnNode(index, command)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	startNode(0, "restore control.backup")
	runOnNode(0, "promote")
	joinToken := runOnNode(0, "token")
	startNode(1, "join "+joinToken)
	waitForKeyChanges(2) // The backup has the configured key.
	startNode(2, "join "+joinToken)
	waitForKeyChanges(3) // The last disk has the rotated one.
}

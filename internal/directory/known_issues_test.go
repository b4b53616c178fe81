//go:build knownissues

package directory

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestKnownIssueCutOffNodeOfThreeCallsNoStreamingCameraOffline(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[2], 1, depot)
	f.waitForState(f.nodes[0], client.CameraLive)
	f.store.SetQuorum(false)
	cutLinks(f.nodes[0], f.nodes[1:]...)
	require.Never(t, func() bool {
		return f.nodes[0].DescribeLocally(f.fleet.GetCamera(1)).State == client.CameraOffline
	}, testTimeout, pollInterval)
}

func TestKnownIssueLastContactSurvivesACrashOfTheOwnerAndTheIndexNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[2], 1, depot)
	expected := f.waitForState(f.nodes[0], client.CameraLive).LastContact
	// A node saves its statuses when it stops in order, so a crash is a start on a copy from before that.
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for position, node := range f.nodes {
		require.NoError(t, os.CopyFS(directories[position], os.DirFS(node.stateDirectory)))
	}
	for _, node := range f.nodes {
		node.stop()
	}
	for position := range f.nodes {
		f.meshes.Restart(position)
		f.nodes[position] = f.buildNode(position, directories[position])
	}
	for _, node := range f.nodes {
		f.runNode(node)
	}
	require.Eventually(t, func() bool { return f.nodes[0].WaitUntilMerged(t.Context()) == nil }, testTimeout, pollInterval)
	require.GreaterOrEqual(t, f.nodes[0].ObserveLocally(1).Status.LastContact, expected)
}

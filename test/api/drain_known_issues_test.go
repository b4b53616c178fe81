//go:build knownissues

package api_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// The first node cannot see the copies of the second, so it counts the footage that the second shares with the drained one as needed.
func TestKnownIssueDrainEndsWhileTheLinkBetweenTwoOtherNodesIsCut(t *testing.T) {
	t.Parallel()
	const drainTimeout = 30 * time.Second
	f := newFixture(t, localcluster.Options{NodeCount: 4, Partitionable: true})
	var camera client.CameraDetail
	for number := 0; min(camera.OwnerNode, camera.ReplicaNode) != 2 || max(camera.OwnerNode, camera.ReplicaNode) != 4; number++ {
		require.Less(t, number, 40, "no camera is on the nodes 2 and 4")
		key := f.addPatrolCamera(t, fmt.Sprint("Unit ", number))
		startAgent(t, key.StreamKey, t.TempDir())
		waitUntil(t, "the camera is live", func() bool {
			camera, _ = f.admin.GetCamera(t.Context(), key.ID)
			return camera.State == client.CameraLive
		})
	}
	f.waitForFootage(t, camera.ID)
	require.NoError(t, errors.Join(f.CutLink(0, 1), f.CutLink(1, 0)))
	command := f.newWorkstation(t).newCommand("node drain " + f.Nodes()[3].Name)
	require.NoError(t, command.Start())
	defer time.AfterFunc(drainTimeout, func() { _ = command.Process.Kill() }).Stop()
	require.NoError(t, command.Wait(), "the drain did not end within %v", drainTimeout)
}

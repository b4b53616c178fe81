package deployment

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestNodeThatStartsWithoutQuorumSignsInAndListsCameras(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	_, err := cluster.Client().AddCameras(t.Context(), client.NewCamera{Name: "Unit 214", Group: "patrol"})
	require.NoError(t, err)
	require.NoError(t, cluster.Stop(t.Context(), 0))
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	require.NoError(t, cluster.Restart(0, localcluster.DiskKeep))

	var status client.Status
	require.Eventually(t, func() bool {
		status, err = cluster.Client().GetStatus(t.Context())
		return err == nil
	}, testTimeout, testPollInterval)
	assert.False(t, status.HasQuorum)
	_, err = cluster.Client().SignIn(t.Context(), client.SignInRequest{Username: cluster.Administrator.Username, Password: cluster.Administrator.Password})
	require.NoError(t, err)
	list, err := cluster.Client().ListCameras(t.Context(), client.CameraFilter{})
	require.NoError(t, err)
	assert.Len(t, list.Cameras, 1)
}

package deployment

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestNodeWithAnOldDiskAuthorizesNothingUntilItHasCaughtUp(t *testing.T) {
	cluster, ctx := clustertest.Start(t, localcluster.Options{}), t.Context()
	password := client.SignInRequest{Username: cluster.Administrator.Username, Password: cluster.Administrator.Password}
	session, err := cluster.Client().SignIn(ctx, password)
	require.NoError(t, err)
	config := cluster.ClientConfig()
	config.Addresses, config.Token = []string{cluster.Nodes()[0].BaseURL}, session.Token
	revoked, err := client.New(config)
	require.NoError(t, err)
	defer revoked.Close()
	require.NoError(t, cluster.SnapshotDisks(0))
	require.NoError(t, revoked.SignOut(ctx))
	for index := range cluster.Nodes() {
		require.NoError(t, cluster.Kill(index))
	}

	require.NoError(t, cluster.Restart(0, localcluster.DiskOld))
	waitForRefusal := func(code apierror.Code, message string) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			_, err := revoked.GetStatus(ctx)
			assert.Error(t, err, "the revoked token is accepted")
			var refusal *apierror.Error
			require.ErrorAs(attempt, err, &refusal)
			assert.Equal(attempt, code, refusal.Code)
			assert.Contains(attempt, refusal.Message, message)
		}, testTimeout, testPollInterval)
	}
	const recovery = "waiting for node2, node3. To go on without node2, node3, stop one running node, run `fieldcam cluster restore`"
	waitForRefusal(apierror.Unavailable, recovery)
	assert.ErrorContains(t, revoked.CheckReady(ctx, config.Addresses[0]), recovery)
	_, err = revoked.SignIn(ctx, password)
	assert.ErrorContains(t, err, recovery)
	assert.Eventually(t, func() bool { return strings.Contains(cluster.Nodes()[0].ReadLogTail(), recovery) }, testTimeout, testPollInterval)

	require.NoError(t, cluster.Restart(1, localcluster.DiskKeep))
	require.NoError(t, cluster.Restart(2, localcluster.DiskKeep))
	waitForRefusal(apierror.Unauthenticated, "")
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

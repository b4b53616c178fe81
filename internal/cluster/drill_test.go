package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func (n *testNode) restoreDrill(backupFile string) error {
	_, err := Restore(n.t.Context(), n.config, RestoreOptions{
		BackupFile: backupFile, IsDrill: true, Overwrite: true, Logger: n.logger,
		Advance: func(entry control.Entry, _ time.Duration) (control.Entry, error) { return entry, nil },
	})
	return err
}

func (n *testNode) startDrill(backupFile string) {
	require.NoError(n.t, n.restoreDrill(backupFile))
	n.start()
	require.Eventually(n.t, n.HasCaughtUp, testTimeout, testPollInterval)
}

func TestDrillIsRefusedOnTheDirectoriesOrAddressOfANode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	live, spare := c.nodes[0], c.configureNode("")
	backupFile := live.writeBackup()
	require.NoError(t, live.WaitUntilCopied(t.Context()))
	live.stop()
	live.config.Cluster, spare.config.Cluster = spare.config.Cluster, live.config.Cluster
	assert.ErrorContains(t, spare.restoreDrill(backupFile), `address of node "node1"`)
	assert.ErrorContains(t, live.restoreDrill(""), "state_directory")
	live.eraseDisk()
	assert.ErrorContains(t, live.restoreDrill(backupFile), "data directories")
}

func TestStateOfADrillNeedsOverwriteForARealRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	backupFile, drill := c.nodes[0].writeBackup(), c.configureNode("")
	c.nodes[0].stop()
	require.NoError(t, drill.restoreDrill(backupFile))
	drill.startDrill("")
	require.True(t, drill.IsDrill())
	drill.stop()
	require.ErrorContains(t, drill.restoreState("", false), "is that of a drill")
	require.NoError(t, drill.restoreState("", true))
	drill.start()
	require.Eventually(t, drill.HasCaughtUp, testTimeout, testPollInterval)
	require.False(t, drill.IsDrill())
}

func TestNodeIgnoresADrillAtTheAddressOfItsPeer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	absent, waiting := c.nodes[0], c.nodes[1]
	absent.putValue(testHoldKey, "live")
	backupFile := absent.writeBackup()
	crashTogether(absent, waiting)
	drill := c.configureNode("")
	drill.config.Name = absent.config.Name
	drill.startDrill(backupFile)
	drill.deleteKey(testHoldKey)
	drill.deleteKey(control.NodeSchema.Key("2")) // The answer to a removed node would erase its state.
	drill.stop()
	drill.config.Cluster = absent.config.Cluster
	drill.start()
	require.Eventually(t, drill.HasCaughtUp, testTimeout, testPollInterval)
	c.configureNode("").joinAndStart(drill)

	waiting.start()
	_, err := waiting.supervisor.prober.probeNode(t.Context(), drill.Self(), false)
	require.ErrorContains(t, err, "drill")
	drill.crash()
	absent.start()
	assert.Equal(t, "live", waiting.getValue(testHoldKey))
}

func TestDrillRemovesNothingFromARealRestoreOfItsBackup(t *testing.T) {
	t.Parallel()
	for name, isDeclared := range map[string]bool{"declared": true, "revealed by a later copy": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.NotEmpty(t, joinDrillToRestoreOfItsBackup(t, isDeclared, !isDeclared).getValue(testTokenKey))
		})
	}
}

// joinDrillToRestoreOfItsBackup returns the restored node. Only the drill has deleted testTokenKey.
func joinDrillToRestoreOfItsBackup(t *testing.T, isDeclared, keepsDataDirectory bool) *testNode {
	c := startTestCluster(t, 1)
	live, drill := c.nodes[0], c.configureNode("")
	live.putValue(testTokenKey, "saved")
	backupFile := live.writeBackup()
	live.stop()
	if isDeclared {
		drill.startDrill(backupFile)
	} else {
		drill.restoreAndStart(backupFile)
	}
	drill.deleteKey(testTokenKey)
	drill.keepOnlyDataDirectory()
	live.start()
	live.putValue("key", "after the drill")
	live.keepOnlyDataDirectory()
	if !keepsDataDirectory {
		live.config.Storage.DataDirectories = []string{t.TempDir()}
	}
	live.restoreAndStart(backupFile)
	drill.joinAndStart(live)
	require.False(t, live.IsDrill())
	require.False(t, drill.IsDrill())
	return live
}

func TestDrillThatReachesTheClusterAdvisesAnIsolatedHost(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	require.ErrorContains(t, c.configureNode("").restoreDrill(c.nodes[0].writeBackup()), "does not reach the cluster's nodes")
}

package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/restore"
)

func (n *testNode) startDrill(backupFile string) {
	require.NoError(n.t, n.restoreInQuarantine(backupFile, true))
	n.start()
	require.Eventually(n.t, n.HasCaughtUp, testTimeout, testPollInterval)
	require.True(n.t, n.IsQuarantined())
}

func TestNodesFollowARestoreOnlyAfterItsPromotion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restored, follower := c.nodes[0], c.nodes[1]
	require.ErrorIs(t, restored.Promote(t.Context()), restore.ErrPromotionRefused)
	crashTogether(c.nodes...)
	restored.startDrill("")
	follower.start()
	follower.waitForRecoveryText("in quarantine on node1. Unless it is a drill, run `fieldcam cluster promote` there.")
	require.Equal(t, "seeded", follower.getCachedValue("seed"))

	require.NoError(t, Promote(t.Context(), restored.config))
	require.Equal(t, "seeded, advanced", follower.getValue("seed"))
	assert.False(t, follower.IsQuarantined())
	assert.False(t, restored.IsQuarantined())
}

func TestPromotionIsRefusedWhileTheOldClusterHasAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	live, drill := c.nodes[:3], c.nodes[3]
	crashTogether(c.nodes...)
	drill.startDrill("")
	startTogether(live...)
	live[0].putValue("key", "the voters have a quorum")
	require.ErrorContains(t, drill.Promote(t.Context()), "still runs another cluster with a quorum")
	exchangeProbes(drill, live...)
	assert.Empty(t, live[0].getValue(pauseKey), "a drill paused the real cluster's deletion")
}

func TestPromotionOnASpareHostIsRefusedWhileAnotherClusterRuns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	live, drill := c.nodes[0], c.configureNode("")
	backupFile := live.writeBackup()
	live.stop()
	drill.startDrill(backupFile)
	live.start()
	live.putValue("key", "the voter has a quorum")
	require.ErrorIs(t, drill.Promote(t.Context()), restore.ErrPromotionRefused)
	require.ErrorIs(t, Promote(t.Context(), drill.config), restore.ErrPromotionRefused)

	drill.stop()
	live.stop()
	live.startDrill(backupFile)
	drill.start()
	require.NoError(t, live.Promote(t.Context()), "a quarantined cluster prevents no promotion")
	require.ErrorIs(t, drill.Promote(t.Context()), restore.ErrPromotionRefused)
}

func TestRestoreWithoutAFileOnAnEmptyHostAsksForABackup(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, startTestCluster(t, 1).configureNode("").restoreInQuarantine("", false), "pass a backup file")
}

func TestDrillOnAHostOfTheClusterReleasesNoHoldAndKeepsTheRealCopy(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	drill, waiting := c.nodes[0], c.nodes[1]
	drill.putValue(testHoldKey, "live")
	backupFile := drill.writeBackup()
	drill.putValue("after the backup", "live")
	require.NoError(t, drill.WaitUntilCopied(t.Context()))
	crashTogether(c.nodes...)
	drill.startDrill(backupFile)
	drill.deleteKey(testHoldKey)
	drill.deleteKey(control.NodeSchema.Key("2")) // The answer to a removed node would erase its state.
	drill.putValue("in the drill", "drill")
	waiting.start()
	waiting.waitForRecoveryText("in quarantine")
	assert.Equal(t, "live", waiting.getCachedValue(testHoldKey))
	waiting.crash()

	drill.keepOnlyDataDirectory()
	drill.restoreAndStart(backupFile)
	for key, expected := range map[string]string{testHoldKey: "live, advanced", "after the backup": "live", "in the drill": ""} {
		assert.Equal(t, expected, drill.getValue(key), key)
	}
	assert.Len(t, drill.Nodes().List(), 2)
}

func TestDrillThatJoinsBeforeAnyRealDiskBringsOnlyItsHolds(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	live, drill := c.nodes[0], c.configureNode("")
	backupFile := live.writeBackup()
	live.loseStateDirectory()
	drill.startDrill(backupFile)
	drill.putValue(testHoldKey, "drill")
	drill.putValue(testTokenKey, "drill")
	drill.keepOnlyDataDirectory()
	live.config.Storage.DataDirectories = []string{t.TempDir()}
	live.restoreAndStart(backupFile)
	drill.joinAndStart(live)
	assert.False(t, drill.IsQuarantined())
	assert.Equal(t, "drill", live.getValue(testHoldKey))
	assert.Empty(t, live.getValue(testTokenKey))
}

func TestStateOfADrillIsReplacedByABackupButRestoredOnlyWithOverwrite(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	backupFile := n.writeBackup()
	n.stop()
	require.NoError(t, n.restoreInQuarantine("", false))
	require.ErrorContains(t, n.restoreInQuarantine("", false), "may be that of a drill")
	require.NoError(t, n.restoreInQuarantine(backupFile, false))
}

func TestDrillFlagRefusesTheStateOfARealNode(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	n.stop()
	_, err := Restore(t.Context(), n.config, RestoreOptions{IsDrill: true, Logger: n.logger})
	require.ErrorContains(t, err, "spare host")
}

func TestHoldReleasedAfterARestoreStaysReleasedInARestoreOfAnOlderBackup(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	n.putValue(testHoldKey, "saved")
	backupFile := n.writeBackup()
	n.stop()
	n.restoreAndStart("")
	n.deleteKey(testHoldKey)
	n.keepOnlyDataDirectory()
	n.restoreAndStart(backupFile)
	assert.Empty(t, n.getValue(testHoldKey))
}

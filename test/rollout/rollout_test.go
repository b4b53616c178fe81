package rollout_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// crashPrelude lets a release record for two seconds, and then aborts it.
const crashPrelude = `[ "$2" = describe-release ] || { (sleep 2; kill -ABRT $$) 3>&- & }`

func TestBadReleasesStopInTheFirstStage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.checkBadReleases("30,100", 1)
	f.requireCompleteRecordings()
}

func TestAgentsAreUpgradedThroughKillsAndTheLossOfANode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.checkUpgrade(f.writeScriptRelease(newVersion, "publisher", ""), "100")
	f.requireCompleteRecordings()
}

func TestAnAgentDownloadsOverAnUnmeteredLinkAndSwitchesOnlyIfItCanStartAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, "--interface", "lo", "--unmetered", "lo")
	keyFile := f.vehicles[0].joinPath("key")
	require.NoError(t, os.Rename(keyFile, keyFile+".moved"))
	f.runCommand("release add " + f.writeScriptRelease(newVersion, "publisher", ""))
	f.startRollout("--all")
	f.waitForRollout(func(t *assert.CollectT, _ client.Rollout, cameras []client.RolloutCamera) {
		require.Contains(t, cameras[0].Detail, "the agent could not start again")
	})
	require.NoError(t, os.Rename(keyFile+".moved", keyFile))
	f.waitUntilStreaming(newVersion)
}

func (f *fixture) checkBadReleases(stages string, firstStageSize int) {
	f.runCommand("release add " + f.writeScriptRelease("0.0.1", "publisher", ""))
	f.requireFailure("fleet upgrade start 0.0.1 --all", "run it or a newer one")
	f.runCommand("release create-key stranger --no-password")
	for _, bad := range []struct{ keyName, prelude, reason string }{
		{"stranger", "", "has no valid signature of an installed key"},
		{"publisher", crashPrelude, "crashed: SIGABRT"},
	} {
		f.runCommand("release add " + f.writeScriptRelease(newVersion, bad.keyName, bad.prelude))
		id := f.startRollout("--all --allow-metered --stages " + stages).ID
		f.waitForRollout(func(t *assert.CollectT, rollout client.Rollout, cameras []client.RolloutCamera) {
			require.Equal(t, client.RolloutStopped, rollout.State)
			require.Contains(t, rollout.Reason, bad.reason)
			require.Equal(t, 1, rollout.Stage)
			require.Equal(t, client.UpgradeFailed, cameras[0].Phase)
			require.Zero(t, rollout.Counts[client.UpgradeTrial]+rollout.Counts[client.UpgradeUpgraded])
		})
		f.requireFailure("fleet upgrade status --wait", bad.reason)
		f.waitUntil(func(t *assert.CollectT) {
			output, _ := f.tryCommand("status") // It fails while there is an alarm.
			require.Contains(t, output, "too many agents failed: "+id)
		})
		f.requireFailure("release delete "+newVersion, "cancel that first")
		f.runCommand("fleet upgrade cancel " + id)
		f.runCommand("release delete " + newVersion)
		f.waitUntilStreaming("0.")
	}
	triedCount := len(slices.DeleteFunc(slices.Clone(f.vehicles), func(v *vehicle) bool { return !strings.Contains(v.readLog(), "starting a downloaded release") }))
	require.LessOrEqual(f.t, triedCount, firstStageSize)
	f.waitUntil(func(t *assert.CollectT) {
		for action, count := range map[string]int{"release.add": 3, "release.delete": 2, "rollout.start": 2 * (1 + len(f.vehicles)), "rollout.stop": 2, "rollout.cancel": 2} {
			page, err := f.api.SearchAudit(f.t.Context(), client.AuditFilter{Action: action}, "", 0)
			require.NoError(t, err)
			require.Len(t, page.Events, count, action)
		}
	})
}

// checkUpgrade keeps the first vehicle watched and the second alerting until all others are upgraded.
func (f *fixture) checkUpgrade(releaseFile, stages string) {
	ctx, watched, alerting := f.t.Context(), f.vehicles[0], f.vehicles[1]
	f.runCommand("release add --server " + f.cluster.Nodes()[0].BaseURL + " " + releaseFile)
	require.NoError(f.t, f.cluster.Kill(0))
	viewer := f.api.NewViewer(client.ViewerConfig{})
	defer viewer.Close()
	viewer.Subscribe(watched.id, func(*client.LiveFrame) {})
	f.waitUntil(func(t *assert.CollectT) {
		_, err := f.api.AddEvent(ctx, alerting.id, client.NewEvent{Kind: client.EventBookmark})
		require.NoError(t, err)
	})
	alert, err := f.api.AddEvent(ctx, alerting.id, client.NewEvent{Kind: client.EventAlert})
	require.NoError(f.t, err)
	require.NoError(f.t, f.cluster.Restart(0, localcluster.DiskEmpty))
	require.NoError(f.t, f.cluster.WaitUntilReady(ctx))

	id := f.startRollout("--all --stages " + stages).ID
	f.waitForRollout(func(t *assert.CollectT, rollout client.Rollout, cameras []client.RolloutCamera) {
		require.Equal(t, rollout.StageSizes[0], rollout.Counts[client.UpgradeWaiting])
		require.Equal(t, "no unmetered link works", cameras[0].Detail)
		require.Zero(t, cameras[0].Percent)
	})
	var killers sync.WaitGroup
	var killCount atomic.Int64
	for _, v := range f.vehicles {
		killers.Go(func() { killCount.Add(int64(v.killAtEachStep(ctx, newVersion))) })
	}
	f.t.Cleanup(killers.Wait)
	start := time.Now()
	f.runCommand("fleet upgrade resume --allow-metered " + id)
	f.waitUntilOnlyUsedCamerasRemain(id, watched.id, alerting.id)
	require.False(f.t, watched.isOnTrial() || alerting.isOnTrial())

	viewer.Close()
	require.NoError(f.t, f.api.AcknowledgeAlert(ctx, alerting.id, alert.ID))
	f.waitForRollout(func(t *assert.CollectT, rollout client.Rollout, _ []client.RolloutCamera) {
		require.Equal(t, map[client.UpgradePhase]int{client.UpgradeUpgraded: len(f.vehicles)}, rollout.Counts)
		require.Equal(t, client.RolloutComplete, rollout.State)
	})
	killers.Wait()
	f.waitUntilStreaming(newVersion)
	f.t.Logf("%d agents were upgraded in %s, through %d kills", len(f.vehicles), time.Since(start).Round(time.Second), killCount.Load())
	require.Contains(f.t, f.runCommand("fleet upgrade status --wait"), "complete")
	f.waitUntil(func(t *assert.CollectT) {
		files, err := os.ReadDir(filepath.Join(f.cluster.Nodes()[0].DiskDirectory, "releases"))
		require.NoError(t, err)
		require.NotEmpty(t, files, "the node with the new disk has the release again")
	})
}

// waitUntilOnlyUsedCamerasRemain advances a stage that only they hold up, as an operator would.
func (f *fixture) waitUntilOnlyUsedCamerasRemain(id string, used ...client.CameraID) {
	f.waitForRollout(func(t *assert.CollectT, rollout client.Rollout, cameras []client.RolloutCamera) {
		assert.Equal(f.t, client.RolloutRunning, rollout.State, rollout.Reason)
		heldCount := 0
		for _, camera := range cameras {
			if slices.Contains(used, camera.ID) && camera.Stage <= rollout.Stage {
				assert.NotEqual(f.t, newVersion, camera.AgentVersion, "%s has switched while it was in use", camera.Name)
				require.Equal(t, "a camera is watched or has an open alert", camera.Detail)
				heldCount++
			} else if camera.Stage <= rollout.Stage {
				require.Equal(t, client.UpgradeUpgraded, camera.Phase, "%s: %s", camera.Name, camera.Detail)
			}
		}
		if rollout.Stage < len(rollout.StageSizes) && 5*heldCount > rollout.StageSizes[rollout.Stage-1] {
			require.NoError(t, f.api.AdvanceRollout(f.t.Context(), id))
		}
		require.Len(t, rollout.StageSizes, rollout.Stage)
	})
}

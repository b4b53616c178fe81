package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// getVideoState returns the state of the timeline at one time.
func (f fixture) getVideoState(t *testing.T, camera client.CameraID, at time.Time) string {
	timeline, err := f.admin.GetTimeline(t.Context(), camera, client.NewTimeRange(at, at.Add(time.Millisecond)))
	if err != nil || len(timeline.Ranges) == 0 {
		return ""
	}
	return timeline.Ranges[0].State
}

// The restore replaces the state of both real nodes, so the camera and its viewer reach it.
func TestFootageOfAQuarantineIsSavedByWhicheverClusterBecomesTheRealOne(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"promotion", "drill"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			f := &archiveFixture{fixture: newFixture(t, localcluster.Options{NodeCount: 2})}
			w, camera := f.newWorkstation(t), f.addPatrolCamera(t, "214")
			startAgent(t, camera.StreamKey, t.TempDir())
			f.waitForFootage(t, camera.ID)
			w.runCommand("hold add 214 --case 27-1 --start 1h")
			holds, err := f.admin.ListHolds(t.Context())
			require.NoError(t, err)
			backupPath, err := f.WriteBackup(t.Context())
			require.NoError(t, err)
			f.stopNodes(t)
			var controlDirectories []string
			for _, node := range f.Nodes() {
				controlDirectories = append(controlDirectories, filepath.Join(node.DiskDirectory, "control"))
			}
			for _, directory := range controlDirectories {
				require.NoError(t, os.Rename(directory, directory+".real"))
			}
			f.startNode(t, 0, "restore --drill "+backupPath)
			w.waitForOutput("status", `must run "fieldcam cluster promote"`)
			f.startNode(t, 1, "join "+w.runCommand("cluster token --config "+f.Nodes()[0].ConfigFile))

			watchCamera(t, f.admin, camera.ID)
			shownAt := time.Now()
			waitUntil(t, "the camera reports that it keeps the footage", func() bool {
				return f.getVideoState(t, camera.ID, shownAt) == "not_uploaded" && time.Since(shownAt) > 3*time.Second
			})
			f.waitForFootage(t, camera.ID) // That from before the restore.
			w.requireFailure("hold release "+holds[0].ID+" --yes", "quarantine")
			assert.Contains(t, w.runCommand("status --json"), client.AlarmNotSaving)
			assert.NotContains(t, w.runCommand("status --json"), client.AlarmDiskFault)

			if ending == "promotion" {
				w.runCommand("cluster promote --config " + f.Nodes()[1].ConfigFile)
			} else {
				f.stopNodes(t)
				for _, directory := range controlDirectories {
					require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".real", directory)))
				}
				require.NoError(t, errors.Join(f.Restart(0, localcluster.DiskKeep), f.Restart(1, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))
			}
			watchCamera(t, f.admin, camera.ID)
			waitUntil(t, "the footage of the quarantine is saved", func() bool { return f.getVideoState(t, camera.ID, shownAt) == "saved" })
			alarms, err := f.admin.GetAlarms(t.Context())
			require.NoError(t, err)
			assert.False(t, slices.ContainsFunc(alarms.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmQuarantine }))
		})
	}
}

func TestRestoreTokenAdministersAClusterWhoseAdministratorWasReplacedAfterTheBackup(t *testing.T) {
	t.Parallel()
	f := &archiveFixture{fixture: newFixture(t, localcluster.Options{NodeCount: 2})}
	_, err := f.admin.CreateShareLink(t.Context(), client.NewShareLink{ShareTerms: client.ShareTerms{
		Cameras: []client.CameraID{f.addPatrolCamera(t, "214").ID}, ExpiresAt: client.NewTimestamp(time.Now().Add(time.Hour)),
	}})
	require.NoError(t, err)
	backupPath, err := f.WriteBackup(t.Context())
	require.NoError(t, err)
	successor := f.newClient(t, 0, f.addUser(t, "successor", administrator, "*"))
	require.NoError(t, errors.Join(successor.DeleteUser(t.Context(), "admin"), successor.RevokeToken(t.Context(), "admin")))
	f.stopNodes(t)
	w := workstation{t, t.TempDir()}
	output := w.runCommand("cluster restore --overwrite " + backupPath + " --config " + f.Nodes()[0].ConfigFile)
	require.NoError(t, f.Restart(0, localcluster.DiskKeep))

	restorer := f.newClient(t, 0, regexp.MustCompile(`fct1\.\S+`).FindString(output))
	var status client.RestoreStatus
	waitUntil(t, "the token is accepted", func() bool {
		status, err = restorer.GetRestoreStatus(t.Context())
		return err == nil
	})
	require.Equal(t, client.RestoreStatus{Quarantined: true, UnappliedChanges: []string{`User "successor" was added, as administrator of the groups ["*"].`}}, status)
	_, err = f.newClient(t, 0, f.Administrator.APIToken).GetSession(t.Context())
	requireCode(t, apierror.Unauthenticated, err)
	links, err := restorer.ListShareLinks(t.Context(), 0)
	require.NoError(t, err)
	assert.Empty(t, links, "a restore ends all share links")

	require.NoError(t, errors.Join(restorer.DismissUnappliedChanges(t.Context()), restorer.Promote(t.Context()), f.Restart(1, localcluster.DiskKeep)))
	follower := f.newClient(t, 1, regexp.MustCompile(`fct1\.\S+`).FindString(output))
	waitUntil(t, "the second node has followed", func() bool {
		status, err = follower.GetRestoreStatus(t.Context())
		return err == nil
	})
	assert.Equal(t, client.RestoreStatus{UnappliedChanges: []string{}}, status, "the second disk lists a dismissed change again")
	waitForAuditEvent(t, restorer, client.AuditFilter{Action: "cluster.dismiss", Text: "1 change"})
}

func TestTwoPromotedRestoresShowTheSplitAndRefuseTheLastStepsUntilOneStops(t *testing.T) {
	t.Parallel()
	f := &archiveFixture{fixture: newFixture(t, localcluster.Options{NodeCount: 2})}
	w := f.newWorkstation(t)
	f.stopNodes(t)
	for index, node := range f.Nodes() {
		w.runCommand("cluster restore --config " + node.ConfigFile)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
		w.runCommand("cluster promote --config " + node.ConfigFile)
		require.NoError(t, f.Kill(index))
	}
	hasSplitAlarm := func(expected bool) bool {
		alarms, err := f.admin.GetAlarms(t.Context())
		return err == nil && expected == slices.ContainsFunc(alarms.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmClusterSplit })
	}
	// A node that has no quorum yet would follow a later lineage.
	require.NoError(t, f.Restart(0, localcluster.DiskKeep))
	waitUntil(t, "the first cluster commits", func() bool { return f.admin.DismissUnappliedChanges(t.Context()) == nil })
	require.NoError(t, f.Restart(1, localcluster.DiskKeep))
	waitUntil(t, "the alarm is raised", func() bool { return hasSplitAlarm(true) })
	w.requireFailure("retention confirm --yes", "second cluster")
	w.requireFailure("node remove --force --yes "+f.Nodes()[1].Name, "second cluster")

	require.NoError(t, f.Kill(1))
	waitUntil(t, "the alarm ends", func() bool { return hasSplitAlarm(false) })
	w.runCommand("retention confirm --yes")
}

func TestObjectThatAwaitsItsDeletionIsHiddenUntilAHoldCoversIt(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w, period := f.newWorkstation(t), f.waitForFootage(t, 1)
	f.stopNodes(t)
	for index := range f.Nodes() {
		require.NoError(t, errors.Join(
			f.Reconfigure(index, func(node *config.Node) { node.Archive.LocalRetention = time.Millisecond }), f.Restart(index, localcluster.DiskKeep)))
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	waitUntil(t, "the clip is archived", func() bool { return len(f.listObjects(t, 1)) > 0 })
	f.periods = map[client.CameraID]client.TimeRange{1: period}
	w.runCommand("retention set patrol 1s --yes")
	waitUntil(t, "nothing of the clip replays or is exported", func() bool {
		results, err := f.readResults(t, f.admin, 1)
		return err == nil && len(results.ExportedHashes) == 0 && !slices.ContainsFunc(results.Replay, func(item client.ReplayItem) bool { return item.Gap == nil })
	})
	require.NotEmpty(t, f.listObjects(t, 1))
	w.runCommand("hold add 214 --case 27-1 --start 1h")
	f.waitForFootage(t, 1)
}

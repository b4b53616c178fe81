package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

const policyCopyCount = 2

// startArchivedCluster returns two nodes that have archived a clip of the camera "214", and a backup.
func startArchivedCluster(t *testing.T) *archiveFixture {
	f := &archiveFixture{server: s3test.Start(t)}
	f.bucket = s3test.OpenBucket(t, f.server.Options)
	f.fixture = newFixture(t, localcluster.Options{NodeCount: 2, Configure: func(_ int, node *config.Node) {
		f.server.ConfigureArchive(&node.Archive)
		node.Archive.ObjectDuration = time.Second
	}})
	uploadLargeClip(t, f.addPatrolCamera(t, "214").StreamKey)
	waitUntil(t, "the policy is in the bucket", func() bool { return len(f.listPolicies(t)) == policyCopyCount })
	var err error
	f.backupPath, err = f.WriteBackup(t.Context())
	require.NoError(t, err)
	return f
}

func (f *archiveFixture) listPolicies(t *testing.T) []string {
	return slices.DeleteFunc(f.listKeys(t), func(key string) bool { return !strings.Contains(key, "/policies/") })
}

func (f *archiveFixture) listKeys(t *testing.T) (keys []string) {
	for entry, err := range f.bucket.List(t.Context(), bucket.Query{}) {
		if assert.NoError(t, err) {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// changePolicy runs one command, and waits until its policy has replaced the previous one in the bucket.
func (f *archiveFixture) changePolicy(t *testing.T, w workstation, command string) {
	previous := f.listPolicies(t)
	w.runCommand(command)
	f.waitForNewPolicy(t, previous)
}

func (f *archiveFixture) waitForNewPolicy(t *testing.T, previous []string) {
	waitUntil(t, "the policy is replaced", func() bool {
		current := f.listPolicies(t)
		return len(current) == len(previous) && !slices.Equal(current, previous)
	})
}

func (f *archiveFixture) stopNodes(t *testing.T) {
	for index := range f.Nodes() {
		require.NoError(t, f.Stop(t.Context(), index))
	}
}

// startNode runs a subcommand of "cluster" on a stopped node, and starts it. It also promotes a restore.
func (f *archiveFixture) startNode(t *testing.T, index int, command string) {
	workstation{t, t.TempDir()}.runCommand("cluster " + command + " --config " + f.Nodes()[index].ConfigFile)
	require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	if strings.HasPrefix(command, "restore") && !strings.Contains(command, "--drill") {
		workstation{t, t.TempDir()}.runCommand("cluster promote --config " + f.Nodes()[index].ConfigFile)
	}
}

// takeOver also waits for the index, without which the command fails.
func takeOver(t *testing.T, w workstation) {
	waitUntil(t, "the archive is taken over", func() bool {
		_, err := w.tryCommand("", "archive take-over --yes")
		return err == nil
	})
}

func TestRollbackOfAllNodesPausesDeletionAndIssuesNewCameraIDs(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	startNodes := func(disk localcluster.Disk) {
		require.NoError(t, errors.Join(f.Restart(0, disk), f.Restart(1, disk), f.WaitUntilReady(t.Context())))
	}
	f.stopNodes(t)
	require.NoError(t, f.SnapshotDisks())
	startNodes(localcluster.DiskKeep)
	f.changePolicy(t, w, "hold add 214 --case 27-1 --start 1h")
	f.stopNodes(t)
	startNodes(localcluster.DiskOld)
	w.waitForOutput("status", "fieldcam archive take-over")
	w.waitForOutput("status", "Deletion of expired footage is paused")
	w.waitForOutput("hold list", "27-1")
	assert.Greater(t, f.addPatrolCamera(t, "215").ID, client.CameraID(fleet.MaxCameraCount))
}

func TestErasedDrillMovesNoCameraAndRevivesNoHoldAtTheNextRestore(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	f.changePolicy(t, w, "hold add 214 --case 27-1 --start 1h")
	f.changePolicy(t, w, "camera add 215 --group patrol")
	drillBackup := f.backupPath + ".drill"
	w.runCommand("cluster backup " + drillBackup + " --unencrypted --config " + f.Nodes()[0].ConfigFile)
	f.stopNodes(t)
	disk := f.Nodes()[0].DiskDirectory
	require.NoError(t, os.Rename(disk, disk+".real"))
	keys := f.listKeys(t)
	f.startNode(t, 0, "restore --drill "+drillBackup)
	w.waitForOutput("status", "fieldcam archive take-over")
	w.runCommand("camera move 214 roads")
	w.runCommand("hold add 214 --case drill --start 1h")
	w.requireFailure("archive take-over --yes", "quarantine")
	require.Equal(t, keys, f.listKeys(t))
	require.NoError(t, errors.Join(f.Kill(0), os.RemoveAll(disk), os.Rename(disk+".real", disk)))

	require.NoError(t, errors.Join(f.Restart(0, localcluster.DiskKeep), f.Restart(1, localcluster.DiskKeep), f.WaitUntilReady(t.Context())))
	holds, err := f.admin.ListHolds(t.Context())
	require.NoError(t, err)
	f.changePolicy(t, w, "hold release "+holds[0].ID+" --yes")
	w.runCommand("camera revoke 215")
	f.changePolicy(t, w, "camera delete 215")
	f.stopNodes(t)
	f.startNode(t, 0, "restore")
	takeOver(t, w)
	assert.Regexp(t, "214 +patrol", w.runCommand("camera list"))
	assert.NotRegexp(t, "215 +patrol", w.runCommand("camera list"))
	assert.NotContains(t, w.runCommand("hold list"), "27-1")
	assert.NotContains(t, w.runCommand("hold list"), "drill")
}

func TestRestoreTakesTheLongestPeriodOfTheBucketAndTheDisksAndListsRenames(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	f.changePolicy(t, w, "retention set patrol 7d --yes")
	w.runCommand("cluster backup " + f.backupPath + " --unencrypted --config " + f.Nodes()[0].ConfigFile)
	f.changePolicy(t, w, "camera rename 214 renamed")
	f.changePolicy(t, w, "retention set patrol 30d --yes")
	require.NoError(t, f.server.Pause())
	w.runCommand("camera rename renamed newest")
	w.runCommand("retention set patrol 365d --yes")
	f.stopNodes(t)
	require.NoError(t, errors.Join(f.server.Resume(), os.RemoveAll(f.Nodes()[0].DiskDirectory),
		os.RemoveAll(filepath.Join(f.Nodes()[1].DiskDirectory, "control"))))

	f.startNode(t, 0, "restore "+f.backupPath)
	takeOver(t, w)
	w.waitForOutput("retention list", "patrol 1 30d")
	f.startNode(t, 1, "join "+w.runCommand("cluster token --config "+f.Nodes()[0].ConfigFile))
	w.waitForOutput("cluster changes", `Camera "214" had the name "newest".`)
	w.waitForOutput("retention list", "patrol 1 365d")
}

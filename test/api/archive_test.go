package api_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/s3server"
	"example.com/fieldcam/internal/sim/s3server/s3test"
	"example.com/fieldcam/internal/store"
)

// Retention applies to the last two cameras.
const (
	keptCamera client.CameraID = iota + 1
	heldCamera
	expiringCamera
)

// footageResults is everything that the API returns about one camera's footage.
type footageResults struct {
	Replay            []client.ReplayItem
	Timeline          client.Timeline
	ExportedHashes    map[string][sha256.Size]byte
	Events            []client.Event
	Positions, Nearby client.FeatureCollection
}

type archiveFixture struct {
	fixture
	server  *s3server.Server
	bucket  bucket.Bucket
	periods map[client.CameraID]client.TimeRange
	// expected holds the results from before the cluster had an archive.
	expected   map[client.CameraID]footageResults
	backupPath string
}

func TestArchive(t *testing.T) {
	t.Parallel()
	f := &archiveFixture{server: s3test.Start(t), fixture: newFixture(t, localcluster.Options{}),
		periods: map[client.CameraID]client.TimeRange{}, expected: map[client.CameraID]footageResults{}}
	f.bucket = s3test.OpenBucket(t, f.server.Options)
	f.recordFootage(t)
	_ = t.Run("earlier footage is archived, and a wrong credential is an alarm", f.testFirstUpload) &&
		t.Run("results are the same after eviction, which waits for a backup", f.testEviction) &&
		t.Run("retention deletes the objects that are not held", f.testRetention) &&
		t.Run("a new cluster recovers from the bucket and the backup", f.testRecovery) &&
		t.Run("a comparison finds a missing object", f.testMissingObject)
}

// recordFootage gives each camera video, audio, an event, and a position whose latitude is its ID.
func (f *archiveFixture) recordFootage(t *testing.T) {
	keys, err := f.admin.AddCameras(t.Context(), client.NewCamera{Name: "kept", Group: "patrol"},
		client.NewCamera{Name: "held", Group: "drones"}, client.NewCamera{Name: "expiring", Group: "drones"})
	require.NoError(t, err)
	var agents errgroup.Group
	for _, key := range keys {
		agents.Go(newAgentCommand(t, key.StreamKey, "testsrc=size=160x120:duration=3[out0];sine=duration=3[out1]",
			"--spool-dir", createSpoolDirectory(t), "--gpsd", startGPSD(t, float64(key.ID), 10)).Run)
	}
	require.NoError(t, agents.Wait())
	// Position searches depend on the agents' last reports, which a node saves every 15 s and which the archive does not have.
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(filepath.Join(node.DiskDirectory, "camera-statuses-v1.cbor"))))
	}
	for index := range f.Nodes() {
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	for _, key := range keys {
		period := f.waitForFootage(t, key.ID)
		var times []client.Timestamp
		for item, err := range f.admin.Replay(t.Context(), key.ID, period) {
			if require.NoError(t, err); item.Gap == nil {
				times = append(times, item.Frame.CaptureTime)
			}
		}
		f.periods[key.ID] = client.TimeRange{Start: slices.Min(times), End: slices.Max(times)}
		_, err = f.admin.AddEvent(t.Context(), key.ID, client.NewEvent{Kind: client.EventBookmark, Time: times[len(times)/2]})
		require.NoError(t, err)
		results, err := f.readResults(t, f.admin, key.ID)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(results.Replay, func(item client.ReplayItem) bool { return item.Frame.Track == client.TrackAudio }))
		require.Equal(t, []int{2, 1, 1, 1},
			[]int{len(results.ExportedHashes), len(results.Events), len(results.Positions.Features), len(results.Nearby.Features)})
		f.expected[key.ID] = results
	}
}

func (f *archiveFixture) readResults(t *testing.T, api *client.Client, camera client.CameraID) (r footageResults, err error) {
	ctx, period := t.Context(), f.periods[camera]
	for item, err := range api.Replay(ctx, camera, period, client.TrackAudio, media.TrackEvent) {
		if err != nil {
			return r, err
		} else if item.Gap != nil && item.Gap.Reason == "unavailable" {
			return r, fmt.Errorf("%v is unavailable", item.Gap.TimeRange)
		}
		r.Replay = append(r.Replay, item)
	}
	var errs [5]error
	var events client.EventList
	r.Timeline, errs[0] = api.GetTimeline(ctx, camera, period, client.TrackAudio)
	r.Positions, errs[1] = api.ListCameraPositions(ctx, camera, period)
	r.Nearby, errs[2] = api.FindCamerasNear(ctx, float64(camera), 10, 100, period)
	events, errs[3] = api.ListEvents(ctx, camera, period)
	r.Events = events.Events
	r.ExportedHashes, errs[4] = hashExportedFootage(api.Export(ctx, client.ExportRequest{Cameras: []client.CameraID{camera}, Period: period}))
	r.Nearby.Incomplete = slices.DeleteFunc(r.Nearby.Incomplete, func(other client.IncompleteCamera) bool { return other.Camera != camera })
	return r, errors.Join(errs[:]...)
}

func hashExportedFootage(download *client.Download, err error) (map[string][sha256.Size]byte, error) {
	if err != nil {
		return nil, err
	}
	defer download.Close()
	content, readErr := io.ReadAll(download)
	files, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err = errors.Join(readErr, err); err != nil {
		return nil, err
	}
	hashes := map[string][sha256.Size]byte{}
	for _, file := range files.File {
		if extension := filepath.Ext(file.Name); extension == ".mp4" || extension == ".gpx" {
			content, readErr := fs.ReadFile(files, file.Name)
			hashes[file.Name], err = sha256.Sum256(content), errors.Join(err, readErr)
		}
	}
	return hashes, err
}

// requireUnchangedResults asks every node. A node that has just started may fail or say "unavailable", but gives no other results.
func (f *archiveFixture) requireUnchangedResults(t *testing.T, cameras ...client.CameraID) {
	for index := range f.Nodes() {
		api := f.newClient(t, index, f.Administrator.APIToken)
		for _, camera := range cameras {
			var results footageResults
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				var err error
				results, err = f.readResults(t, api, camera)
				assert.NoError(c, err)
			}, waitTimeout, pollInterval)
			require.Equal(t, f.expected[camera], results, "camera %d through the node with index %d", camera, index)
		}
	}
}

func (f *archiveFixture) countLocalFrames(t *testing.T) (count int) {
	for _, node := range f.Nodes() {
		assert.NoError(t, store.ScanFrames(vfs.Default, node.DataDirectories, func(media.Frame) { count++ }))
	}
	return count
}

func (f *archiveFixture) listObjects(t *testing.T, camera client.CameraID) (keys []string) {
	for entry, err := range f.bucket.List(t.Context(), bucket.Query{}) {
		if assert.NoError(t, err) && strings.Contains(entry.Key, fmt.Sprintf("/objects/%d/", camera)) {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

func (f *archiveFixture) restartWithSecret(t *testing.T, index int, secret string) {
	path := f.Nodes()[index].ConfigFile + ".secret"
	require.NoError(t, errors.Join(os.WriteFile(path, []byte(secret+"\r\n"), 0o600), f.Kill(index)))
	require.NoError(t, f.Reconfigure(index, func(node *config.Node) {
		f.server.ConfigureArchive(&node.Archive)
		node.Archive.SecretAccessKey, node.Archive.SecretAccessKeyFile = "", path
		node.Archive.ObjectDuration, node.Archive.LocalRetention, node.Archive.DeletionDelay = time.Second, time.Millisecond, 2*time.Second
	}))
	require.NoError(t, f.Restart(index, localcluster.DiskKeep))
}

func (f *archiveFixture) testFirstUpload(t *testing.T) {
	secret, frameCount := f.server.Options.SecretAccessKey, f.countLocalFrames(t)
	for index, suffix := range []string{"0", "", ""} {
		f.restartWithSecret(t, index, secret+suffix)
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	w := f.newWorkstation(t)
	w.waitForOutput("status", "The archive cannot be used by: node1.")
	w.waitForOutput("status", "check the credentials")
	log, err := os.ReadFile(f.Nodes()[0].LogFile)
	require.NoError(t, err)
	assert.NotContains(t, w.runCommand("status --json")+string(log), secret)
	f.restartWithSecret(t, 0, secret)
	require.NoError(t, f.WaitUntilReady(t.Context()))
	waitUntil(t, "all footage is archived", func() bool {
		status, err := f.admin.GetStatus(t.Context())
		return err == nil && status.Archive != nil && status.Archive.ObjectCount >= 3 && status.Archive.PendingBytes == 0
	})
	w.waitForOutput("status", "The archive's key is in no backup")
	require.GreaterOrEqual(t, f.countLocalFrames(t), frameCount)
	f.requireUnchangedResults(t, keptCamera)
}

func (f *archiveFixture) testEviction(t *testing.T) {
	var err error
	f.backupPath, err = f.WriteBackup(t.Context())
	require.NoError(t, err)
	waitUntil(t, "no node has a frame", func() bool { return f.countLocalFrames(t) == 0 })
	f.requireUnchangedResults(t, keptCamera, heldCamera, expiringCamera)
	waitUntil(t, "nothing needs repair or an operator", func() bool {
		status, err := f.admin.GetStatus(t.Context())
		return err == nil && status.Storage.RepairComplete &&
			!slices.ContainsFunc(status.Alarms, func(alarm client.Alarm) bool { return strings.HasPrefix(string(alarm.Kind), "archive") })
	})
}

// testRetention adds the hold after the backup, so only the bucket has it in testRecovery.
func (f *archiveFixture) testRetention(t *testing.T) {
	w := f.newWorkstation(t)
	require.NotEmpty(t, f.listObjects(t, expiringCamera))
	w.runCommand("hold add held --case 27-1 --start 1h")
	w.runCommand("retention set drones 1s --yes")
	waitUntil(t, "the expired objects are deleted", func() bool { return len(f.listObjects(t, expiringCamera)) == 0 })
	f.requireUnchangedResults(t, keptCamera, heldCamera)
	results, err := f.readResults(t, f.admin, expiringCamera)
	require.NoError(t, err)
	assert.Equal(t, []client.TimelineRange{{TimeRange: f.periods[expiringCamera], State: "expired"}}, results.Timeline.Ranges)
	assert.Empty(t, results.ExportedHashes)
	assert.Empty(t, results.Nearby.Features)
}

func (f *archiveFixture) testRecovery(t *testing.T) {
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(node.DiskDirectory)))
	}
	w, command := workstation{t, t.TempDir()}, "cluster restore "+f.backupPath
	for index, node := range f.Nodes() {
		w.runCommand(command + " --config " + node.ConfigFile)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
		command = "cluster join " + w.runCommand("cluster token --config "+f.Nodes()[0].ConfigFile)
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	for camera, results := range f.expected {
		results.Events = []client.Event{} // The list is part of the audit log, which was only on the disks.
		f.expected[camera] = results
	}
	w = f.newWorkstation(t)
	w.waitForOutput("status", "fieldcam archive take-over")
	f.requireUnchangedResults(t, keptCamera)
	require.NoError(t, f.admin.Promote(t.Context()))
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "cluster.promote"})
	w.requireFailure("archive take-over", "--yes")
	w.runCommand("archive take-over --yes")
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "archive.take_over"})
	w.waitForOutput("hold list", "27-1")
	w.waitForOutput("cluster changes", `Group "drones" had the shorter retention period`)
	w.runCommand("retention set drones 1s --yes")
	w.runCommand("retention confirm --yes")
	f.requireUnchangedResults(t, keptCamera, heldCamera)
}

func (f *archiveFixture) testMissingObject(t *testing.T) {
	w := f.newWorkstation(t)
	for _, key := range f.listObjects(t, keptCamera) { // Both holders may have uploaded the frames.
		require.NoError(t, f.bucket.Delete(t.Context(), key))
	}
	w.runCommand("archive compare")
	w.waitForOutput("status", "missing or damaged object")
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "archive.compare"})
	f.requireUnchangedResults(t, heldCamera)
}

package api_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	t.Run("an idempotency key is refused with other content", f.testReusedIdempotencyKey)
	t.Run("only an acknowledgement closes an alert", f.testManyAlertsOfOneCamera)
	t.Run("an export says who added and acknowledged each, and when", f.testExportedEvents)
	t.Run("one press is one alert for all cameras and for a restored spool", f.testAlertOfVehicle)
	t.Run("a viewer token cannot acknowledge", f.testViewerToken)
	t.Run("the incident log follows groups, retention and holds, and names a stopped node", f.testIncidentLog)
}

func (f fixture) listRecentEvents(t *testing.T, camera client.CameraID) []client.Event {
	list, err := f.admin.ListEvents(t.Context(), camera, client.NewTimeRange(time.Now().Add(-2*time.Hour), time.Now().Add(time.Hour)))
	assert.NoError(t, err)
	return list.Events
}

func (f fixture) listOpenAlerts(t *testing.T, cameras ...client.CameraID) (alerts []client.Event) {
	for update, err := range f.admin.FollowAlerts(t.Context()) {
		require.NoError(t, err)
		alerts = update.Opened
		break
	}
	return slices.DeleteFunc(alerts, func(alert client.Event) bool { return !slices.Contains(cameras, alert.Camera) })
}

func (f fixture) testReusedIdempotencyKey(t *testing.T) {
	camera := f.addPatrolCamera(t, "Unit 1").ID
	request := client.NewEvent{Kind: client.EventBookmark, Text: "Arest", IdempotencyKey: "form 1"}
	stored, err := f.admin.AddEvent(t.Context(), camera, request)
	require.NoError(t, err)
	otherText, otherTime := request, request
	otherText.Text, otherTime.Time = "Arrest", stored.Time.Add(-time.Minute)
	for index := range f.Nodes() {
		node := f.newClient(t, index, f.Administrator.APIToken)
		for _, changed := range []client.NewEvent{otherText, otherTime} {
			_, err = node.AddEvent(t.Context(), camera, changed)
			requireCode(t, apierror.Conflict, err)
		}
		repeated, err := node.AddEvent(t.Context(), camera, request)
		require.NoError(t, err)
		require.Equal(t, stored, repeated)
	}
	require.Equal(t, []client.Event{stored}, f.listRecentEvents(t, camera))

	var requests sync.WaitGroup
	for index := range 2 * len(f.Nodes()) {
		node := f.newClient(t, index/2, f.Administrator.APIToken)
		requests.Go(func() {
			event, err := node.AddEvent(t.Context(), camera,
				client.NewEvent{Kind: client.EventBookmark, Text: fmt.Sprint("text ", index), IdempotencyKey: "concurrent"})
			if !apierror.HasCode(err, apierror.Conflict) {
				assert.Contains(t, f.listRecentEvents(t, camera), event, "error: %v", err)
			}
		})
	}
	requests.Wait()
	require.Len(t, f.listRecentEvents(t, camera), 2, "only one of the concurrent requests is stored")
}

func (f fixture) testManyAlertsOfOneCamera(t *testing.T) {
	camera := f.addPatrolCamera(t, "Unit 2").ID
	var raised []client.Event
	for range 24 {
		alert, err := f.admin.AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventAlert})
		require.NoError(t, err)
		raised = append(raised, alert)
	}
	require.ElementsMatch(t, raised, f.listOpenAlerts(t, camera))
}

func (f fixture) testExportedEvents(t *testing.T) {
	ctx, camera := t.Context(), f.addPatrolCamera(t, "Unit 3")
	startAgent(t, camera.StreamKey, createSpoolDirectory(t))
	period := f.waitForFootage(t, camera.ID)
	desk := f.newClient(t, 0, f.addUser(t, "desk1", viewer, "patrol"))
	bookmark, err := desk.AddEvent(ctx, camera.ID, client.NewEvent{Kind: client.EventBookmark, Time: period.Start})
	require.NoError(t, err)
	alert, err := f.admin.AddEvent(ctx, camera.ID, client.NewEvent{Kind: client.EventAlert, Time: period.Start.Add(time.Millisecond)})
	require.NoError(t, err)
	require.NoError(t, desk.AcknowledgeAlert(ctx, camera.ID, alert.ID))

	download, err := f.admin.Export(ctx, client.ExportRequest{Cameras: []client.CameraID{camera.ID}, Period: period})
	require.NoError(t, err)
	defer download.Close()
	content, err := io.ReadAll(download)
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	content, err = fs.ReadFile(archive, "manifest.json")
	require.NoError(t, err)
	var manifest struct {
		Cameras []struct {
			Events []map[string]string `json:"events"`
		} `json:"cameras"`
	}
	require.NoError(t, json.Unmarshal(content, &manifest))
	require.Equal(t, []map[string]string{
		{"kind": "bookmark", "time": bookmark.Time.String(), "created_at": bookmark.CreatedAt.String(), "created_by": "desk1"},
		{
			"kind": "alert", "time": alert.Time.String(), "created_at": alert.CreatedAt.String(), "created_by": "token:admin",
			"acknowledged_at": f.listRecentEvents(t, camera.ID)[1].AcknowledgedAt.String(), "acknowledged_by": "desk1",
		},
	}, manifest.Cameras[0].Events)
}

func (f fixture) testAlertOfVehicle(t *testing.T) {
	front, rear, w := f.addPatrolCamera(t, "Unit 4 front"), f.addPatrolCamera(t, "Unit 4 rear"), f.newWorkstation(t)
	spoolDirectory, copyDirectory := createSpoolDirectory(t), createSpoolDirectory(t)
	startVehicle := func(directory, modemSettings string) (stop func()) {
		path := filepath.Join(t.TempDir(), "vehicle.yaml")
		agent := newAgentCommand(t, front.StreamKey, "testsrc=size=160x120:duration=2:rate=1")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `%s
cameras:
  - {name: front, key: %q, source: %[4]s, loop: true}
  - {name: rear, key: %[3]q, source: %[4]s, loop: true}
`, modemSettings, front.StreamKey, rear.StreamKey, agent.Args[slices.Index(agent.Args, "--source")+1]), 0o600))
		agent.Args, agent.Env = append(agent.Args[:2], "--config", path, "--spool-dir", directory), nil
		require.NoError(t, agent.Start())
		stop = sync.OnceFunc(func() {
			_ = agent.Process.Signal(syscall.SIGTERM)
			_ = agent.Wait()
		})
		t.Cleanup(stop)
		w.waitForOutput("agent status --spool-dir "+directory, "rear")
		return stop
	}
	waitForUpload := func(directory string) {
		for _, name := range []string{"front", "rear"} {
			waitUntil(t, "the backlog of "+name+" is empty", func() bool {
				status, err := control.FetchStatus(t.Context(), control.SocketPath(directory, name))
				return err == nil && status.Connected && status.BacklogFrames == 0
			})
		}
	}

	stopVehicle := startVehicle(spoolDirectory, "modems: [absent0]")
	w.runCommand("agent alert help --spool-dir " + spoolDirectory)
	w.runCommand("agent alert help --spool-dir " + spoolDirectory)
	stopVehicle()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(spoolDirectory)))

	stopVehicle = startVehicle(spoolDirectory, "")
	waitForUpload(spoolDirectory)
	stopVehicle()
	alerts := f.listOpenAlerts(t, front.ID, rear.ID)
	assert.Len(t, alerts, 2, "open alerts after two presses")
	for _, alert := range alerts {
		require.NoError(t, f.admin.AcknowledgeAlert(t.Context(), alert.Camera, alert.ID))
	}

	startVehicle(copyDirectory, "")
	waitForUpload(copyDirectory)
	assert.Empty(t, f.listOpenAlerts(t, front.ID, rear.ID), "open alerts after the restore")
	for _, camera := range []client.CameraID{front.ID, rear.ID} {
		assert.Len(t, f.listRecentEvents(t, camera), 2, "events of camera %d", camera)
	}
}

func (f fixture) testViewerToken(t *testing.T) {
	alert, err := f.admin.AddEvent(t.Context(), f.addPatrolCamera(t, "Unit 5").ID, client.NewEvent{Kind: client.EventAlert})
	require.NoError(t, err)
	token, err := f.admin.CreateToken(t.Context(),
		client.NewToken{Identity: client.Identity{Name: "display", Role: viewer, Groups: []string{"*"}}})
	require.NoError(t, err)
	requireCode(t, apierror.Forbidden, f.newClient(t, 0, token.Secret).AcknowledgeAlert(t.Context(), alert.Camera, alert.ID))
}

// createSpoolDirectory returns a directory whose path is short enough for a Unix socket.
func createSpoolDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "spool")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

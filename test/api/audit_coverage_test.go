package api_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestAuditLogCoversEachAccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})

	t.Run("a view is found under the group to which its camera moves", func(t *testing.T) {
		t.Parallel()
		camera, auditor := f.addPatrolCamera(t, "214"), f.newClient(t, 0, f.addUser(t, "auditor", client.RoleAdministrator, "covert"))
		startAgent(t, camera.StreamKey, createSpoolDirectory(t))
		watchCamera(t, f.admin, camera.ID)
		response := f.sendRequest(t, f.Administrator.APIToken, fmt.Sprintf(`PATCH /api/v1/cameras/%d {"group":"covert"}`, camera.ID))
		require.Equal(t, http.StatusOK, response.status)
		waitForAuditEvent(t, auditor, client.AuditFilter{Action: "footage.view"})
	})
	t.Run("an actor with a capital letter is found", func(t *testing.T) {
		t.Parallel()
		for _, name := range []string{"JSmith", "jsmith"} {
			command := exec.Command(clustertest.BuildBinary(t), "cluster", "token", "--config", f.Nodes()[0].ConfigFile)
			command.Env = append(os.Environ(), "SUDO_USER="+name)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		waitUntil(t, "both spellings are found", func() bool {
			page, _ := f.admin.SearchAudit(t.Context(), client.AuditFilter{Actor: "host:JSmith"}, "", 0)
			return len(page.Events) == 2
		})
	})
	t.Run("a replay ends with its account", func(t *testing.T) {
		t.Parallel()
		line := fmt.Sprintf("GET /api/v1/cameras/%d/replay?start=2020-01-01T00:00:00Z&end=2020-01-01T00:00:01Z", f.addPatrolCamera(t, "215").ID)
		response := f.sendRequest(t, f.addUser(t, "leaver", viewer, "*"), line, "Accept", "application/vnd.fieldcam.replay.v1; player=1")
		require.Equal(t, http.StatusOK, response.status)
		require.NoError(t, f.admin.DeleteUser(t.Context(), "leaver"))
		waitUntil(t, "the replay has ended", func() bool {
			page, _ := f.admin.SearchAudit(t.Context(), client.AuditFilter{Actor: "leaver", Action: "footage.replay"}, "", 0)
			return len(page.Events) == 1 && !page.Events[0].Unfinished
		})
	})
	t.Run("a hold, an export and the incident log have a camera's former name", func(t *testing.T) {
		t.Parallel()
		camera, token := f.addPatrolCamera(t, "Old name").ID, f.Administrator.APIToken
		hold := f.addHourHold(t, camera)
		_, err := f.admin.AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventBookmark})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, f.sendRequest(t, token, fmt.Sprintf(`PATCH /api/v1/cameras/%d {"name":"New name"}`, camera)).status)
		waitForAuditEvent(t, f.newClient(t, 0, token), client.AuditFilter{Action: "camera.update", Text: "Old name"})
		assert.Contains(t, f.sendRequest(t, token, "GET /api/v1/holds?search=old+name").body, `"former_camera_names":[["Old name"]]`)
		assert.Contains(t, f.sendRequest(t, token, "GET /api/v1/events?camera_name=old+name").body, `"current_camera_name":"New name"`)
		archive := f.sendRequest(t, token, fmt.Sprintf("GET /api/v1/export?camera=%d&start=%s&end=%s", camera, hold.Start, hold.End)).body
		assert.Regexp(t, `(?s)New name</bdi> \(formerly <bdi>Old name.*"former_names": \[\s+"Old name"`, archive)
	})
	t.Run("a wrong current password is recorded", func(t *testing.T) {
		t.Parallel()
		response := f.sendRequest(t, f.addUser(t, "desk1", viewer, "*"),
			`PUT /api/v1/session/password {"current_password":"wrong","new_password":"another long password"}`)
		require.Equal(t, http.StatusBadRequest, response.status)
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "desk1", Action: "session.refuse", Text: "current password"})
	})
}

func TestExportOfAKilledNodeIsAuditedAsFailed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "214")
	// The export must exceed the socket buffers of both ends.
	output, err := newAgentCommand(t, camera.StreamKey, "color=gray:size=800x600:duration=2,noise=alls=100:allf=t", "--spool-dir", t.TempDir()).CombinedOutput()
	require.NoError(t, err, "agent: %s", output)
	period := f.waitForFootage(t, camera.ID)
	line := fmt.Sprintf("GET /api/v1/export?camera=%d&start=%s&end=%s&case_number=", camera.ID, period.Start, period.End)
	require.Equal(t, http.StatusOK, f.sendNodeRequest(t, 2, f.Administrator.APIToken, line+"complete").status)
	f.writeRawRequest(t, f.dialNode(t, 2), line+"interrupted")
	survivor := f.newClient(t, 0, f.Administrator.APIToken)
	waitForAuditEvent(t, survivor, client.AuditFilter{Action: "footage.export", Text: "interrupted"})

	require.NoError(t, f.Kill(2))
	require.NoError(t, f.Restart(2, localcluster.DiskKeep))
	waitForAuditEvent(t, survivor, client.AuditFilter{Action: "footage.export_fail", Text: "interrupted"})
	page, err := survivor.SearchAudit(t.Context(), client.AuditFilter{Action: "footage.export_fail"}, "", 0)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
}

func TestIdempotencyKeyAddsOneEventWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 5, Partitionable: true})
	camera := f.addPatrolCamera(t, "214").ID
	f.splitCluster(t, 2)
	nodes := []*client.Client{f.newClient(t, 0, f.Administrator.APIToken), f.newClient(t, 1, f.Administrator.APIToken)}
	const keyCount = 5
	for keyIndex := range keyCount {
		var requests sync.WaitGroup
		for index := range 8 {
			requests.Go(func() {
				request := client.NewEvent{Kind: client.EventBookmark, Text: fmt.Sprint(index), IdempotencyKey: fmt.Sprint(keyIndex)}
				_, _ = nodes[index%2].AddEvent(t.Context(), camera, request) // All but one get status 409.
			})
		}
		requests.Wait()
	}
	page, err := nodes[0].SearchAudit(t.Context(), client.AuditFilter{Action: "bookmark.add"}, "", 0)
	require.NoError(t, err)
	assert.Len(t, page.Events, keyCount)
}

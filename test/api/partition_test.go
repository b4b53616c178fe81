package api_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

// splitCluster cuts every link between the first minorityCount nodes and the others, and waits until each side knows.
func (f fixture) splitCluster(t *testing.T, minorityCount int) {
	for from := range minorityCount {
		for to := minorityCount; to < len(f.Nodes()); to++ {
			require.NoError(t, errors.Join(f.CutLink(from, to), f.CutLink(to, from)))
		}
	}
	for index := range f.Nodes() {
		node := f.newClient(t, index, f.Administrator.APIToken)
		waitUntil(t, "only the majority has a quorum", func() bool {
			status, err := node.GetStatus(t.Context())
			return err == nil && status.HasQuorum == (index >= minorityCount)
		})
	}
}

// newClusterClient returns a client of all nodes that starts with the first.
func (f fixture) newClusterClient(t *testing.T) *client.Client {
	apiClient, err := client.New(f.ClientConfig())
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	return apiClient
}

func TestMinorityOfTwoNodes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 5, Partitionable: true})
	camera, w, token := f.addPatrolCamera(t, "214").ID, f.newWorkstation(t), f.Administrator.APIToken
	_, earlierUpdates := followAlerts(t, f.newClusterClient(t))
	f.splitCluster(t, 2)
	period := fmt.Sprintf("start=%s&end=%s", client.NewTimestamp(time.Now().Add(-time.Hour)), client.NewTimestamp(time.Now()))

	t.Run("a client leaves its alert stream", func(t *testing.T) {
		select {
		case _, isOpen := <-earlierUpdates:
			require.False(t, isOpen)
		case <-time.After(waitTimeout):
			require.Fail(t, "the stream of the minority is still open")
		}
	})
	t.Run("a client's alert reaches the majority", func(t *testing.T) {
		_, err := f.newClusterClient(t).AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventAlert, Text: "first"})
		require.NoError(t, err)
		require.Contains(t, f.sendNodeRequest(t, 4, token, "GET /api/v1/alerts").body, "first")
	})
	t.Run("commands use the majority", func(t *testing.T) {
		alert, err := f.newClient(t, 4, token).AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventAlert, Text: "second"})
		require.NoError(t, err)
		w := workstation{t, w.directory}
		require.Contains(t, w.runCommand("event open"), "second")
		w.runCommand("event acknowledge 214 " + alert.ID)
		w.runCommand("camera add 215")
	})
	t.Run("a command labels the answer of the minority", func(t *testing.T) {
		require.Contains(t, workstation{t, w.directory}.runRedirected("event open --server "+f.Nodes()[0].BaseURL, "alerts"), "no quorum")
	})
	t.Run("a client of only the minority keeps a marked stream", func(t *testing.T) {
		updateCount := 0
		for update, err := range f.newClient(t, 0, token).FollowAlerts(t.Context()) {
			require.NoError(t, err)
			require.True(t, update.NoQuorum)
			if updateCount++; updateCount == 4 {
				break
			}
		}
	})
	t.Run("a reader that ignores the mark gets the open alerts and no heartbeat", func(t *testing.T) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.Nodes()[0].BaseURL+"/api/v1/alerts", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := f.httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		defer time.AfterFunc(5*time.Second, func() { response.Body.Close() }).Stop()
		lines, _ := io.ReadAll(response.Body)
		require.Regexp(t, `^.*"first".*\n$`, string(lines))
	})
	t.Run("an export and an event list name the silent nodes", func(t *testing.T) {
		require.Contains(t, f.sendRequest(t, token, "GET /api/v1/cameras/1/events?"+period).body, `"unreachable_nodes":["node3","node4","node5"]`)
		response := f.sendRequest(t, token, "GET /api/v1/export?camera=1&"+period)
		require.Equal(t, http.StatusOK, response.status, response.body)
		archive, err := zip.NewReader(strings.NewReader(response.body), int64(len(response.body)))
		require.NoError(t, err)
		for _, name := range []string{"manifest.json", "report.html"} {
			content, err := fs.ReadFile(archive, name)
			require.NoError(t, err)
			require.Contains(t, string(content), "node5", name)
		}
	})
}

func TestOneCutLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Partitionable: true})
	key, token := f.addPatrolCamera(t, "214"), f.Administrator.APIToken
	startAgent(t, key.StreamKey, createSpoolDirectory(t))
	var camera client.CameraDetail
	waitUntil(t, "the camera is live", func() bool {
		camera, _ = f.admin.GetCamera(t.Context(), key.ID)
		return camera.State == client.CameraLive
	})
	// The indexes of the three nodes add up to 3.
	ownerIndex := camera.OwnerNode - 1
	thirdIndex := 3 - ownerIndex - (camera.ReplicaNode - 1)
	owner, third := f.newClient(t, ownerIndex, token), f.newClient(t, thirdIndex, token)
	require.NoError(t, errors.Join(f.CutLink(ownerIndex, thirdIndex), f.CutLink(thirdIndex, ownerIndex)))

	t.Run("a streaming camera stays live", func(t *testing.T) {
		// A status that is this much later than the cut has come through the replica's node.
		relayedFrom := client.NewTimestamp(time.Now().Add(4 * time.Second))
		var states []client.CameraState
		waitUntil(t, "the third node has a status from after the cut", func() bool {
			status, _ := third.GetStatus(t.Context())
			camera, _ = third.GetCamera(t.Context(), key.ID)
			states = append(states, camera.State)
			return len(status.Nodes) > 0 && !status.Nodes[ownerIndex].Reachable && camera.State == client.CameraLive && camera.LastContact > relayedFrom
		})
		require.NotContains(t, states, client.CameraOffline)
	})
	t.Run("the status names the link", func(t *testing.T) {
		waitUntil(t, "the third node has an alarm for the link and none for a node", func() bool {
			status, _ := third.GetStatus(t.Context())
			hasAlarm := func(kind client.AlarmKind) bool {
				return slices.ContainsFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == kind })
			}
			return hasAlarm(client.AlarmLinkCut) && !hasAlarm(client.AlarmNodeDown) && status.Nodes[ownerIndex].BehindCutLink
		})
	})
	t.Run("an idempotency key adds one event", func(t *testing.T) {
		for index := range 3 {
			request := client.NewEvent{Kind: client.EventBookmark, Text: "first", IdempotencyKey: fmt.Sprint("call ", index)}
			_, err := owner.AddEvent(t.Context(), key.ID, request)
			require.NoError(t, err)
			request.Text = "second"
			_, err = third.AddEvent(t.Context(), key.ID, request)
			requireCode(t, apierror.Conflict, err)
		}
	})
}

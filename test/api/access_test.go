package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

func waitForAuditEvent(t *testing.T, apiClient *client.Client, filter client.AuditFilter) {
	t.Helper()
	waitUntil(t, "the audit log has "+filter.Action+" by "+filter.Actor, func() bool {
		page, _ := apiClient.SearchAudit(t.Context(), filter, "", 0)
		return len(page.Events) > 0
	})
}

func TestOpenFeedsEndWhenAccessIsWithdrawn(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	camera := f.addPatrolCamera(t, "Unit 1")
	startAgent(t, camera.StreamKey, t.TempDir())
	disabledViewer, _ := watchCamera(t, f.newClient(t, 1, f.addUser(t, "disabled", viewer, "Patrol")), camera.ID)
	_, restrictedFeed := watchCamera(t, f.newClient(t, 2, f.addUser(t, "restricted", viewer, "*")), camera.ID)
	_, movedFeed := watchCamera(t, f.newClient(t, 2, f.addUser(t, "unchanged", viewer, "patrol")), camera.ID)

	_, err := f.admin.UpdateUser(ctx, "disabled", client.UserUpdate{Disabled: new(true)})
	require.NoError(t, err)
	waitUntil(t, "the disabled user has no connection", func() bool { return disabledViewer.Err() != nil })

	_, err = f.admin.UpdateUser(ctx, "restricted", client.UserUpdate{Groups: []string{}})
	require.NoError(t, err)
	waitUntil(t, "the restricted user's feed ends", func() bool { return restrictedFeed.Err() != nil })

	require.NoError(t, movedFeed.Err())
	_, err = f.admin.UpdateCamera(ctx, camera.ID, client.CameraUpdate{Group: "fire"})
	require.NoError(t, err)
	waitUntil(t, "the moved camera's feed ends", func() bool { return movedFeed.Err() != nil })
}

func TestDownloadsEndWhenTheirCameraLeavesTheUsersGroups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, token := f.addPatrolCamera(t, "Unit 1"), f.addUser(t, "desk1", supervisor, "patrol")
	uploadLargeClip(t, camera.StreamKey)
	period := "start=" + client.NewTimestamp(time.Now().Add(-time.Hour)).String() + "&end=" + client.NewTimestamp(time.Now().Add(time.Hour)).String()
	// A small flow control window keeps most of each response on the node until it is read.
	transport := &http.Transport{
		TLSClientConfig:   f.ClientConfig().TLS.Clone(),
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10},
	}
	defer transport.CloseIdleConnections()
	startDownload := func(token, path string) io.Reader {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.Nodes()[0].BaseURL+path+period, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body
	}
	var restricted, permitted []io.Reader
	for _, path := range []string{"/api/v1/cameras/1/replay?", "/api/v1/export?camera=1&"} {
		restricted, permitted = append(restricted, startDownload(token, path)),
			append(permitted, startDownload(f.Administrator.APIToken, path))
	}

	require.Equal(t, http.StatusOK, f.sendRequest(t, f.Administrator.APIToken, `PATCH /api/v1/cameras/1 {"group":"fire"}`).status)
	for index, body := range restricted {
		var err error
		waitUntil(t, "the download ends", func() bool {
			_, err = io.CopyN(io.Discard, body, 32<<10)
			return err != nil
		})
		require.NotErrorIs(t, err, io.EOF, "download %d was completed", index)
		_, err = io.Copy(io.Discard, permitted[index])
		require.NoError(t, err)
	}
}

func TestLastNodeKeepsTheAuditLogAndSignsUsersIn(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	camera := f.addPatrolCamera(t, "Unit 1")
	require.NoError(t, f.newClient(t, 2, f.addUser(t, "desk1", supervisor, "*")).RevokeCameras(ctx, camera.ID))
	survivor := f.newClient(t, 0, f.Administrator.APIToken)
	require.NoError(t, f.Kill(2))
	waitForAuditEvent(t, survivor, client.AuditFilter{Actor: "desk1", Action: "camera.revoke", Camera: camera.ID})
	page, err := survivor.SearchAudit(ctx, client.AuditFilter{}, "", 0)
	require.NoError(t, err)
	require.Equal(t, []string{f.Nodes()[2].Name}, page.UnreachableNodes)
	require.Contains(t, f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/audit.csv?actor=nobody").body, "audit.incomplete")
	require.NoError(t, survivor.CheckReady(ctx, f.Nodes()[0].BaseURL))

	require.NoError(t, f.Kill(1))
	for _, kind := range []client.AlarmKind{client.AlarmNodeDown, client.AlarmQuorumLost, client.AlarmNotSaving} {
		waitUntil(t, "alarm "+string(kind), func() bool {
			list, _ := survivor.GetAlarms(ctx)
			return slices.ContainsFunc(list.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == kind })
		})
	}
	require.Contains(t, f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/alarms").body, "Live video has stopped")
	require.Equal(t, http.StatusOK, f.sendRequest(t, "", "GET /livez").status)
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(t, "", "GET /readyz").status)
	require.Contains(t, f.sendRequest(t, f.signIn(t, "desk1"), "GET /metrics").body, `fieldcam_api_alarm{kind="quorum_lost"} 1`)
}

func TestViewingWithoutQuorumIsAudited(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{NodeCount: 4, Configure: func(index int, node *config.Node) {
		node.VoterOnly = index == 1 || index == 2
	}}), t.Context()
	camera := f.addPatrolCamera(t, "Unit 1")
	startAgent(t, camera.StreamKey, t.TempDir())
	f.addUser(t, "desk1", viewer, "*")
	f.waitForFootage(t, camera.ID)
	require.NoError(t, f.Kill(1))
	require.NoError(t, f.Kill(2))
	otherNode := f.newClient(t, 3, f.Administrator.APIToken)
	waitUntil(t, "the quorum is lost", func() bool {
		status, err := otherNode.GetStatus(ctx)
		return err == nil && !status.HasQuorum
	})

	watchCamera(t, f.newClient(t, 0, f.signIn(t, "desk1")), camera.ID)
	waitForAuditEvent(t, otherNode, client.AuditFilter{Actor: "desk1", Action: "footage.view", Camera: camera.ID})
}

func TestRequestGuards(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Configure: func(_ int, node *config.Node) { node.Log.Level = "debug" }})
	token, camera := f.addUser(t, "operator", administrator, "*"), f.addPatrolCamera(t, "Unit 1")
	secrets := []string{token, camera.StreamKey, testPassword, f.Administrator.APIToken}

	t.Run("only the nodes' origins are accepted", func(t *testing.T) {
		peerOrigin := f.Nodes()[1].BaseURL
		for line, expected := range map[string]int{"OPTIONS /api/v1/cameras": http.StatusNoContent, "GET /api/v1/cameras": http.StatusOK} {
			response := f.sendRequest(t, token, line, "Origin", peerOrigin)
			require.Equal(t, expected, response.status)
			require.Equal(t, peerOrigin, response.header.Get("Access-Control-Allow-Origin"))
		}
		for _, line := range []string{"OPTIONS /api/v1/cameras", "GET /api/v1/live", "POST /api/v1/session {}",
			"POST /api/v1/cameras/1/rotate"} {
			for _, origin := range []string{"https://example.org", "null", peerOrigin + "0"} {
				require.Equal(t, http.StatusForbidden, f.sendRequest(t, token, line, "Origin", origin).status)
			}
		}
		policy := f.sendRequest(t, "", "GET /admin/").header.Get("Content-Security-Policy")
		require.Contains(t, policy, "default-src 'self'")
		require.Contains(t, policy, strings.Replace(peerOrigin, "https", "wss", 1))
	})

	t.Run("a download link is valid for one resource and its creator's role", func(t *testing.T) {
		for creator, expected := range map[string]int{token: http.StatusOK, f.addUser(t, "desk1", viewer, "*"): http.StatusForbidden} {
			var link client.Link
			require.NoError(t, json.Unmarshal([]byte(f.sendRequest(t, creator,
				`POST /api/v1/download-links {"path":"/api/v1/audit.csv?text=a"}`).body), &link))
			require.Equal(t, expected, f.sendRequest(t, "", "GET "+link.URL).status)
			require.Equal(t, http.StatusUnauthorized, f.sendRequest(t, "", "GET "+strings.Replace(link.URL, "text=a", "text=b", 1)).status)
			secrets = append(secrets, link.URL[strings.LastIndex(link.URL, "."):])
		}
	})

	t.Run("bad input gets an error that names it", func(t *testing.T) {
		for line, expected := range map[string]string{
			"GET /api/v1/cameras?stat=live":                `parameter "stat" is not one of`,
			"GET /api/v1/cameras?limit=-1":                 `limit="-1" is not an integer`,
			"GET /api/v1/cameras?state=live&state=offline": "more than once",
			"GET /api/v1/cameras/4294967297":               "is not a positive 32-bit integer",
			"GET /api/v1/cameras/1/replay":                 `"start" is required`,
			"GET /api/v1/cameras/1/timeline?start=1&end=2": "is not an RFC 3339 time",
			"GET /api/v1/positions/search?latitude=1":      `"longitude" is required`,
			"GET /lib/":                                            "there is no route",
			"DELETE /api/v1/cameras/1":                             "there is no route",
			`PATCH /api/v1/cameras/1 {"nam":"a"}`:                  `unknown field "nam"`,
			`POST /api/v1/cameras/revoke {"cameras":[]}`:           "names no camera",
			`POST /api/v1/cameras/revoke {"cameras":[1,9]}`:        "camera 9 does not exist",
			`POST /api/v1/download-links {"path":"//a/b"}`:         "is not a path under",
			`PUT /api/v1/groups/a/retention {"retention_s":-1}`:    "retention_s -1",
			`POST /api/v1/session "` + strings.Repeat("a", 20_000): "exceeds the limit",
			"POST /api/v1/users " + strings.Repeat("[", 20_000):    "exceeded max depth",
		} {
			var apiError apierror.Error
			require.NoError(t, json.Unmarshal([]byte(f.sendRequest(t, token, line).body), &apiError))
			assert.Contains(t, apiError.Message, expected)
			assert.NotEqual(t, apierror.Unavailable, apiError.Code)
		}
		unchanged, err := f.admin.GetCamera(t.Context(), camera.ID)
		require.NoError(t, err)
		require.Equal(t, client.CameraNeverConnected, unchanged.State)
	})

	t.Run("repeated wrong passwords are audited and limited", func(t *testing.T) {
		apiClient := f.newClient(t, 0, "")
		_, err := apiClient.SignIn(t.Context(), client.SignInRequest{Username: testPassword})
		requireCode(t, apierror.Unauthenticated, err)
		waitUntil(t, "sign-in is limited", func() bool {
			_, err := apiClient.SignIn(t.Context(), client.SignInRequest{Username: "admin", Password: testPassword})
			return apierror.HasCode(err, apierror.RateLimited)
		})
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "admin", Action: "session.refuse"})
	})

	t.Run("no log holds a secret", func(t *testing.T) {
		nodeLog, err := os.ReadFile(f.Nodes()[0].LogFile)
		require.NoError(t, err)
		require.Contains(t, string(nodeLog), "request failed")
		logs := string(nodeLog) + f.sendRequest(t, token, "GET /api/v1/audit.csv").body
		for index, secret := range secrets {
			require.False(t, strings.Contains(logs, secret), "secret %d was logged", index)
		}
	})
}

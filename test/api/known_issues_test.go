//go:build knownissues

package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestKnownIssueDelayedRequestOnAnOpenConnectionUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.addUser(t, "desk1", viewer, "patrol")
	deliverDelayedRequest, readResponse := f.connectRaw(t, 0)
	require.Equal(t, http.StatusOK, f.sendRequest(t, f.Administrator.APIToken, `PATCH /api/v1/users/desk1 {"disabled":true}`).status)
	deliverDelayedRequest(`PATCH /api/v1/users/desk1 {"disabled":false}`)
	require.Contains(t, readResponse(), `"superseded":true`)
}

func TestKnownIssueConfirmedAlertOfAnIsolatedNodeSurvivesItsDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Partitionable: true})
	camera := f.addPatrolCamera(t, "214").ID
	f.splitCluster(t, 1)
	if _, err := f.newClient(t, 0, f.Administrator.APIToken).AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventAlert, Text: "isolated"}); err == nil {
		require.NoError(t, f.Kill(0))
		require.Contains(t, f.sendNodeRequest(t, 1, f.Administrator.APIToken, "GET /api/v1/alerts").body, "isolated")
	}
}

func TestKnownIssueIdempotencyKeyAddsOneEventAcrossAPartition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Partitionable: true})
	camera := f.addPatrolCamera(t, "214").ID
	f.splitCluster(t, 1)
	request := client.NewEvent{Kind: client.EventBookmark, Text: "first", IdempotencyKey: "call 1"}
	_, err := f.newClient(t, 1, f.Administrator.APIToken).AddEvent(t.Context(), camera, request)
	require.NoError(t, err)
	request.Text = "second"
	_, err = f.newClient(t, 0, f.Administrator.APIToken).AddEvent(t.Context(), camera, request)
	requireCode(t, apierror.Conflict, err)
}

func TestKnownIssueIsolatedNodeRefusesADisabledAccount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Partitionable: true})
	token := f.addUser(t, "desk1", viewer, "patrol")
	f.splitCluster(t, 1)
	_, err := f.newClient(t, 1, f.Administrator.APIToken).UpdateUser(t.Context(), "desk1", client.UserUpdate{Disabled: new(true)})
	require.NoError(t, err)
	require.NotEqual(t, http.StatusOK, f.sendRequest(t, token, "GET /api/v1/cameras").status)
}

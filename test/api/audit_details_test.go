package api_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestRequestEdgeCases(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	t.Run("a request for an object of another group is audited", f.testAuditedDenials)
	t.Run("the event of a large account lists its changes", f.testLargeAccountEvent)
	t.Run("a stream that fails over HTTP/1.0 ends in an error", f.testFailedUnchunkedStream)
	t.Run("a blank required parameter is invalid", func(t *testing.T) {
		require.Equal(t, http.StatusBadRequest, f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/parse/time?input=5d&zone=%20").status)
	})
}

func (f fixture) testAuditedDenials(t *testing.T) {
	camera, token := f.addPatrolCamera(t, "214").ID, f.addUser(t, "outsider", client.RoleAdministrator, "fire")
	lines := []string{"GET /api/v1/cameras/1/modems", `POST /api/v1/cameras/revoke {"cameras":[1]}`, `PATCH /api/v1/users/admin {"disabled":true}`}
	for _, line := range lines {
		require.Equal(t, http.StatusNotFound, f.sendRequest(t, token, line).status, line)
	}
	require.Equal(t, http.StatusBadRequest, f.sendRequest(t, token, `POST /api/v1/cameras {"cameras":[{"name":"215","group":"patrol"}]}`).status)
	liveViewer := f.newClient(t, 0, token).NewViewer(client.ViewerConfig{})
	defer liveViewer.Close()
	liveViewer.Subscribe(camera, func(*client.LiveFrame) {})
	waitUntil(t, "each denial has an event", func() bool {
		page := f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/audit?action=request.deny").body
		return strings.Count(page, `"actor":"outsider"`) == len(lines)+2
	})
}

func (f fixture) testLargeAccountEvent(t *testing.T) {
	var groups []string
	for index := range 60 {
		groups = append(groups, fmt.Sprintf("precinct %d patrol", index))
	}
	f.addUser(t, "desk1", viewer, groups...)
	_, err := f.admin.UpdateUser(t.Context(), "desk1", client.UserUpdate{Password: testPassword, Groups: append(groups, "undercover")})
	require.NoError(t, err)
	require.Regexp(t, "password changed.*undercover", f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/audit?action=user.update").body)
}

func (f fixture) testFailedUnchunkedStream(t *testing.T) {
	token := f.addUser(t, "desk2", viewer, "patrol")
	connection, err := tls.Dial("tcp", strings.TrimPrefix(f.Nodes()[0].BaseURL, "https://"), f.ClientConfig().TLS)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "GET /api/v1/alerts HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", token)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, f.admin.DeleteUser(t.Context(), "desk2"))
	_, err = io.ReadAll(connection)
	require.Error(t, err)
}

package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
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

// dialNode returns a connection that has had one response.
func (f fixture) dialNode(t *testing.T, index int) *tls.Conn {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(f.Nodes()[index].BaseURL, "https://"), f.ClientConfig().TLS)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	f.writeRawRequest(t, connection, "GET /api/v1/session")
	readRawResponse(t, connection)
	return connection
}

// writeRawRequest writes "METHOD PATH [BODY]".
func (f fixture) writeRawRequest(t *testing.T, connection *tls.Conn, line string) {
	fields := append(strings.SplitN(line, " ", 3), "")
	_, err := fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		fields[0], fields[1], f.Administrator.APIToken, len(fields[2]), fields[2])
	require.NoError(t, err)
}

func readRawResponse(t *testing.T, connection *tls.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

// connectRaw returns functions that write a request to one connection of a node, and read its next response.
func (f fixture) connectRaw(t *testing.T, index int) (writeRequest func(line string), readResponse func() string) {
	connection := f.dialNode(t, index)
	return func(line string) { f.writeRawRequest(t, connection, line) }, func() string { return readRawResponse(t, connection) }
}

func TestLateChangeDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	token := f.Administrator.APIToken
	for index := range 4 {
		f.addPatrolCamera(t, fmt.Sprint("Unit ", index))
	}
	f.addUser(t, "desk1", viewer, "patrol")
	const createToken = `POST /api/v1/tokens {"name":"display","role":"viewer","groups":[]}`
	laterByLate := map[string][]string{
		`POST /api/v1/cameras/revoke {"cameras":[1]}`:            {`POST /api/v1/cameras/1/rotate`},
		`POST /api/v1/cameras/2/rotate`:                          {`POST /api/v1/cameras/2/rotate`, `POST /api/v1/cameras/revoke {"cameras":[2]}`},
		`PATCH /api/v1/cameras/3 {"group":"public"}`:             {`PATCH /api/v1/cameras/3 {"group":"covert"}`},
		`POST /api/v1/cameras/reissue-keys {"cameras":[4]}`:      {`POST /api/v1/cameras/4/rotate`},
		`PATCH /api/v1/users/desk1 {"disabled":false}`:           {`PATCH /api/v1/users/desk1 {"disabled":true}`},
		`PUT /api/v1/groups/patrol/retention {"retention_s":10}`: {`PUT /api/v1/groups/patrol/retention {"retention_s":0}`},
		`PUT /api/v1/nodes/node2/draining {"draining":true}`:     {`PUT /api/v1/nodes/node2/draining {"draining":false}`},
		createToken: {createToken, `DELETE /api/v1/tokens/display`},
	}
	applyLaterChanges := func(t *testing.T) {
		for _, lines := range laterByLate {
			for _, line := range lines {
				response := f.sendRequest(t, token, line)
				assert.Less(t, response.status, http.StatusMultipleChoices, "%s: %s", line, response.body)
			}
		}
	}
	t.Run("without a revision, at a paused node", func(t *testing.T) {
		writers, readers := map[string]func(string){}, map[string]func() string{}
		for line := range laterByLate {
			writers[line], readers[line] = f.connectRaw(t, 2)
		}
		require.NoError(t, f.Pause(2))
		first := f.newClient(t, 0, token)
		waitUntil(t, "the other nodes commit without the paused one", func() bool {
			status, err := first.GetStatus(t.Context())
			return err == nil && !status.Nodes[2].Reachable && first.SetRetention(t.Context(), "patrol", 0) == nil
		})
		for line, writeRequest := range writers {
			writeRequest(line)
		}
		clientTimeout := time.After(1100 * time.Millisecond)
		applyLaterChanges(t)
		<-clientTimeout
		require.NoError(t, f.Resume(2))
		for line, readResponse := range readers {
			assert.Regexp(t, `"superseded":true|"code":"unavailable"`, readResponse(), line)
		}
	})
	t.Run("with a revision", func(t *testing.T) {
		revision := f.sendRequest(t, token, "GET /api/v1/session").header.Get(client.RevisionHeader)
		applyLaterChanges(t)
		for line := range laterByLate {
			assert.Contains(t, f.sendRequest(t, token, line, "Accept", "application/json; revision="+revision).body, `"superseded":true`, line)
		}
	})
	t.Run("a waiting client without a revision succeeds after a change on another connection", func(t *testing.T) {
		writeRequest, readResponse := f.connectRaw(t, 0)
		require.Equal(t, http.StatusOK, f.sendRequest(t, token, `PATCH /api/v1/users/desk1 {"role":"supervisor"}`).status)
		writeRequest(`PATCH /api/v1/users/desk1 {"role":"viewer"}`)
		require.Contains(t, readResponse(), `"role":"viewer"`)
	})
	t.Run("a client that knows no revision succeeds", func(t *testing.T) {
		require.NoError(t, f.newClient(t, 1, token).RevokeCameras(t.Context(), 1))
	})
}

func TestRequestInFlightDoesNotUndoTheDisablingOfItsCaller(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	for round := range 8 {
		name := fmt.Sprint("chief", round)
		token := f.addUser(t, name, client.RoleAdministrator, "*")
		var requests sync.WaitGroup
		var successCount atomic.Int64
		for index := range 2 {
			own := f.newClient(t, index+1, token)
			requests.Go(func() {
				for err := error(nil); err == nil; successCount.Add(1) {
					_, err = own.UpdateUser(t.Context(), name, client.UserUpdate{Role: client.RoleAdministrator, Disabled: new(false)})
				}
			})
		}
		waitUntil(t, "the user's requests run", func() bool { return successCount.Load() > 2 })
		waitUntil(t, "the user is disabled", func() bool {
			_, err := f.admin.UpdateUser(t.Context(), name, client.UserUpdate{Role: viewer, Disabled: new(true)})
			return err == nil
		})
		requests.Wait()
		user, err := f.admin.UpdateUser(t.Context(), name, client.UserUpdate{})
		require.NoError(t, err)
		require.True(t, user.Disabled && user.Role == viewer, "%+v", user)
	}
}

func TestEveryCommittedChangeOfAKilledNodeIsAudited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	hold := client.NewHold{
		CaseNumber: "27-1", Cameras: []client.CameraID{f.addPatrolCamera(t, "214").ID}, TimeRange: client.NewTimeRange(time.Now(), time.Now().Add(time.Hour)),
	}
	killed, survivor := f.newClient(t, 2, f.Administrator.APIToken), f.newClient(t, 0, f.Administrator.APIToken)
	var requests sync.WaitGroup
	var successCount atomic.Int64
	for range 32 {
		requests.Go(func() {
			for err := error(nil); err == nil; successCount.Add(1) {
				_, err = killed.AddHold(t.Context(), hold)
			}
		})
	}
	waitUntil(t, "holds are being added", func() bool { return successCount.Load() > 200 })
	require.NoError(t, f.Kill(2))
	requests.Wait()
	waitUntil(t, "the survivors commit", func() bool { return survivor.SetRetention(t.Context(), "patrol", 0) == nil })
	holds, err := survivor.ListHolds(t.Context())
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		events := f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/audit?action=hold.add&camera_id=1&limit=10000").body
		for _, hold := range holds {
			assert.Equal(collect, 1, strings.Count(events, hold.ID), "events of hold %s", hold.ID)
		}
	}, waitTimeout, 10*pollInterval)
}

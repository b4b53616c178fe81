package api_test

import (
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// TestNodesThatAreNoIndexNodes has two nodes in each of three domains. Those at the indexes 0, 1 and 2 are the index nodes.
func TestNodesThatAreNoIndexNodes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 6, Partitionable: true, Configure: func(index int, node *config.Node) {
		node.FailureDomain = fmt.Sprint("site", index%3)
	}})
	key, token := f.addPatrolCamera(t, "214"), f.Administrator.APIToken
	fourth, fifth := f.newClient(t, 3, token), f.newClient(t, 4, token)
	_, updates := followAlerts(t, fourth)
	raiseAlert := func(t *testing.T, node *client.Client, text string) client.Event {
		alert, err := node.AddEvent(t.Context(), key.ID, client.NewEvent{Kind: client.EventAlert, Text: text})
		require.NoError(t, err)
		return alert
	}
	period := fmt.Sprintf("start=%s&end=%s", client.NewTimestamp(time.Now()), client.NewTimestamp(time.Now().Add(time.Hour)))

	t.Run("an alert passes between them and is acknowledged once", func(t *testing.T) {
		alert := raiseAlert(t, fifth, "first")
		require.Equal(t, alert.ID, receiveUpdate(t, updates).Opened[0].ID)
		require.NoError(t, fourth.AcknowledgeAlert(t.Context(), key.ID, alert.ID))
		require.NoError(t, fifth.AcknowledgeAlert(t.Context(), key.ID, alert.ID))
		require.Len(t, receiveUpdate(t, updates).Closed, 1)
		require.NotContains(t, f.sendNodeRequest(t, 5, token, "GET /api/v1/alerts").body, "first")
		page, err := fourth.SearchAudit(t.Context(), client.AuditFilter{Action: "alert.acknowledge"}, "", 10)
		require.NoError(t, err)
		require.Len(t, page.Events, 1)
		require.Empty(t, page.UnreachableNodes)
	})
	t.Run("a forwarded search keeps the caller's groups, errors and address", func(t *testing.T) {
		other := f.addUser(t, "other", client.RoleViewer, "fire")
		require.Contains(t, f.sendNodeRequest(t, 3, token, "GET /api/v1/events").body, "first")
		require.NotContains(t, f.sendNodeRequest(t, 3, other, "GET /api/v1/events").body, "first")
		require.Equal(t, http.StatusNotFound, f.sendNodeRequest(t, 3, other, "GET /api/v1/events?camera=1").status)
		require.Equal(t, http.StatusBadRequest, f.sendNodeRequest(t, 3, token, "GET /api/v1/audit?action=none").status)
		download, err := fourth.ExportAudit(t.Context(), client.AuditFilter{})
		require.NoError(t, err)
		defer download.Close()
		text, err := io.ReadAll(download)
		require.NoError(t, err)
		rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		require.NoError(t, err)
		findSource := func(action string) string {
			return rows[slices.IndexFunc(rows, func(row []string) bool { return row[2] == action })][7]
		}
		require.Equal(t, findSource("alert.acknowledge"), findSource("request.deny"))
	})
	t.Run("modem usage is listed", func(t *testing.T) {
		defer startAgent(t, key.StreamKey, createSpoolDirectory(t))()
		waitUntil(t, "the usage arrives", func() bool {
			usage, err := fourth.ListModemUsage(t.Context(), "", "")
			return err == nil && usage.TotalBytes > 0
		})
		history, err := fifth.FetchModemHistory(t.Context(), key.ID)
		require.NoError(t, err)
		require.NotEmpty(t, history.Modems[0].Months)
		require.NotEmpty(t, history.Modems[0].Minutes)
	})
	t.Run("a stream continues while its index node hangs", func(t *testing.T) {
		require.NoError(t, f.Pause(0))
		defer func() { require.NoError(t, f.Resume(0)) }()
		alert := raiseAlert(t, fifth, "second")
		require.Equal(t, alert.ID, receiveUpdate(t, updates).Opened[0].ID)
		require.Contains(t, f.sendNodeRequest(t, 3, token, "GET /api/v1/audit?text=second").body, `"unreachable_nodes":["node1"]`)
	})
	t.Run("without an index node they serve their own alerts and mark them", func(t *testing.T) {
		require.NoError(t, f.WaitUntilReady(t.Context()))
		heal, err := f.Isolate(3, 4)
		require.NoError(t, err)
		waitUntil(t, "the node reaches no index node", func() bool {
			return strings.Contains(f.sendNodeRequest(t, 3, token, "GET /api/v1/events").body, `"node1","node2","node3"`)
		})
		response := f.sendNodeRequest(t, 3, token, `POST /api/v1/cameras/1/events {"kind":"alert","text":"third"}`)
		require.Equal(t, http.StatusOK, response.status, response.body)
		require.NotEmpty(t, response.header.Get(client.NoQuorumHeader))
		require.Empty(t, response.header.Get(client.SingleCopyHeader))
		waitUntil(t, "the other node shows both open alerts", func() bool {
			body := f.sendNodeRequest(t, 4, token, "GET /api/v1/alerts").body
			return strings.Contains(body, "second") && strings.Contains(body, "third") && strings.Contains(body, `"no_quorum":true`)
		})
		require.Contains(t, f.sendNodeRequest(t, 3, token, "GET /api/v1/cameras/1/events?"+period).body, "third")

		require.Equal(t, http.StatusServiceUnavailable, f.sendNodeRequest(t, 3, token, "POST /api/v1/cameras/1/events/abc/acknowledge").status,
			"the other nodes may have that alert")

		require.NoError(t, f.Kill(3))
		heal()
		waitUntil(t, "the second copy reaches the index nodes", func() bool {
			return strings.Contains(f.sendNodeRequest(t, 5, token, "GET /api/v1/alerts").body, "third")
		})
	})
}

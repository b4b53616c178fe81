package api_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestExportAtANodesLimitMovesOnOrWaitsAndIsAuditedTruly(t *testing.T) {
	t.Parallel()
	const slotCount = 2
	f := newFixture(t, localcluster.Options{MemoryMiB: 512})
	camera, config := f.addPatrolCamera(t, "214"), f.ClientConfig()
	uploadLargeClip(t, camera.StreamKey)
	period := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	path := fmt.Sprintf("/api/v1/export?camera=%d&start=%v&end=%v", camera.ID, period.Start, period.End)
	countEvents := func(action string) int {
		page, _ := f.admin.SearchAudit(t.Context(), client.AuditFilter{Action: action}, "", 100)
		return len(page.Events)
	}

	// The small flow control window keeps an unread export running.
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1024}}
	defer transport.CloseIdleConnections()
	var unread []io.Closer
	for range slotCount {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.Nodes()[0].BaseURL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		unread = append(unread, response.Body)
	}

	config.Addresses = []string{f.Nodes()[0].BaseURL, f.Nodes()[1].BaseURL}
	apiClient, err := client.New(config)
	require.NoError(t, err)
	defer apiClient.Close()
	readExport := func(apiClient *client.Client) error {
		download, err := apiClient.Export(t.Context(), client.ExportRequest{Cameras: []client.CameraID{camera.ID}, Period: period})
		if err != nil {
			return err
		}
		defer download.Close()
		_, err = io.Copy(io.Discard, download)
		return err
	}
	require.NoError(t, readExport(apiClient))

	// With no other node to ask, a client waits and learns its position. A single request can wait too.
	positions, results := make(chan int, 100), make(chan error, 2)
	config.Addresses, config.OnQueued = config.Addresses[:1], func(position int) { positions <- position }
	queuedClient, err := client.New(config)
	require.NoError(t, err)
	defer queuedClient.Close()
	go func() { results <- readExport(queuedClient) }()
	require.Equal(t, 1, <-positions)
	require.Equal(t, 1, <-positions)
	go func() {
		response := f.sendRequest(t, config.Token, "GET "+path, "Accept", "*/*; wait=45")
		assert.Equal(t, http.StatusOK, response.status)
		results <- nil
	}()
	require.Equal(t, 1, <-positions, "a later request does not pass it")
	require.Empty(t, results)

	for _, body := range unread {
		require.NoError(t, body.Close())
	}
	require.NoError(t, errors.Join(<-results, <-results))
	waitUntil(t, "the log has the exports that started, and those that failed", func() bool {
		return countEvents("footage.export") == slotCount+3 && countEvents("footage.export_fail") == slotCount
	})
	assert.Zero(t, countEvents("request.fail"))
}

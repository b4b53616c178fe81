package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/replaystream"
)

// newScriptedClient returns a client of one server per handler. A nil handler is a dead node.
func newScriptedClient(t *testing.T, handlers ...http.HandlerFunc) *client.Client {
	var addresses []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		if handler == nil {
			defer server.Close()
		}
		addresses = append(addresses, server.URL)
	}
	apiClient, err := client.New(client.Config{Addresses: addresses})
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	return apiClient
}

func newFixedHandler(status int, body string, requestCount *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func stallRequest(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func TestNewRefusesUnsafeAddresses(t *testing.T) {
	for address, expectedMessage := range map[string]string{"http://a.example": "unencrypted", "a.example:8443": "is not a URL"} {
		_, err := client.New(client.Config{Addresses: []string{address}})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestQuerySkipsDeadPausedAndUnavailableNodes(t *testing.T) {
	var requestCount atomic.Int64
	apiClient := newScriptedClient(t, nil, stallRequest,
		newFixedHandler(http.StatusBadGateway, "<html>", &requestCount), newFixedHandler(http.StatusOK, `{"version":"1.2"}`, &requestCount))
	status, err := apiClient.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "1.2", status.Version)
}

func TestChangeIsNotRepeatedOnceANodeMayHaveReceivedIt(t *testing.T) {
	var requestCount atomic.Int64
	breakConnection := func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	}
	_, err := newScriptedClient(t, nil, breakConnection, breakConnection).RotateKey(t.Context(), 1)
	require.Error(t, err)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestTakeOverReachesOneNodeAtATime(t *testing.T) {
	var secondCount, concurrentCount atomic.Int64
	failSlowly := func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second) // A hedged request would reach the next node meanwhile.
		concurrentCount.Store(secondCount.Load())
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	apiClient := newScriptedClient(t, failSlowly, newFixedHandler(http.StatusServiceUnavailable, "", &secondCount))
	require.Error(t, apiClient.TakeOverArchive(t.Context(), client.ConfirmDeletion))
	require.Zero(t, concurrentCount.Load())
	require.EqualValues(t, 1, secondCount.Load())
}

func TestRevokeMovesToAnotherNodeUntilNothingIsPending(t *testing.T) {
	var pendingCount, successCount atomic.Int64
	apiClient := newScriptedClient(t, newFixedHandler(http.StatusOK, `{"pending":[2]}`, &pendingCount), stallRequest,
		newFixedHandler(http.StatusOK, `{"pending":[]}`, &successCount))
	require.NoError(t, apiClient.RevokeCameras(t.Context(), 1, 2))
	require.Positive(t, successCount.Load())
}

func TestRevokeReportsPendingCamerasWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	err := newScriptedClient(t, func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 3 {
			cancel()
		}
		fmt.Fprint(w, `{"pending":[2]}`)
	}).RevokeCameras(ctx, 1, 2)
	require.ErrorContains(t, err, "cameras [2] is pending")
	require.ErrorContains(t, err, "repeat it")
	require.ErrorIs(t, err, context.Canceled)
}

func TestRevokeDoesNotRetryARefusal(t *testing.T) {
	var requestCount atomic.Int64
	err := newScriptedClient(t, newFixedHandler(http.StatusForbidden, `{"code":"forbidden"}`, &requestCount)).RevokeCameras(t.Context(), 1)
	require.True(t, apierror.HasCode(err, apierror.Forbidden), err)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestReplayReportsEveryTruncation(t *testing.T) {
	frame := client.Frame{Camera: 1, Sequence: 7, Payload: []byte("payload")}
	body := frame.Append(replaystream.AppendHeader(nil, replaystream.TypeFrame, frame.EncodedSize()))
	body = replaystream.AppendHeader(body, replaystream.TypeEnd, 0)
	var size atomic.Int64
	apiClient := newScriptedClient(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body[:size.Load()]) })
	for ; size.Load() <= int64(len(body)); size.Add(1) {
		var lastError error
		for item, err := range apiClient.Replay(t.Context(), 1, client.TimeRange{End: 1}) {
			if lastError = err; err == nil {
				require.Equal(t, frame, item.Frame)
			}
		}
		require.Equal(t, size.Load() < int64(len(body)), lastError != nil, "size %d: %v", size.Load(), lastError)
	}
}

func TestReplayContinuesOnAnotherNodeWithoutDuplicates(t *testing.T) {
	gap := `{"start":"1970-01-01T00:00:01Z","end":"1970-01-01T00:00:02Z","reason":"expired"}`
	body := append(replaystream.AppendHeader(nil, replaystream.TypeGap, len(gap)), gap...)
	expected := []client.ReplayItem{{Gap: &client.ReplayGap{TimeRange: client.TimeRange{Start: 1e6, End: 2e6}, Reason: "expired"}}}
	for frame := (client.Frame{Camera: 1, Sequence: 7, CaptureTime: 2e6,
		Payload: make([]byte, 100)}); frame.Sequence < 12; frame.Sequence++ {
		body = frame.Append(replaystream.AppendHeader(body, replaystream.TypeFrame, frame.EncodedSize()))
		expected = append(expected, client.ReplayItem{Frame: frame})
	}
	body = replaystream.AppendHeader(body, replaystream.TypeEnd, 0)
	var hasFailed atomic.Bool
	failMidway := func(w http.ResponseWriter, _ *http.Request) {
		if hasFailed.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		_, _ = w.Write(body[:len(body)/2])
	}
	apiClient := newScriptedClient(t, failMidway, newFixedHandler(http.StatusOK, string(body), new(atomic.Int64)))
	var items []client.ReplayItem
	for item, err := range apiClient.Replay(t.Context(), 1, client.TimeRange{End: 3e6}) {
		require.NoError(t, err)
		items = append(items, item)
	}
	require.Equal(t, expected, items)
}

func TestExportAvoidsANodeThatIsNotReady(t *testing.T) {
	serveCutOff := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "partial")
	}
	apiClient := newScriptedClient(t, serveCutOff, newFixedHandler(http.StatusOK, "complete", new(atomic.Int64)))
	download, err := apiClient.Export(t.Context(), client.ExportRequest{})
	require.NoError(t, err)
	defer download.Close()
	archive, err := io.ReadAll(download)
	require.NoError(t, err)
	require.Equal(t, "complete", string(archive))
}

package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

const failoverTimeout = 30 * time.Second

func addHeader(name string, handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, "true")
		handler(w, r)
	}
}

// newPausingHandler returns a node that is paused in the middle of its first response to an API route.
func newPausingHandler() http.HandlerFunc {
	var isPaused atomic.Bool
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return
		}
		if !isPaused.Swap(true) {
			fmt.Fprint(w, `{"version":`)
			w.(http.Flusher).Flush()
		}
		stallRequest(w, r)
	}
}

func TestMarkedEventIsAlsoSentToAnUnmarkedNode(t *testing.T) {
	for _, mark := range []string{"Fieldcam-No-Quorum", "Fieldcam-Single-Copy"} {
		var requestCount atomic.Int64
		event, err := newScriptedClient(t, addHeader(mark, newFixedHandler(http.StatusOK, `{"id":"marked"}`, &requestCount)),
			newFixedHandler(http.StatusOK, `{"id":"unmarked"}`, &requestCount)).AddEvent(t.Context(), 1, client.NewEvent{})
		require.NoError(t, err)
		require.Equal(t, "unmarked", event.ID, mark)
	}
}

func TestMarkedSuccessIsUsedIfNoNodeGivesAnUnmarkedAnswer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
	defer cancel()
	var requestCount atomic.Int64
	status, err := newScriptedClient(t,
		addHeader("Fieldcam-No-Quorum", newFixedHandler(http.StatusNotFound, `{"code":"not_found"}`, &requestCount)),
		addHeader("Fieldcam-No-Quorum", newFixedHandler(http.StatusOK, `{"version":"1.2"}`, &requestCount)), nil, stallRequest).GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, "1.2", status.Version)
}

func TestQueryFailsOverWhenItsNodeIsPausedDuringTheBody(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
	defer cancel()
	status, err := newScriptedClient(t, newPausingHandler(), newFixedHandler(http.StatusOK, `{"version":"1.2"}`, new(atomic.Int64))).GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, "1.2", status.Version)
}

func TestDownloadFailsWhenItsNodeIsPaused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
	defer cancel()
	download, err := newScriptedClient(t, newPausingHandler()).Export(ctx, client.ExportRequest{})
	require.NoError(t, err)
	defer download.Close()
	_, err = io.ReadAll(download)
	require.ErrorContains(t, err, "the response has stopped")
}

func TestDownloadWaitsForANodeThatStillAnswers(t *testing.T) {
	t.Parallel()
	checks := make(chan struct{}, 16)
	download, err := newScriptedClient(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/livez":
			checks <- struct{}{}
		case "/api/v1/export":
			w.(http.Flusher).Flush()
			<-checks
			<-checks
			fmt.Fprint(w, "complete")
		}
	}).Export(t.Context(), client.ExportRequest{})
	require.NoError(t, err)
	defer download.Close()
	archive, err := io.ReadAll(download)
	require.NoError(t, err)
	require.Equal(t, "complete", string(archive))
}

func TestNextChangeAvoidsANodeThatFailedOne(t *testing.T) {
	for name, failingNode := range map[string]http.HandlerFunc{
		"status 503":        newFixedHandler(http.StatusServiceUnavailable, `{"code":"unavailable"}`, new(atomic.Int64)),
		"broken connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		apiClient := newScriptedClient(t, failingNode, newFixedHandler(http.StatusNoContent, "", new(atomic.Int64)))
		require.Error(t, apiClient.DeleteCameras(t.Context(), 1), name)
		require.NoError(t, apiClient.DeleteCameras(t.Context(), 1), name)
	}
}

func TestNodeThatRemovesItselfCausesNoWarning(t *testing.T) {
	node := httptest.NewServer(addHeader(client.NoQuorumHeader, newFixedHandler(http.StatusNoContent, "", new(atomic.Int64))))
	defer node.Close()
	apiClient, err := client.New(client.Config{Addresses: []string{node.URL}, OnWarning: func(message string) { t.Error(message) }})
	require.NoError(t, err)
	defer apiClient.Close()
	require.NoError(t, apiClient.RemoveNode(t.Context(), "node1", false))
}

func TestSignInSkipsANodeThatIsStarting(t *testing.T) {
	var requestCount atomic.Int64
	session, err := newScriptedClient(t, newFixedHandler(http.StatusServiceUnavailable, `{"code":"unavailable"}`, &requestCount),
		newFixedHandler(http.StatusOK, `{"token":"secret"}`, &requestCount)).SignIn(t.Context(), client.SignInRequest{})
	require.NoError(t, err)
	require.Equal(t, "secret", session.Token)
}

func TestSupersededRevocationIsRepeatedOnlyWithANewRevision(t *testing.T) {
	headers := make(chan string, 16)
	err := newScriptedClient(t, func(w http.ResponseWriter, r *http.Request) {
		headers <- r.Header.Get("Accept")
		w.Header().Set("Fieldcam-Revision", "7")
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, `{"code":"conflict","superseded":true}`)
	}).RevokeCameras(t.Context(), 1)
	require.True(t, apierror.HasCode(err, apierror.Conflict), err)
	require.Len(t, headers, 2)
	require.Equal(t, []string{"application/json; revision=0", "application/json; revision=7"}, []string{<-headers, <-headers})
}

func TestSupersededChangeIsRepeatedWithTheRevisionOfAMarkedNode(t *testing.T) {
	key, err := newScriptedClient(t, addHeader(client.NoQuorumHeader, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.RevisionHeader, "7")
		if !strings.HasSuffix(r.Header.Get("Accept"), "revision=7") {
			w.WriteHeader(http.StatusConflict)
		}
		fmt.Fprint(w, `{"code":"conflict","superseded":true,"stream_key":"new"}`)
	})).RotateKey(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, "new", key.StreamKey)
}

func TestSupersededChangeIsRepeatedAfterAConnectionTimeoutOfAnotherNode(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.RevisionHeader, "7")
		if !strings.HasSuffix(r.Header.Get("Accept"), "revision=7") {
			w.WriteHeader(http.StatusConflict)
		}
		fmt.Fprint(w, `{"code":"conflict","superseded":true,"stream_key":"new"}`)
	}))
	defer server.Close()
	// A paused node completes no TLS handshake.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	apiClient, err := client.New(client.Config{Addresses: []string{"https://" + paused.Addr().String(), server.URL}})
	require.NoError(t, err)
	defer apiClient.Close()
	key, err := apiClient.RotateKey(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, "new", key.StreamKey)
}

func TestDownloadFailsWhenItsNodeIsPausedBehindAProxy(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
	defer cancel()
	pausingNode := newPausingHandler()
	download, err := newScriptedClient(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/livez" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		pausingNode(w, r)
	}).Export(ctx, client.ExportRequest{})
	require.NoError(t, err)
	defer download.Close()
	_, err = io.ReadAll(download)
	require.ErrorContains(t, err, "the response has stopped")
}

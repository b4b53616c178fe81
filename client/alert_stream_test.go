package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// newSilentAlertNode returns a node that is ready, and whose alert stream has one line with an alert.
func newSilentAlertNode(alertID string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			fmt.Fprintf(w, `{"opened":[{"id":%q}]}`+"\n", alertID)
			w.(http.Flusher).Flush()
			stallRequest(w, r)
		}
	}
}

func readAlertStream(t *testing.T, apiClient *client.Client) (firstID string, lastErr error) {
	for update, err := range apiClient.FollowAlerts(t.Context()) {
		if lastErr = err; err == nil {
			firstID = update.Opened[0].ID
		}
	}
	return firstID, lastErr
}

func TestLateAlertStreamMovesToANodeThatAnswers(t *testing.T) {
	t.Parallel()
	apiClient := newScriptedClient(t, newSilentAlertNode("first"), stallRequest, stallRequest, newSilentAlertNode("last"))
	for _, expected := range []string{"first", "last"} {
		id, err := readAlertStream(t, apiClient)
		require.Equal(t, expected, id)
		require.ErrorIs(t, err, client.ErrStreamMoved)
	}
}

func TestSilentAlertStreamEndsIfNoOtherNodeAnswers(t *testing.T) {
	t.Parallel()
	_, err := readAlertStream(t, newScriptedClient(t, newSilentAlertNode("first"), stallRequest))
	require.EqualError(t, err, "the alert stream has no heartbeat")
}

func TestMarkedAlertStreamStaysWhileEveryReadyNodeMarksIts(t *testing.T) {
	t.Parallel()
	var isOtherMarked atomic.Bool
	isOtherMarked.Store(true)
	newNode := func(isMarked func() bool) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				return
			}
			if isMarked() {
				w.Header().Set(client.NoQuorumHeader, "true")
			}
			for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				fmt.Fprintf(w, `{"no_quorum":%t}`+"\n", isMarked())
				w.(http.Flusher).Flush()
			}
		}
	}
	updateCount := 0
	for _, err := range newScriptedClient(t, newNode(func() bool { return true }), newNode(isOtherMarked.Load)).FollowAlerts(t.Context()) {
		if err != nil {
			require.ErrorIs(t, err, client.ErrStreamMoved)
			require.False(t, isOtherMarked.Load(), "the stream has ended for a node that is no better")
		} else if updateCount++; updateCount == 20 {
			isOtherMarked.Store(false)
		}
	}
}

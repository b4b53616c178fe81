package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestDrainEndsWhenItIsCanceled(t *testing.T) {
	var statusCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		// The first status predates the drain.
		node := client.NodeStatus{Name: "node1", Draining: statusCount.Add(1) == 2}
		w.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(w).Encode(client.Status{HasQuorum: true, Nodes: []client.NodeStatus{node}}))
	}))
	defer server.Close()
	api, err := client.New(client.Config{Addresses: []string{server.URL}})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	in := invocation{Command: &cobra.Command{}, ctx: ctx, client: api, arguments: []string{"node1"}}
	require.EqualError(t, in.waitUntilDrained("node1", func(client.NodeStatus) bool { return true }), "the drain of node1 was canceled")
	require.EqualValues(t, 3, statusCount.Load())
}

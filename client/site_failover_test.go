package client_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadSkipsTheOtherNodesOfASiteThatHangs(t *testing.T) {
	t.Parallel()
	const siteSize = 9
	var hungCount, answeredCount atomic.Int64
	hang := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			hungCount.Add(1)
		}
		stallRequest(w, r)
	}
	answer := newFixedHandler(http.StatusOK, `{"version":"1.2"}`, &answeredCount)
	nodes := slices.Concat(slices.Repeat([]http.HandlerFunc{hang}, siteSize), slices.Repeat([]http.HandlerFunc{answer}, siteSize))
	status, err := newScriptedClient(t, nodes...).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "1.2", status.Version)
	require.Less(t, hungCount.Load(), int64(siteSize))
}

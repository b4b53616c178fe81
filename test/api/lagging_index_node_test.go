package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// The nodes at the indexes 0, 1 and 2 are the index nodes. The one at 3 asks the one at 0 first, which is in its domain.
func TestChangeShowsOnItsNodeWhileItsIndexNodeLacksIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 6, Partitionable: true, Configure: func(index int, node *config.Node) {
		node.FailureDomain = fmt.Sprint("site", index%3)
	}})
	token := f.Administrator.APIToken
	fourth := f.newClient(t, 3, token)
	_, err := f.Separate([]int{0}, []int{1, 2, 4, 5})
	require.NoError(t, err)
	for addedCount, attemptCount := 0, 0; addedCount < 5; addedCount++ {
		var name string
		waitUntil(t, "the other nodes accept a change", func() bool {
			attemptCount++
			name = fmt.Sprint("unit-", attemptCount)
			_, err := fourth.AddCameras(t.Context(), client.NewCamera{Name: name})
			return err == nil
		})
		response := f.sendNodeRequest(t, 3, token, "GET /api/v1/cameras?name="+name)
		require.Equal(t, http.StatusOK, response.status, response.body)
		require.Contains(t, response.body, name)
	}
}

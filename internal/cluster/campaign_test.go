package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestUnfitLeaderIsReplacedWithoutItsHelp(t *testing.T) {
	t.Parallel()
	leader, followers := startTestCluster(t, 3).findLeader()
	leader.putValue("key", "before")
	require.Eventually(t, func() bool {
		for _, follower := range followers {
			assert.NoError(t, follower.ReplaceUnfitLeader(t.Context(), func(node control.NodeID) bool { return node == leader.Self().ID }))
		}
		return followers[0].IsLeader() || followers[1].IsLeader()
	}, time.Minute, 200*time.Millisecond)
	assert.Equal(t, "before", followers[0].getValue("key"))
}

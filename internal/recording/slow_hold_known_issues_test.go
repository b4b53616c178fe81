//go:build knownissues

package recording

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestKnownIssueFootageThatExpiresDuringTheCommitOfItsHoldIsExpired(t *testing.T) {
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow()})
	node, stream := c.nodes[0], storetest.NewStream(1)
	require.NoError(t, node.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	stream.Start = node.GetClusterTime().Add(3*time.Second - time.Hour)
	c.storeFrames(stream.Frames(0, 9), 0)
	c.waitUntil("the catalog has the footage", func() bool { return node.IsInCatalog(1) })
	slowCommit := control.WithOutbox(t.Context(), func(context.Context, []control.Op) ([]control.Op, error) {
		c.waitUntil("the footage is deleted", func() bool { return c.countCopies(stream, 0, 9) == [2]int{} })
		return nil, nil
	})
	_, err := node.AddHold(slowCommit, retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 9)})
	require.NoError(t, err)
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(0, stream.Times(2, 7)))
}

func TestKnownIssueHoldOnANodeWithAnOldCatalogReportsWhatARemovedRuleHasDeleted(t *testing.T) {
	stream := storetest.NewStream(1)
	c := startCluster(t, 3, Config{GetBacklog: reportBacklogNow(), InventoryInterval: time.Hour, RetentionInterval: time.Hour})
	c.storeFrames(stream.Frames(0, 90), 0, 1)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 0, 90)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd"}))
	held := stream.Times(10, 80)
	hold, err := c.nodes[2].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
	require.NoError(t, err)
	require.Equal(t, held.End, hold.FindExpiryEnd(1))
}

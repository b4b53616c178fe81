package cluster

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestCatchUpTransfersOnlyWhatTheMirrorLacks(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	for index := range 20 {
		n.putValue(fmt.Sprint("key", index), "old")
	}
	behind := &store{mirror: loadMirror(n.store.mirror.Snapshot(""))}
	n.putValue("key1", "new")
	n.deleteKey("key2")
	var entryCounts []int
	requireCatchUp := func() {
		snapshot, err := behind.fetchSnapshot(t.Context(), func(ctx context.Context, after control.Revision) (control.Delta, error) {
			delta, err := n.store.endpoints.local.Load().ReadDelta(ctx, after)
			entryCounts = append(entryCounts, len(delta.Entries))
			return delta, err
		})
		require.NoError(t, err)
		// The member may answer from an earlier read, which its change log continues.
		caughtUp := loadMirror(snapshot)
		for caughtUp.Revision() < n.store.mirror.Revision() {
			changes, err := n.store.endpoints.local.Load().WaitForChanges(t.Context(), caughtUp.Revision())
			require.NoError(t, err)
			require.False(t, changes.IsTooFarBehind)
			for _, update := range changes.Updates {
				caughtUp.Apply(update)
			}
		}
		require.Equal(t, n.store.mirror.Snapshot(""), caughtUp.Snapshot(""))
	}
	requireCatchUp()
	require.Equal(t, []int{2}, entryCounts, "the changed key and the marker of the deleted one")

	diverged := behind.mirror.Lookup("key3")
	diverged.Value = []byte("of another history")
	behind.mirror.Apply(control.Update{Revision: behind.mirror.Revision(), Entries: []control.Entry{diverged}})
	requireCatchUp()
	require.Equal(t, []int{2, 2, len(n.store.mirror.Collect("").Entries)}, entryCounts)
}

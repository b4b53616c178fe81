package audit

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
)

func TestCopyThatIsBeingRefilledIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 3)
	// The second node answers but sends nothing before it runs, and the third has no log.
	log, peerService := openLog(t, cluster.Meshes[0], vfs.NewMem()), indextest.NewService(t, cluster.Meshes[1])
	peer := openLogOn(t, peerService, vfs.NewMem())
	events := []Event{{Time: 1, Detail: "a"}, {Time: 2, Detail: "b"}, {Time: 3, Detail: "c"}}
	for target, eventCount := range map[*Log]int{log: 1, peer: 3} {
		_, err := target.database.insertBatch(eventBatch{Origin: 1, Events: events[:eventCount]})
		require.NoError(t, err)
	}
	runLog(t, log)
	_, err := log.WaitUntilCaughtUp(t.Context(), Recorded)
	require.ErrorIs(t, err, index.ErrMerging)

	runLog(t, peer)
	indextest.RunService(t, peerService)
	var coverage Coverage
	require.Eventually(t, func() bool {
		coverage, err = log.WaitUntilCaughtUp(t.Context(), Recorded)
		return err == nil
	}, waitTimeout, pollInterval)
	require.Equal(t, []string{"c", "b", "a"}, searchDetails(t, log, Query{}))
	require.Equal(t, []mesh.NodeID{cluster.Meshes[2].Self().Node}, coverage.Unreachable)
}

func TestSearchFailsIfTheCopyIsReplacedMidway(t *testing.T) {
	t.Parallel()
	log := newFilledLog(t, make([]Event, keysPerScan+1)...)
	// Events that are not yet synced would be written to the new copy.
	requireProgress(t, log, func(p progress) bool { return p.synced == p.written })
	eventCount := 0
	for _, err := range log.Search(t.Context(), Query{}) {
		if eventCount++; eventCount == 1 {
			log.database.monitor.ReportFailure(errors.New("checksum mismatch"))
			require.Eventually(t, func() bool { return log.database.openCount.Load() > 1 }, waitTimeout, pollInterval)
		} else if eventCount > keysPerScan {
			require.ErrorIs(t, err, errReopened)
		}
	}
	require.Equal(t, keysPerScan+1, eventCount)
}

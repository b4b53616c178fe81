package audit

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

func TestCopyThatIsBeingRefilledIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 3)
	// The second node answers but sends nothing before it runs, and the third has no log.
	log, peer := openLog(t, cluster.Meshes[0], vfs.NewMem()), openLog(t, cluster.Meshes[1], vfs.NewMem())
	events := []Event{{Time: 1, Detail: "a"}, {Time: 2, Detail: "b"}, {Time: 3, Detail: "c"}}
	for target, eventCount := range map[*Log]int{log: 1, peer: 3} {
		_, err := target.database.insertBatch(eventBatch{Origin: 1, Events: events[:eventCount]})
		require.NoError(t, err)
	}
	runLog(t, log)
	_, err := log.WaitUntilCaughtUp(t.Context())
	require.ErrorContains(t, err, "has yet to receive 2 events")

	runLog(t, peer)
	var unreachable []mesh.NodeID
	require.Eventually(t, func() bool {
		unreachable, err = log.WaitUntilCaughtUp(t.Context())
		return err == nil
	}, waitTimeout, pollInterval)
	require.Equal(t, []string{"c", "b", "a"}, searchDetails(t, log, Query{}))
	require.Equal(t, []mesh.NodeID{cluster.Meshes[2].Self().Node}, unreachable)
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

// hangingPeers has one peer, which never answers and is unreachable after its first request.
type hangingPeers struct {
	hasRequest atomic.Bool
}

func (p *hangingPeers) Peers() []mesh.PeerState {
	return []mesh.PeerState{{Member: mesh.Member{Node: 2}, Reachable: !p.hasRequest.Load()}}
}

func (*hangingPeers) Self() mesh.Member { return mesh.Member{Node: 1} }

func (*hangingPeers) Mux() *http.ServeMux { return http.NewServeMux() }

func (p *hangingPeers) SendRequest(ctx context.Context, _ mesh.NodeID, _, _ string, _ io.Reader, _ func(io.Reader) error) error {
	p.hasRequest.Store(true)
	<-ctx.Done()
	return ctx.Err()
}

func TestSearchStopsWaitingForAPeerThatBecomesUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, start := &Log{config: Config{Mesh: &hangingPeers{}}}, time.Now()
		_, unreachable := log.fetchPeerCounts(t.Context())
		require.Equal(t, []mesh.NodeID{2}, unreachable)
		require.Less(t, time.Since(start), 20*time.Millisecond)
	})
}

package recording

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// laggingMirror is the control store of a node whose partition has just ended. While it lags, only Sync delivers updates.
type laggingMirror struct {
	control.Store
	mutex                  sync.Mutex
	isLagging, lacksQuorum bool
	deliveries             []func()
}

func (m *laggingMirror) setState(isLagging, lacksQuorum bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isLagging, m.lacksQuorum = isLagging, lacksQuorum
}

func (m *laggingMirror) Watch(prefix string, receive func(control.Update)) (stop func()) {
	return m.Store.Watch(prefix, func(update control.Update) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isLagging {
			m.deliveries = append(m.deliveries, func() { receive(update) })
		} else {
			receive(update)
		}
	})
}

func (m *laggingMirror) Sync(context.Context) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lacksQuorum {
		return control.ErrUnavailable
	}
	for _, deliver := range m.deliveries {
		deliver()
	}
	m.deliveries = nil
	return nil
}

// startClusterWithLaggingNode returns three nodes that delete only on request, and the mirror of the last.
func startClusterWithLaggingNode(t *testing.T) (*testCluster, *laggingMirror) {
	c := startCluster(t, 3, Config{GetBacklog: reportBacklogNow(), RetentionInterval: time.Hour})
	mirror := &laggingMirror{Store: c.control}
	c.stopNode(2)
	c.nodes[2].mirror = mirror
	c.restartNode(2, c.nodes[2].storeConfig.FS)
	return c, mirror
}

func TestNodeThatLacksTheReleaseOfAHoldCallsNoDeletedFootageLost(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c, mirror := startClusterWithLaggingNode(t)
	c.storeFrames(stream.Frames(0, 90), 0, 1)
	held := stream.Times(0, 90)
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the lagging node's catalog has the footage", func() bool { return c.nodes[2].IsInCatalog(1) })
	c.waitForRepair()

	mirror.setState(true, true)
	require.NoError(t, c.nodes[0].ReleaseHold(t.Context(), hold.ID))
	for _, node := range c.nodes[:2] {
		require.NoError(t, node.DeleteExpired(t.Context()))
	}
	require.Equal(t, [2]int{0, 0}, c.countCopies(stream, 0, 90))
	inside := stream.Times(10, 80)
	require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(2, inside))
	mirror.setState(true, false)
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(2, inside))
}

func TestHoldReportsWhatAConcurrentRuleHasDeleted(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c, mirror := startClusterWithLaggingNode(t)
	c.storeFrames(stream.Frames(0, 90), 0, 1)
	mirror.setState(true, false)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	held := stream.Times(0, 90)
	hold, err := c.nodes[2].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
	require.NoError(t, err)
	require.Equal(t, held.End, hold.FindExpiryEnd(1), "another node may have deleted all of it before the hold's commit")
}

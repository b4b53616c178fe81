package recording

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// addReadHang restarts the node at index, and returns a function after which each read of a segment or table hangs.
func (c *testCluster) addReadHang(index int) func() {
	var isHanging atomic.Bool
	c.stopNode(index)
	c.nodes[index].storeConfig.StallTimeout = time.Second
	c.restartNode(index, errorfs.Wrap(c.nodes[index].storeConfig.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isHanging.Load() && op.Kind == errorfs.OpFileReadAt && (strings.HasSuffix(op.Path, ".segment") || strings.HasSuffix(op.Path, ".table")) {
			<-c.t.Context().Done()
			return c.t.Context().Err()
		}
		return nil
	})))
	return func() { isHanging.Store(true) }
}

func TestPositionsOnStalledDisksAreReportedUnreadable(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 3, Config{RepairDelay: time.Hour}), storetest.NewStream(1)
	stalls := []func(){c.addReadHang(0), c.addReadHang(1)}
	c.storeFrames(stream.Frames(0, 20), 0, 1)
	c.waitForRepair()
	for index, expectedErr := range []error{nil, UnreadablePositionsError{1}} {
		stalls[index]()
		local := c.nodes[index].config.Store
		require.Error(t, local.ReadFrames(t.Context(), 1, stream.Sequences(0, 1), store.PriorityReplay, func(media.Frame) error { return nil }))
		c.waitUntil("the disk is stalled", local.HasUnreadableDisk)
		fixes, err := c.nodes[2].ListFixes(t.Context(), 1, stream.Times(0, 20))
		require.Equal(t, expectedErr, err)
		require.Len(t, fixes, 2-2*index)
		_, err = c.nodes[2].FindCameras(t.Context(), Area{West: 0.5, East: 1.5, North: 1}, stream.Times(0, 20))
		require.Equal(t, expectedErr, err)
	}
	_, err := c.nodes[2].ListFixes(t.Context(), 1, stream.Times(30, 40))
	require.NoError(t, err)
}

func TestNodeWhoseReadsHangReplaysTheOtherCopy(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 2, Config{}), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 0, 1)
	startHang := c.addReadHang(0)
	c.waitForRepair()
	startHang()
	frames, gaps := c.collectReplay(0, stream.Times(15, 28))
	require.Equal(t, stream.Frames(10, 28), frames)
	require.Empty(t, gaps)
}

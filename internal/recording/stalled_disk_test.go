package recording

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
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

// failReads restarts the node at index, after which its present segments give EIO, and has it try the frames [start, end).
func (c *testCluster) failReads(index int, stream storetest.Stream, start, end int) {
	node := c.nodes[index]
	c.stopNode(index)
	var isFailing atomic.Bool
	paths := storetest.ListFiles(c.t, node.storeConfig.FS, "/data", ".segment")
	c.restartNode(index, errorfs.Wrap(node.storeConfig.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt && slices.Contains(paths, op.Path) {
			return syscall.EIO
		}
		return nil
	})))
	c.waitForStatus(func(repair.Status) bool { return true })
	isFailing.Store(true)
	require.Error(c.t, node.config.Store.ReadFrames(c.t.Context(), 1, stream.Sequences(start, end), store.PriorityReplay,
		func(media.Frame) error { return nil }))
}

func TestFootageWithReadErrorsIsUnavailable(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{GetBacklog: reportBacklogNow()}, disableCommitTimer), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 60), 0)
	c.failReads(0, stream, 20, 30)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateUnavailable, footage.StateSaved}, c.listStates(0, stream.Times(0, 55)))
}

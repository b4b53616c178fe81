package recording

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// threeSites has two nodes in each site. The nodes with the indexes 4 and 5 are site c.
const threeSites = "0av 0av 0bv 0bv 0cv 0cv"

func reportEmptyBacklog(context.Context, media.CameraID) footage.Backlog {
	return footage.Backlog{ReportedAt: media.NewTimestamp(time.Now())}
}

func TestLossOfOneDomainHidesNothingWhoseCopiesWereSpread(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, threeSites+" 1a 1b", Config{RepairDelay: time.Hour, GetBacklog: reportEmptyBacklog}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 30), 4, 0)
	c.recordFrames(stream.Frames(30, 60), 2, 5)
	c.waitForRepair()
	requireCompleteAnswers := func() {
		for _, index := range c.listRunningIndexes() {
			require.Equal(t, []footage.State{footage.StateSaved, footage.StateUnknown}, c.listStates(index, stream.Times(0, 100)))
			sightings, err := c.nodes[index].FindCameras(t.Context(), wholeWorld, stream.Times(0, 100))
			require.NoError(t, err)
			require.Len(t, sightings, 1)
			require.Empty(t, c.nodes[index].FindPositionGap(t.Context(), 1, stream.Times(0, 100)))
		}
		c.waitForStatus(func(repair.Status) bool { return true })
		deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, false)
		require.ErrorIs(t, err, retention.ErrUnconfirmed)
		require.Equal(t, 1, deletion.CameraCount)
		require.False(t, deletion.IsIncomplete)
	}
	c.stopNodes(4, 5)
	requireCompleteAnswers()

	c.control.PutNode(control.NodeInfo{ID: 9, Name: "joined", FailureDomain: "a", Movable: true}) // It has not started yet.
	requireCompleteAnswers()
	c.commitOps(control.NodeSchema.DeleteOp("9"))

	// The site stays dark after a power failure.
	for index := range 4 {
		c.stopNode(index)
	}
	for index := range 4 {
		c.restartNode(index, c.nodes[index].storeConfig.FS)
	}
	c.waitForReachability()
	c.waitUntil("the catalogs are compared", func() bool {
		return !slices.ContainsFunc(c.nodes[:4], func(node *testNode) bool { return !node.GetView().KnowsAllFootage() })
	})
	requireCompleteAnswers()
}

func TestGapsAreUnavailableIfTheAbsentNodesMayHaveAllCopies(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	for name, test := range map[string]struct {
		layout  string
		prepare func(dividedCluster)
		stopped []int
	}{
		"pair within the domain": {threeSites, func(c dividedCluster) { c.assignPair(1, 4, 5) }, []int{4, 5}},
		"unsealed pair within the domain": {threeSites, func(c dividedCluster) {
			c.assignPair(1, 4, 5)
			c.editRecord(1, func(r *record.Record) { r.Unsealed = []record.Configuration{r.Configuration} })
			c.assignPair(1, 0, 2)
		}, []int{4, 5}},
		"two domains":                {threeSites, func(dividedCluster) {}, []int{3, 5}},
		"domain that had the quorum": {"0av 0a 0b 0b 0cv 0cv", func(dividedCluster) {}, []int{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startDividedCluster(t, test.layout, Config{RepairDelay: time.Hour, GetBacklog: reportEmptyBacklog})
			c.recordFrames(stream.Frames(0, 30), 0, 2)
			c.waitForRepair()
			test.prepare(c)
			c.stopNodes(test.stopped...)
			c.waitUntil("the nodes are down", func() bool { return c.nodes[0].peers.IsDown(c.nodes[test.stopped[1]].self) })
			require.Equal(t, []footage.State{footage.StateSaved, footage.StateUnavailable}, c.listStates(0, stream.Times(0, 100)))
			gap := c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(0, 100))
			_, err := c.nodes[0].FindCameras(t.Context(), wholeWorld, stream.Times(0, 100))
			require.True(t, gap == PositionsUnavailable || errors.Is(err, footage.ErrUnavailable), "gap %q, error %v", gap, err)
			c.waitForStatus(func(status repair.Status) bool { return status.RepairComplete })
			require.False(t, getNodeStatus(c.nodes[0].Status(), 5).Evacuated)
			deletion, _ := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "even", Period: time.Hour}, false)
			require.True(t, deletion.IsIncomplete)
		})
	}
}

func TestRepairSpreadsCopiesOverDomains(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0a 0bv 0cv", Config{}, setDiskSize(1<<30)), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 50), 0, 1)
	c.waitUntil("another domain has a copy", func() bool { return c.countCopies(stream, 0, 50)[0] == 3 })
	c.waitForStatus(func(status repair.Status) bool { return status.RepairComplete && status.SingleDomainBytes == 0 })
	require.Equal(t, [2]int{3, 3}, c.countCopies(stream, 0, 50))
}

func TestNodesOfALostDomainAreEvacuatedAfterRepair(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, threeSites, Config{RepairDelay: pollInterval}, setDiskSize(1<<30)), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 50), 0, 4)
	c.waitForRepair()
	c.stopNodes(4, 5)
	c.waitForEvacuation(4)
	c.waitForEvacuation(5)
	require.Equal(t, [2]int{2, 2}, c.countCopies(stream, 0, 50))
	require.Empty(t, c.nodes[1].config.Store.Sequences(1), "the new copy is in the other remaining domain")
}

// sizedFS reports a constant amount of free space.
type sizedFS struct {
	vfs.FS
	freeBytes uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes + 1, TotalBytes: f.freeBytes + 1}, nil
}

func setDiskSize(freeBytes uint64) func(*store.Config) {
	return func(config *store.Config) { config.FS, config.ReservedBytes = sizedFS{config.FS, freeBytes}, 1 }
}

func TestRepairAfterTheLossOfADomainLeavesSpaceButCopiesHeldFootage(t *testing.T) {
	t.Parallel()
	const frameCount, freeBytes = 3000, 300_000
	c, stream := startDividedCluster(t, "0av 0bv 0cv 0c", Config{RepairDelay: pollInterval}, setDiskSize(freeBytes)), storetest.NewStream(1)
	c.waitForRepair()
	c.recordFrames(stream.Frames(0, frameCount), 0, 2)
	c.recordFrames(storetest.NewStream(2).Frames(0, 100), 1, 0) // New video arrives on the target.
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(500, 550)})
	require.NoError(t, err)
	c.waitForRepair()
	c.stopNodes(2, 3)
	c.waitForStatus(func(status repair.Status) bool { return status.DeferredBytes > 0 })
	c.waitUntil("the newest footage has two copies", func() bool { return c.countCopies(stream, frameCount-10, frameCount)[0] == 2 })
	c.waitUntil("the held footage has two copies", func() bool { return c.countCopies(stream, 500, 550)[0] == 2 })
	require.Equal(t, [2]int{1, 1}, c.countCopies(stream, 600, 2000))

	// A drain says that the domain will not return.
	c.drainNode(2)
	c.drainNode(3)
	c.waitForRepair()
	require.Equal(t, [2]int{2, 2}, c.countCopies(stream, 0, frameCount))
}

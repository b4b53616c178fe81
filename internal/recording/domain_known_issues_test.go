//go:build knownissues

package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

func TestKnownIssueFootageOfABriefPairInAFailedDomainIsUnavailable(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, threeSites, Config{RepairDelay: time.Hour, InventoryInterval: time.Second, GetBacklog: reportEmptyBacklog}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 30), 0, 2)
	c.waitForRepair()
	c.assignPair(1, 4, 5)
	for _, index := range []int{4, 5} { // The domain fails before the others have compared its frames.
		c.meshes.Stop(index)
	}
	c.storeFrames(stream.Frames(30, 100), 4, 5)
	c.assignPair(1, 0, 2)
	c.stopNodes(4, 5)
	c.waitUntil("the nodes are down", func() bool { return c.nodes[0].peers.IsDown(c.nodes[5].self) })
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateUnavailable}, c.listStates(0, stream.Times(0, 100)))
}

func TestKnownIssueRemovalOfASubclusterLeavesTheArchiveOfAnotherReadable(t *testing.T) {
	t.Parallel()
	c, shared := startDividedArchive(t)
	c.stopNodes(2, 3)
	shared.IsDown.Store(true) // The rebuild does not end.
	c.commitOps(control.NodeSchema.DeleteOp("3"), control.NodeSchema.DeleteOp("4"))
	require.Never(t, func() bool { return !slices.Contains(c.listIndexedCameras(0), 2) }, waitTimeout, pollInterval, "the index lacks a camera of this subcluster")
}

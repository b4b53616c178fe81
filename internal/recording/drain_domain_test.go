package recording

import (
	"testing"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/store/storetest"
)

func TestDomainThatReturnsAfterADrainGetsItsCopyBack(t *testing.T) {
	t.Parallel()
	c, stream := startDividedCluster(t, "0av 0av 0bv 0b", Config{RepairDelay: time.Millisecond}), storetest.NewStream(1)
	c.recordFrames(stream.Frames(0, 20), 0, 2)
	c.waitForRepair()
	c.stopNodes(3)
	c.drainNode(2)
	c.waitForEvacuation(2)
	c.stopNodes(2)
	c.commitOps(control.NodeSchema.DeleteOp("3"))
	c.restartNode(3, c.nodes[3].storeConfig.FS)
	c.waitForReachability()
	c.waitUntil("the second domain has the frames", func() bool { return c.countCopies(stream, 0, 20)[0] == 3 })
}

package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestDeadNodeWithAJoinedEstimateIsEvacuated(t *testing.T) {
	stream := storetest.NewStream(1)
	clock := newVirtualClock(stream.Time(100))
	c := startCluster(t, 4, Config{ReadClocks: clock.readClocks})
	clock.cluster = c
	for index, domain := range []string{"a", "b", "b", "a"} {
		c.control.PutNode(control.NodeInfo{ID: control.NodeID(index + 1), FailureDomain: domain})
	}
	// Node 2 has only measured frames, which lie within the joined estimate of nodes 0 and 1.
	c.storeFrames(append(markEstimated(stream.Frames(0, 10)), stream.Frames(10, 40)...), 0, 1)
	c.storeFrames(stream.Frames(40, 60), 0, 2)
	c.storeFrames(append(stream.Frames(60, 90), markEstimated(stream.Frames(90, 100))...), 0, 1)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 2)})
	require.NoError(t, err)
	c.waitUntil("every node has the estimate of node 0", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.ListEstimates(1).FindBounds(stream.Frames(50, 51)[0].Sequence) == media.TimeRange{}
		})
	})
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	clock.advanceTime(2*time.Hour, 0)
	c.stopNode(0)
	c.drainNode(0)
	c.waitUntil("node 0 is evacuated", func() bool {
		c.deleteExpired()
		return getNodeStatus(c.nodes[1].Status(), 0).Evacuated
	})
}

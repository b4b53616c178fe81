// Package faults tests, on real node processes, the faults that the scenario format cannot express.
package faults

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	testTimeout      = 90 * time.Second
	testPollInterval = 50 * time.Millisecond
)

// testCluster is a cluster with live, watched cameras.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	startedAt time.Time
	cameras   []*testCamera
}

func startTestCluster(t *testing.T, nodeCount, cameraCount int) *testCluster {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, Partitionable: true})
	return startCameras(t, cluster, cameraCount, lightWorkload)
}

func startCameras(t *testing.T, cluster *localcluster.Cluster, cameraCount int, load workload) *testCluster {
	c := &testCluster{t: t, startedAt: time.Now(), Cluster: cluster}
	var requests []client.NewCamera
	for index := range cameraCount {
		requests = append(requests, client.NewCamera{Name: fmt.Sprintf("unit-%d", index)})
	}
	keys, err := c.Client().AddCameras(t.Context(), requests...)
	require.NoError(t, err)
	viewer := c.Client().NewViewer(client.ViewerConfig{})
	t.Cleanup(viewer.Close)
	for _, key := range keys {
		camera := &testCamera{workload: load, id: key.ID, spool: vfs.NewMem(), stopAgent: func() {}}
		camera.startAgent(t, key.StreamKey)
		camera.subscription = viewer.Subscribe(key.ID, func(frame *client.LiveFrame) { camera.checkLiveFrame(t, frame) })
		c.cameras = append(c.cameras, camera)
	}
	c.waitUntilLive(c.cameras...)
	return c
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, testPollInterval, description)
}

// waitUntilLive waits until the viewer has a frame of each camera that was captured after the call.
func (c *testCluster) waitUntilLive(cameras ...*testCamera) {
	c.t.Helper()
	capturedCounts := map[*testCamera]uint32{}
	for _, camera := range cameras {
		capturedCounts[camera] = camera.getState().capturedCount
	}
	c.waitUntil("every camera is live", func() bool {
		return !slices.ContainsFunc(cameras, func(camera *testCamera) bool {
			return camera.getState().viewedCount <= capturedCounts[camera]
		})
	})
}

// getMemberIndexes returns the node indexes of the camera's owner, replica and standby, if it has one, or nil if no node answers.
func (c *testCluster) getMemberIndexes(camera *testCamera) (indexes []int) {
	if detail, err := c.Client().GetCamera(c.t.Context(), camera.id); err == nil {
		for _, id := range []int{detail.OwnerNode, detail.ReplicaNode, detail.StandbyNode} {
			if id != 0 {
				indexes = append(indexes, c.getNodeIndex(id))
			}
		}
	}
	return indexes
}

func (c *testCluster) getNodeIndex(id int) int {
	return slices.IndexFunc(c.Nodes(), func(node localcluster.Node) bool { return int(node.ID) == id })
}

// replayIndexes returns the sorted capture indexes in the camera's recording.
func (c *testCluster) replayIndexes(t require.TestingT, camera *testCamera) (indexes []uint32) {
	period := client.NewTimeRange(c.startedAt.Add(-time.Minute), time.Now().Add(time.Minute))
	for item, err := range c.Client().Replay(c.t.Context(), camera.id, period) {
		require.NoError(t, err)
		if item.Gap == nil {
			indexes = append(indexes, binary.BigEndian.Uint32(item.Frame.Payload))
		}
	}
	slices.Sort(indexes)
	return indexes
}

// checkRecordings stops capture and requires every captured frame to be acknowledged and replayed once.
func (c *testCluster) checkRecordings() {
	c.t.Helper()
	for _, camera := range c.cameras {
		camera.updateState(func(s *cameraState) { s.isCaptureStopped = true })
	}
	for _, camera := range c.cameras {
		c.waitUntil("every frame is acknowledged", func() bool { return camera.getState().pendingCount == 0 })
		var expected []uint32
		for index := range camera.getState().capturedCount {
			expected = append(expected, index)
		}
		assert.Equal(c.t, expected, c.replayIndexes(c.t, camera), "camera %d", camera.id)
	}
}

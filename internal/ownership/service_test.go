package ownership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
)

func TestReplicaTakesOverFromAKilledOwnerWithoutQuorum(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	first := c.claimCamera(testCamera)
	assert.Equal(t, testSpool, first.EnrolledSpool)
	c.control.SetQuorum(false)
	c.killNodes(first.Owner.Node)
	second := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Epoch > first.Epoch })
	assert.Equal(t, first.Replica, second.Owner)
}

func TestHandOverReturnsWhenNoRecordNamesTheProcess(t *testing.T) {
	for name, startHandOver := range map[string]func(*testCluster){
		"stopping":     func(c *testCluster) { c.setHealth(1, mesh.Health{Stopping: true}) },
		"draining":     func(c *testCluster) { c.control.PutNode(control.NodeInfo{ID: 1, Draining: true}) },
		"disk full":    func(c *testCluster) { c.setHealth(1, mesh.Health{DiskFull: true}) },
		"disk stalled": func(c *testCluster) { c.setHealth(1, mesh.Health{DiskStalled: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 4, 6)
			for camera := range media.CameraID(6) {
				c.claimCamera(camera + 1)
			}
			require.NotZero(t, c.nodes[1].Loads()[1])
			startHandOver(c)
			require.NoError(t, c.nodes[1].HandOver(t.Context()))
			assert.Zero(t, c.nodes[1].Loads()[1])
		})
	}
}

func TestHandOverWaitsForABrieflyUnavailablePeer(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	for camera := range media.CameraID(3) {
		c.claimCamera(camera + 1)
	}
	c.setHealth(2, mesh.Health{DiskStalled: true})
	c.waitUntil("node 2 owns no camera", func() bool { return c.nodes[1].Loads()[2].Owned == 0 })
	c.setHealth(1, mesh.Health{Stopping: true})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, c.nodes[1].HandOver(ctx), context.DeadlineExceeded)

	c.setHealth(2, mesh.Health{})
	assert.NoError(t, c.nodes[1].HandOver(t.Context()))
}

func TestHandOverFailsAtOnceWithoutSuccessors(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	c.claimCamera(testCamera)
	assert.ErrorIs(t, c.nodes[1].HandOver(t.Context()), ownership.ErrNoSuccessor)
}

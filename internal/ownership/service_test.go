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

func TestFrameIsDurableOnlyAfterBothCommits(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	record := c.claimCamera(testCamera)
	assert.Equal(t, testSpool, record.EnrolledSpool)
	sequence := media.NewSequence(c.startStream(record, 1).Incarnation, 0)
	owner, replica := c.nodes[record.Owner.Node], c.nodes[record.Replica.Node]
	assert.True(t, owner.AcceptsBackfill(testCamera))

	owner.commitAppended()
	assert.False(t, owner.isDurable(sequence))
	c.waitUntil("frame is durable", func() bool {
		replica.commitAppended()
		return owner.isDurable(sequence)
	})

	families, err := owner.registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	assert.EqualValues(t, 1, values["fieldcam_ownership_durable_frames_total"])
}

func TestReplicaContinuesTheStreamOfAKilledOwner(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	first := c.claimCamera(testCamera)
	incarnation := c.startStream(first, 5).Incarnation

	c.killNodes(first.Owner.Node)
	second := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Epoch > first.Epoch })
	require.Equal(t, first.Replica, second.Owner)
	owner := c.nodes[second.Owner.Node]
	grant, err := owner.Admit(testCamera, newRequest(1, incarnation))
	require.NoError(t, err)
	assert.Equal(t, incarnation, grant.Incarnation)
	assert.Equal(t, media.NewSequence(incarnation, 4), grant.LastLive[media.SeriesMain])
	assert.ErrorIs(t, owner.Submit(first.Epoch, newLiveFrame(incarnation, 5)), ownership.ErrStaleEpoch)
	c.waitUntil("keyframe is published again", func() bool { return owner.hasPublished(media.NewSequence(incarnation, 0)) })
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
			c := newTestCluster(t, 3, 6)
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
	c.waitUntil("node 2 has no camera", func() bool { return c.nodes[1].Loads()[2] == ownership.Load{} })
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

func TestEpochIsRaisedAboveTheOneThatTheAgentHasSeen(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	owner := c.nodes[c.claimCamera(testCamera).Owner.Node]
	request := newRequest(1, 0)
	request.HighestEpoch = 40
	_, err := owner.Admit(testCamera, request)
	require.ErrorIs(t, err, ownership.ErrRetry)

	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Epoch > 40 })
	grant, err := owner.Admit(testCamera, request)
	require.NoError(t, err)
	assert.Greater(t, grant.Incarnation.Epoch(), media.Epoch(40))
}

func TestEpochIsRenewedWhenItsIncarnationsAreExhausted(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	owner := c.nodes[c.claimCamera(testCamera).Owner.Node]
	var previous media.Incarnation
	for run := range media.RunID(media.MaxIncarnationIndex + 3) {
		var grant ownership.Grant
		c.waitUntil("run is admitted", func() bool {
			var err error
			grant, err = owner.Admit(testCamera, newRequest(run+1, 0))
			return err == nil
		})
		require.Greater(t, grant.Incarnation, previous)
		previous = grant.Incarnation
	}
	assert.EqualValues(t, 2, previous.Epoch())
}

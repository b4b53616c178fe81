package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ownership/record"
)

func TestCameraThatIsBehindCatchesUpBeforeItLeavesAStallingOwner(t *testing.T) {
	for health, expectedOwner := range map[mesh.Health]mesh.NodeID{{Stalling: true}: 1, {Degraded: true}: 2, {Stopping: true}: 2} {
		c := newTestCluster(t, 3)
		c.isBehind = true
		c.runFor(stepDuration)
		c.getNode(1).health = health
		c.observeNodes()
		c.runFor(time.Second)
		assert.Equal(t, expectedOwner, c.getServing().Owner.Node, "%+v", health)
		c.isBehind = false
		assert.LessOrEqual(t, c.runUntilOwnedBy(2), roundTripDuration)
	}
}

func TestFormerMemberForgetsACameraThatHadADistantTimer(t *testing.T) {
	c := newTestCluster(t, 4)
	c.demand, c.getNode(1).health = 0, mesh.Health{Stalling: true}
	c.runFor(stepDuration)
	c.observeNodes()
	c.runFor(time.Second)
	former := c.getNode(2)
	require.Greater(t, former.cameras[testCamera].wakeAt.Sub(c.now), time.Minute)

	c.stored = c.stored.Clone()
	c.stored.Configuration = record.Configuration{Epoch: c.stored.GetEndEpoch(), Owner: newMember(1), Replica: newMember(4), Standby: newMember(3)}
	c.stored.Revision++
	c.runFor(time.Second)
	assert.Zero(t, former.Statistics().TrackedCameras)
}

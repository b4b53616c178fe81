//go:build knownissues

package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
)

func TestKnownIssueWatchedCameraKeepsItsOwnerIfAllNodesAreStarved(t *testing.T) {
	c := newTestCluster(t, 3)
	for _, n := range c.nodes {
		n.load.PauseMs = 10_000
	}
	c.setStopped(true, 1)
	c.runFor(700 * time.Millisecond)
	c.setStopped(false, 1)
	c.runFor(time.Second)
	assert.Equal(t, mesh.NodeID(1), c.getServing().Owner.Node)
}

// The replica has paused, and is not yet marked as stalling. The standby has never paused.
func TestKnownIssueSteadiestMemberTakesOver(t *testing.T) {
	c := newTestCluster(t, 3)
	c.getNode(2).load.PauseMs = 280
	c.setStopped(true, 1)
	c.runUntil(func() bool { return c.getServing().IsAssigned() })
	assert.Equal(t, mesh.NodeID(3), c.getServing().Owner.Node)
}

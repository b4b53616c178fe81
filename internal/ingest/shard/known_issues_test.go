//go:build knownissues

package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

func TestKnownIssueCutOffPairStopsServingARevokedKey(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	majority := c.edge
	c.edge = c.owner
	agent := c.connectAgent()
	revoked := majority.entries.Get(testCamera).record.Clone()
	revoked.Revoked, revoked.Unsealed, revoked.Pair = true, []record.Pair{revoked.Pair}, record.Pair{Epoch: revoked.Epoch + 1}
	majority.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: revoked})
	c.lacksQuorum, c.unreachable = true, majority
	c.runFor(time.Second)
	agent.streamFor(time.Second)
	assert.Zero(t, len(c.published), "frames published after the revocation")
}

//go:build knownissues

package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	revoked := c.owner.entries.Get(testCamera).record.Clone()
	revoked.Revoked, revoked.Unsealed, revoked.Configuration = true, []record.Configuration{revoked.Configuration}, record.Configuration{Epoch: revoked.Epoch + 1}
	majority.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: revoked})
	c.lacksQuorum, c.unreachable = true, majority
	c.runFor(time.Second)
	agent.streamFor(time.Second)
	assert.Zero(t, len(c.published), "frames published after the revocation")
}

// The record lists an unsealed epoch, as it does after both members of the camera's pair have died.
func TestKnownIssueProvisionalDeviceIsLiveAfterItsPairHasDied(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	agent := c.newAgent(c.requestProvisionalSession())
	agent.streamFor(time.Second)
	require.Contains(t, c.published, agent.next-1)

	next := c.owner.entries.Get(testCamera).record.Clone()
	next.Unsealed = []record.Configuration{{}}
	c.owner.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next})
	c.runFor(2 * batchInterval)
	welcome, _ := c.requestProvisionalSession()
	assert.Zero(t, welcome.Refusal, "refusal of the provisional device by an owner with a quorum")
}

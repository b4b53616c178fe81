package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// startSiteCameras returns nine nodes in three sites whose watched cameras, with two paths each, have settled.
func startSiteCameras(t *testing.T, path string, bitrateKbps int) (*Simulation, []*modeledCamera) {
	t.Helper()
	group := fmt.Sprintf(`{"group": "a", "count": 18, "bitrate_kbps": %d, "paths": [%s, %[2]s]}`, bitrateKbps, path)
	spec, err := scenario.Parse(fmt.Appendf(nil, tailScenario, 1, group))
	require.NoError(t, err)
	s := newSimulation(Config{Seed: 1, NodeCount: 9, DomainCount: 3, SubclusterCount: 1})
	cameras := s.startModeledCameras(plan.Build(spec).Cameras, s.nodes[8])
	s.runFor(6 * time.Second)
	return s, cameras
}

// The links have a round trip of 300 ms. Without a port to the new replica, the age peaks at over 1 s.
func TestAgentFindsANewReplicaBeforeTheNextTakeover(t *testing.T) {
	s, cameras := startSiteCameras(t, `{"kbps": 3000, "delay_ms": [150, 150], "loss": 0}`, 200)
	first := s.control.records[cameras[slices.IndexFunc(cameras, func(c *modeledCamera) bool {
		return !s.control.records[c.id].HasNode(s.nodes[8].info.ID)
	})].id]
	c := cameras[first.Camera-1]
	drainNodes([]*node{s.getNode(first.Replica.Node)})
	s.runFor(time.Second)
	require.NotEqual(t, first.Replica, s.control.records[c.id].Replica)
	c.peakAge = 0
	s.getNode(first.Owner.Node).pauseProcess()
	s.runFor(3 * time.Second)
	assert.Less(t, max(c.peakAge, s.now.Sub(c.pictureCapturedAt)), 950*time.Millisecond)
	require.NoError(t, s.err)
}

func TestStalledMajorityIsReachableOneRoundTripAfterItResumes(t *testing.T) {
	for phase := range time.Duration(5) {
		s := newSimulation(Config{Seed: 1, NodeCount: 3})
		s.runFor(time.Second)
		resume := s.pauseNodes(s.nodes[:2])
		s.runFor(700*time.Millisecond + phase*10*time.Millisecond)
		require.True(t, s.nodes[2].process.IsIsolated())
		resume()
		s.runFor(time.Millisecond)
		assert.Len(t, s.nodes[2].process.reaches, 2, "phase %d", phase)
	}
}

// The first node that suspects both members must not commit before the seal timeout: that would start the timeout again.
func TestSurvivorOfTwoHungMembersServesAfterOneSealTimeout(t *testing.T) {
	for seed := range uint64(12) {
		s := startThreeMemberCluster(t, Config{Seed: seed, NodeCount: 9, DomainCount: 3, SubclusterCount: 1, CameraCount: 1, SiteRoundTrip: 20 * time.Millisecond})
		s.runFor(s.drawDuration(0, time.Second))
		c := s.cameras[0]
		endEpoch := c.getRecord().GetEndEpoch()
		s.pauseNodes(c.getMemberNodes()[1:])
		s.runFor(1400 * time.Millisecond)
		assert.GreaterOrEqual(t, c.agent.highestEpoch, endEpoch, "seed %d", seed)
		require.NoError(t, s.err)
	}
}

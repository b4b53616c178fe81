package ownership_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// newDividedCluster returns two subclusters of three movable nodes. Node 1 is the voter.
func newDividedCluster(t *testing.T, cameraCount media.CameraID) *testCluster {
	nodes := make([]control.NodeInfo, 6)
	for index := range nodes {
		nodes[index] = control.NodeInfo{Subcluster: control.SubclusterID(index / 3), Voter: index == 0, Movable: true}
	}
	c := newTestClusterWithNodes(t, nodes, cameraCount)
	c.waitUntil("node 2 knows the other subcluster", func() bool {
		return c.meshes.Meshes[1].IsReachable(4) && c.meshes.Meshes[1].IsReachable(5) && c.meshes.Meshes[1].IsReachable(6)
	})
	return c
}

// claimElsewhere has node 2 claim cameras until one is placed in subcluster 1.
func (c *testCluster) claimElsewhere(cameraCount media.CameraID) *ownership.Record {
	for camera := range cameraCount {
		c.nodes[2].HandleReport(coordinator.Report{Record: record.New(camera+1, testKey), Spool: testSpool})
		if claimed := c.waitForRecord(camera+1, (*ownership.Record).IsAssigned); claimed.Subcluster == 1 {
			return claimed
		}
	}
	require.FailNow(c.t, "no camera joined subcluster 1")
	return nil
}

func TestClaimInAnotherSubclusterBindsItsMembers(t *testing.T) {
	c := newDividedCluster(t, 10)
	claimed := c.claimElsewhere(10)
	assert.Equal(t, testSpool, claimed.EnrolledSpool)
	assert.Equal(t, []control.SubclusterID{1}, claimed.ListFootageSubclusters())
	for _, id := range []control.NodeID{4, 5, 6} {
		row, err := control.NodeSchema.Read(t.Context(), c.control, id.String())
		require.NoError(t, err)
		assert.Equal(t, !claimed.HasNode(id), row.Value.Movable)
	}
}

func TestRevocationSealsTheMembersOfAnotherSubcluster(t *testing.T) {
	c := newDividedCluster(t, 10)
	claimed := c.claimElsewhere(10)
	pending, err := c.nodes[3].Revoke(t.Context(), []media.CameraID{claimed.Camera})
	require.NoError(t, err)
	assert.Empty(t, pending)
	hasSealed := func(member mesh.Member) bool { return c.nodes[member.Node].hasSealed(claimed) }
	assert.LessOrEqual(t, len(slices.DeleteFunc(claimed.ListMembers(), hasSealed)), 1)
}

func TestCameraThatSendsLeavesADeadSubcluster(t *testing.T) {
	c := newDividedCluster(t, 10)
	claimed := c.claimElsewhere(10)
	c.killNodes(4, 5, 6)
	moved := c.waitForRecord(claimed.Camera, func(current *ownership.Record) bool {
		c.nodes[2].HandleReport(coordinator.Report{Record: claimed, IsUnserved: true})
		return current.Subcluster == 0
	})
	assert.Equal(t, []control.SubclusterID{0, 1}, moved.ListFootageSubclusters())
	assert.NotEmpty(t, moved.Unsealed)
}

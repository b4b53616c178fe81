package placement

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// newNodes returns subclusters of the given size in three domains. Each node's address is its index.
func newNodes(count, subclusterSize int) (nodes []control.NodeInfo) {
	for index := range count {
		nodes = append(nodes, control.NodeInfo{
			ID: control.NodeID(index + 1), Subcluster: control.SubclusterID(index / subclusterSize), FailureDomain: strconv.Itoa(index % 3),
			IngestAddress: strconv.Itoa(index),
		})
	}
	return nodes
}

func findAddressedNodes(t *testing.T, nodes []control.NodeInfo, addresses []string) (addressed []control.NodeInfo) {
	for _, address := range addresses {
		index, err := strconv.Atoi(address)
		require.NoError(t, err)
		require.NotContains(t, addressed, nodes[index])
		addressed = append(addressed, nodes[index])
	}
	return addressed
}

func TestAddressesStartWithTheMembersAndAlternateDomains(t *testing.T) {
	nodes := newNodes(60, 12)
	topology, useCounts := NewTopology(nodes), map[control.NodeID]int{}
	for camera := range media.CameraID(1200) {
		current := &record.Record{Configuration: record.Configuration{Owner: mesh.Member{Node: 26}, Replica: mesh.Member{Node: 30}}}
		if camera%2 == 0 {
			current.Standby.Node = 34
		}
		current.Subcluster = 2
		addressed := findAddressedNodes(t, nodes, topology.ListAddresses(camera, current))
		require.Len(t, addressed, MaxAddressedNodes)
		require.Equal(t, []control.NodeInfo{nodes[25], nodes[29]}, addressed[:2])
		require.True(t, !current.HasStandby() || addressed[2].ID == current.Standby.Node)
		for index, node := range addressed {
			require.Equal(t, index < MaxAddressedNodes-outsideNodeCount, node.Subcluster == 2)
			require.Len(t, control.ListDomains(addressed[max(index-2, 0):index+1]), min(index+1, 3))
			useCounts[node.ID]++
		}
	}
	assert.Greater(t, len(useCounts), 35, "the cameras of one pair spread over the other nodes")
}

func TestStreamKeysSpreadOverTheSubclusters(t *testing.T) {
	nodes := newNodes(30, 12)
	topology, counts := NewTopology(nodes), map[control.SubclusterID]int{}
	for camera := range media.CameraID(300) {
		counts[findAddressedNodes(t, nodes, topology.ListAddresses(camera, nil))[0].Subcluster]++
	}
	assert.InDeltaMapValues(t, map[control.SubclusterID]int{0: 120, 1: 120, 2: 60}, counts, 3)
}

func TestAddressesOfSmallClusters(t *testing.T) {
	nodes := newNodes(5, 5)
	nodes[3].VoterOnly, nodes[4].Draining = true, true
	assert.Equal(t, []string{"0", "1", "2"}, slices.Sorted(slices.Values(NewTopology(nodes).ListAddresses(7, nil))))
	for index := range nodes {
		nodes[index].IngestAddress = "balancer"
	}
	assert.Equal(t, []string{"balancer"}, NewTopology(nodes).ListAddresses(7, nil))
	assert.Empty(t, NewTopology(nil).ListAddresses(7, nil))
}

func BenchmarkListAddresses(b *testing.B) {
	topology := NewTopology(newNodes(60, 12))
	for camera := media.CameraID(0); b.Loop(); camera++ {
		topology.ListAddresses(camera, nil)
	}
}

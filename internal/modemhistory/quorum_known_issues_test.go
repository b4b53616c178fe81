//go:build knownissues

package modemhistory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
)

const survivorCount = 2

// minorityMesh reports only the first survivorCount nodes as reachable.
type minorityMesh struct{ Mesh }

func (m minorityMesh) Peers() []mesh.PeerState {
	peers := slices.Clone(m.Mesh.Peers())
	for index := range peers {
		peers[index].Reachable = peers[index].Member.Node <= survivorCount
	}
	return peers
}

// Three of five nodes are down for 150 s, among them the camera's owner. The other two have no quorum for a takeover, but
// they reach each other, so pollReports counts their seconds as service.
func TestKnownIssueWaitForATakeoverWithoutAQuorumIsAClusterFault(t *testing.T) {
	f := newFixture(t, 5)
	start := f.now()
	f.ignoreLateHeartbeats()
	for _, node := range f.nodes {
		node.pollReports()
	}
	f.sendReport(4, 1, ModemReport{Name: "wwan0", IsUp: true})
	survivors := f.nodes[:survivorCount]
	for _, node := range survivors {
		node.config.Mesh = minorityMesh{node.config.Mesh}
	}
	for second := range 150 {
		for _, node := range survivors {
			node.pollReports()
			if second%pollsPerFlush == 0 {
				node.flushRows(t.Context())
			}
		}
		f.advanceClock(time.Second)
	}
	f.ignoreLateHeartbeats() // All nodes are reachable again.
	minutes := f.readCamera(0).Minutes["wwan0"]
	require.Len(t, minutes, 3)
	require.Equal(t, Minute{Start: start.Add(time.Minute), IsClusterFault: true}, minutes[1])
}

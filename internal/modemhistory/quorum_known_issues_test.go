//go:build knownissues

package modemhistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const survivorCount = 2

// Three of five nodes are down for 150 s, among them the camera's owner. The other two have no quorum for a takeover, but
// they reach each other, so pollReports counts their seconds as service.
func TestKnownIssueWaitForATakeoverWithoutAQuorumIsAClusterFault(t *testing.T) {
	f := newFixture(t, 5)
	start := f.now()
	for _, node := range f.nodes {
		node.pollReports()
	}
	f.sendReport(4, 1, ModemReport{Name: "wwan0", IsUp: true})
	survivors := f.nodes[:survivorCount]
	for _, node := range survivors {
		setCutNodes(node, 3, 4, 5)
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
	for _, node := range survivors {
		setCutNodes(node)
	}
	minutes := f.readCamera(0).Minutes["wwan0"]
	require.Len(t, minutes, 3)
	require.Equal(t, Minute{Start: start.Add(time.Minute), IsClusterFault: true}, minutes[1])
}

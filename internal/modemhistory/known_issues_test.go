//go:build knownissues

package modemhistory

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestKnownIssueReplacementOfTwoNodesInTurnIsNoDowntimeOfAModem(t *testing.T) {
	f := newFixture(t, 3)
	for second := range 190 {
		// Node 0 owns the first minute. Node 1 owns the others, and node 2 has their copies.
		report := Report{Camera: 7, Time: f.now(), Modems: []ModemReport{{Name: "wwan0", IsUp: true}}}
		f.nodes[min(second/secondsPerMinute, 1)].collector.addReports(slices.Values([]Report{report}))
		for _, node := range f.nodes {
			if node.collector.addService(f.now()); second%pollsPerFlush == pollsPerFlush-1 {
				node.flushRows(t.Context())
			}
		}
		f.advanceClock(time.Second)
	}
	requireNoDowntime := func(step string) {
		for _, minute := range f.readCamera(0).Minutes["wwan0"] {
			require.True(t, minute.UpShare == 1 || minute.IsClusterFault, "%s: %+v", step, minute)
		}
	}
	for _, replaced := range f.nodes[1:] {
		requireNoDowntime("before a replacement")
		replaced.database.close()
		replaced.database.config.FS, replaced.database.monitor = vfs.NewMem(), nil
		replaced.database.ensureOpen()
		for _, node := range f.nodes {
			require.NoError(t, node.maintainRows(t.Context()))
		}
	}
	requireNoDowntime("after both replacements")
}

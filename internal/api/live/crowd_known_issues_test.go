//go:build knownissues

package live_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Nodes 2 and 3 have a limit, and no viewer.
func TestKnownIssueRefusedViewerMovesToALimitedNodeWithFarFewerFeeds(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.HasViewerQueue[2].Store(true)
		f.HasViewerQueue[3].Store(true)
		f.newViewer(lanKbps, furtherTracks...).openScreens(1, 10)
		time.Sleep(3 * time.Second)
		f.limitBandwidth(7*lowByteRate, 5*time.Second)
		late := f.newViewer(lanKbps, furtherTracks...).openScreen(1)
		f.limitBandwidth(7*lowByteRate, 5*time.Second)
		assert.Empty(t, late.GetBandwidthLimit())
	})
}

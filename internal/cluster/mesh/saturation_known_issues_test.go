//go:build knownissues

package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssueFailureIsSuspectedWithinASecondInASaturatedSubcluster(t *testing.T) {
	f := newSaturationFixture()
	f.runTicks(2, 400, 400, 400, 400, 400)
	var d Detector
	d.setSilenceAllowance(f.computeSilenceAllowance(f.peers[0]))
	for range time.Second / heartbeatInterval {
		d.AdvanceTick()
	}
	assert.False(t, d.GetState(true).Reachable)
}

// The video to every peer waits, and no heartbeat does.
func TestKnownIssueNoPeerIsSlowBehindSaturatedPortsWithAQueueForEachSender(t *testing.T) {
	f := newSaturationFixture()
	f.runTicks(10)
	laneRoundTrips := []time.Duration{800 * time.Millisecond, 200 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond}
	assert.False(t, isSlowRoundTrip(laneRoundTrips, 0, f.getSlowMargin()))
}

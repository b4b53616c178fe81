package mesh

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPeerWithAViewerQueueIsFoundLateAndSlowLater(t *testing.T) {
	for _, test := range []struct {
		hasViewerQueue                           bool
		lateTicks, suspectTicks, slowReportTicks int
	}{{false, 3, 6, 4}, {true, 5, 8, 30}} {
		detector := NewDetector(2)
		detector.ReceiveHeartbeat(1, 1, 2, Heartbeat{EchoProcess: 1, EchoSentAt: 1, Health: Health{HasViewerQueue: test.hasViewerQueue}})
		report := slownessReport{hasViewerQueue: test.hasViewerQueue}
		for tick := 1; tick < reconnectAfterTicks; tick++ {
			detector.AdvanceTick()
			report.observeTick(true, false)
			state := detector.GetState(true)
			assert.Equal(t, tick >= test.lateTicks, state.IsLate, "tick %d", tick)
			assert.Equal(t, tick < test.suspectTicks, state.Reachable, "tick %d", tick)
			assert.Equal(t, tick >= test.slowReportTicks, report.isActive(), "tick %d", tick)
		}
	}
}

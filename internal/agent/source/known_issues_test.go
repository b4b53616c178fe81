//go:build knownissues

package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueDelayBeforeTheAgentIsNotMeasured(t *testing.T) {
	const delay = 3 * time.Second
	last := deliverFrames(t, timedFrame{}, 100, time.Minute, func(nominal time.Duration) time.Duration { return nominal + delay })[99]
	require.LessOrEqual(t, last.Captured.Sub(0)-last.ExtraAge, 99*testInterval)
}

func TestKnownIssueSecondClipOfANetworkSourceKeepsItsIntervals(t *testing.T) {
	const clipLength = 20 * time.Second
	frames := deliverFrames(t, timedFrame{}, 1000, time.Minute, func(nominal time.Duration) time.Duration {
		return nominal / clipLength * 10 * time.Second
	})
	require.InDelta(t, clipLength, frames[999].Captured.Sub(frames[500].Captured), float64(time.Second))
}

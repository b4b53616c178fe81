package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestPeerClockIsPreciseOnlyAfterAFastRoundTrip(t *testing.T) {
	var clock *peerClock
	var now media.Instant
	// Both processes have the same clocks, so wallOffset is the error of the estimate.
	addRoundTrip := func(outboundDelay time.Duration) {
		sentAt := now
		now = now.Add(outboundDelay)
		clock = clock.addSample(now, 1, Heartbeat{EchoSentAt: sentAt, EchoReceivedAt: now, SentAt: now})
	}
	addRoundTrip(2 * time.Second)
	require.Equal(t, 2*time.Second, clock.wallOffset)
	require.False(t, clock.isPrecise())

	addRoundTrip(time.Millisecond)
	addRoundTrip(2 * time.Second)
	require.Less(t, clock.wallOffset, 5*time.Millisecond)
	require.True(t, clock.isPrecise())
}

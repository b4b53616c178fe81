package bond

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestVideoAtHalfTheCapacityStaysLiveOnAReorderingLink(t *testing.T) {
	const linkBytesPerSecond, headerSize = 375_000, 60
	for _, jitter := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond, 150 * time.Millisecond} {
		p, random := newTestPair(t, 64<<20), rand.New(rand.NewPCG(1, 2))
		p.sender.RemovePath(0, 1)
		var busyUntil media.Instant
		p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
			if !isUplink {
				return []time.Duration{testDelay}
			}
			busyUntil = max(busyUntil, p.now).Add(time.Duration(len(packet.Payload)+headerSize) * time.Second / linkBytesPerSecond)
			return []time.Duration{busyUntil.Sub(p.now) + testDelay + time.Duration(random.Int64N(int64(jitter)))}
		}
		p.startSession(Session{})
		maxPendingCount := 0
		for index := range 1000 {
			var flags media.Flags
			if index%50 == 0 {
				flags = media.FlagKeyframe
			}
			p.submitFrame(7500, flags)
			p.advance(40 * time.Millisecond)
			maxPendingCount = max(maxPendingCount, index+1-len(p.deliveries))
		}
		assert.Less(t, maxPendingCount, 25, "a frame waited for 1 s at jitter %v", jitter)
		p.advance(time.Second)
		assert.Empty(t, p.unacknowledged, "jitter %v", jitter)
		assert.Equal(t, 1000, len(p.listCounters(true)), "jitter %v", jitter)
	}
}

func TestLateWelcomeLeavesNoErrorInABorrowedBaseDelay(t *testing.T) {
	lender, borrower := newTestPair(t, 64<<20), newTestPair(t, 64<<20)
	borrower.sender.RemovePath(0, 0)
	borrower.sender.AddPath(0, 0, lender.sender.pathsByID[0].modem)
	advanceBoth := func(duration time.Duration) {
		for range duration / testStep {
			lender.advance(testStep)
			borrower.advance(testStep)
		}
	}
	lender.startSession(Session{})
	borrower.startSession(Session{})
	advanceBoth(2 * time.Second)
	shared, expected := borrower.sender.pathsByID[0], lender.sender.pathsByID[0].baseDelay()
	require.InDelta(t, expected, shared.baseDelay(), float64(testStep))

	// The first acks of a session were 400 ms late, and a later one was not.
	shared.IsBaseConfirmed = false
	origin := borrower.sender.clock.origin
	for _, borrower.sender.clock.origin = range []media.Instant{origin.Add(400 * time.Millisecond), origin} {
		borrower.sender.updatePath(borrower.now, shared)
	}
	require.InDelta(t, expected, shared.baseDelay(), float64(testStep))
}

package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// limitUplink makes the uplink packets of all paths pass one FIFO queue.
func (p *testPair) limitUplink(bytesPerSecond int) {
	var busyUntil media.Instant
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		if !isUplink {
			return routeAll(packet, isUplink)
		}
		busyUntil = max(busyUntil, p.now).Add(time.Duration(len(packet.Payload)) * time.Second / time.Duration(bytesPerSecond))
		return []time.Duration{busyUntil.Sub(p.now) + testDelay}
	}
}

// streamAcrossSlowOwner streams 75 kB/s on links of 1 MB/s. The owner's port carries portBytesPerSecond for slowFrameCount frames of 40 ms, and then
// another node takes over. Frame keyframeOffset of that time is a keyframe. It returns the number of frames that were not delivered live.
func streamAcrossSlowOwner(t *testing.T, portBytesPerSecond, slowFrameCount, keyframeOffset int) int {
	const linkBytesPerSecond, gopLength = 1_000_000, 50
	p := newConnectedPair(t)
	p.limitUplink(linkBytesPerSecond)
	for counter := range 4 * gopLength {
		switch counter + keyframeOffset {
		case 3 * gopLength:
			p.limitUplink(portBytesPerSecond)
		case 3*gopLength + slowFrameCount:
			p.limitUplink(linkBytesPerSecond)
			p.startSession(Session{})
		}
		var flags media.Flags
		if counter%gopLength == 0 {
			flags = media.FlagKeyframe
		}
		p.submitFrame(3000, flags)
		p.advance(40 * time.Millisecond)
	}
	p.advanceUntilDurable(5 * time.Second)
	return len(p.frames) - len(p.listCounters(true))
}

func TestEstimateOfASlowOwnerSkipsNoFrameAfterTheTakeover(t *testing.T) {
	assert.Zero(t, streamAcrossSlowOwner(t, 25_000, 20, 15))
}

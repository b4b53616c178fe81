package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/wire"
)

func TestNewSessionDoesNotTakeAQueueForBaseDelay(t *testing.T) {
	const queueDelay = 300 * time.Millisecond
	p := newConnectedPair(t)
	p.streamGOP(30)
	baseDelay := p.sender.paths[0].baseDelay()
	p.route = func(_ wire.Packet, isUplink bool) []time.Duration {
		if isUplink {
			return []time.Duration{testDelay + queueDelay}
		}
		return []time.Duration{testDelay}
	}
	p.startSession(Session{})
	for !p.sender.paths[0].HasBase {
		p.submitFrame(1000, 0)
		p.advance(10 * time.Millisecond)
	}
	assert.Less(t, p.sender.paths[0].baseDelay(), baseDelay+queueDelay/4)
}

func TestPauseOfTheOwnerDelaysNoLaterRepair(t *testing.T) {
	p := newConnectedPair(t)
	p.streamGOP(30)
	resumesAt := p.now.Add(700 * time.Millisecond)
	p.route = func(wire.Packet, bool) []time.Duration { return []time.Duration{max(resumesAt.Sub(p.now), testDelay)} }
	p.streamGOP(30)
	p.advanceUntilDurable(5 * time.Second)
	for _, path := range p.sender.paths {
		assert.Greater(t, path.getLateAllowance(), 50*time.Millisecond)
		assert.Less(t, path.getRepairAllowance(), 10*time.Millisecond)
	}
}

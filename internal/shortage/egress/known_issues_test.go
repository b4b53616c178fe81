//go:build knownissues

package egress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/shortage/egress"
)

// A queue of 150 ms starts limits on cameras, and makes heartbeats late.
func TestKnownIssueSuddenCrowdDoesNotFillTheQueue(t *testing.T) {
	p := newPort()
	p.demand = 300 * megabit
	var longestQueue time.Duration
	for range 2 * time.Second / egress.Interval {
		p.run(egress.Interval)
		longestQueue = max(longestQueue, p.queue)
	}
	assert.Less(t, longestQueue, 150*time.Millisecond)
}

// A queue of 3 ms drops some packets of each keyframe at any load.
func TestKnownIssueLossOfKeyframesInAShortQueueCostsNoBandwidth(t *testing.T) {
	const gopStepCount, keyframeStepCount = 40, 5
	p, stepCount := newPort(), 0
	p.queueLimit = 3 * time.Millisecond
	p.editSample = func(s *egress.Sample) {
		if stepCount++; stepCount%gopStepCount < keyframeStepCount {
			s.PeerLoss, s.HasRecentLoss = max(s.PeerLoss, 0.03), true
		}
	}
	p.run(10 * time.Second)
	assert.Greater(t, p.run(time.Minute).meanViewerRate, 0.6*(p.capacity-p.meshRate))
}

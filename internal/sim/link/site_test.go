package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

func TestSiteLimitQueuesAndDropsOnlyItsPathsDuringItsEvent(t *testing.T) {
	site := NewSite(&scenario.Scenario{Warmup: 1, Events: []scenario.Event{
		{Type: scenario.SiteLimit, At: 1, Duration: new(scenario.Seconds(2)), MbitS: new(4.0), QueueMs: 50, Paths: []int{1}},
	}})
	var dropCounts [2][3]int
	var maxDelays [2][3]time.Duration
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += time.Millisecond {
		for pathIndex := range 2 {
			now, second := media.Instant(elapsed), elapsed/time.Second
			if delivery, isAccepted := site.PassPacket(now, pathIndex, 1000); isAccepted {
				maxDelays[pathIndex][second] = max(maxDelays[pathIndex][second], delivery.Sub(now))
			} else {
				dropCounts[pathIndex][second]++
			}
		}
	}
	assert.Equal(t, [2][3]int{1: {2: 475}}, dropCounts)
	assert.Equal(t, [2][3]time.Duration{1: {2: 52 * time.Millisecond}}, maxDelays)
	assert.InDelta(t, 0.525, site.MeasureUsage(media.Instant(time.Minute)).Utilization(), 0.001)
}

package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyRepeatedStallsAddUpAndAreForgotten(t *testing.T) {
	var meter StallMeter
	addTicks := func(count int, interval time.Duration, isDegraded bool) StallMeter {
		for range count {
			meter.ObserveTick(interval, isDegraded)
		}
		return meter
	}
	assert.Zero(t, addTicks(1000, heartbeatInterval+minStall-time.Millisecond, false).total)
	assert.Zero(t, meter.recent)
	assert.Positive(t, meter.pauses)
	assert.Less(t, addTicks(1, time.Minute, false).recent, stallingThreshold)
	assert.InDelta(t, 3, addTicks(10, 300*time.Millisecond, false).total.Seconds(), 0.1)
	assert.Less(t, addTicks(int(time.Minute/heartbeatInterval), heartbeatInterval, false).recent, stallingThreshold/stallingHysteresis)
	assert.Less(t, addTicks(int(4*time.Minute/heartbeatInterval), heartbeatInterval, false).total, 300*time.Millisecond)
	assert.Greater(t, addTicks(int(30*time.Second/heartbeatInterval), heartbeatInterval, true).total, 2*time.Second)
	assert.Less(t, meter.recent, time.Millisecond)
}

func TestNodeIsStallingOnlyBesideEnoughSteadyNodes(t *testing.T) {
	for name, test := range map[string]struct {
		wasStalling bool
		ownMs       int
		otherMs     []int
		expected    bool
	}{
		"one of three":          {false, 400, []int{0, 60}, true},
		"one stall":             {false, 250, []int{0, 0}, false},
		"two of three":          {false, 400, []int{0, 400}, false},
		"six of nine":           {false, 400, []int{0, 0, 0, 900, 900, 900, 900, 900}, true},
		"seven of nine":         {false, 400, []int{0, 0, 900, 900, 900, 900, 900, 900}, false},
		"all, heard one late":   {false, 500, []int{250, 250}, false},
		"recovering":            {true, 200, []int{0, 0}, true},
		"recovered":             {true, 100, []int{0, 0}, false},
		"others have caught up": {true, 900, []int{500, 500}, false},
	} {
		var others []StallMeter
		for _, ms := range test.otherMs {
			others = append(others, StallMeter{recent: time.Duration(ms) * time.Millisecond})
		}
		own := StallMeter{recent: time.Duration(test.ownMs) * time.Millisecond}
		assert.Equal(t, test.expected, DetectStalling(test.wasStalling, own, others, len(others)+1), name)
	}
}

func TestNodeIsNotStallingBesideOthersThatLackCPUToo(t *testing.T) {
	own := StallMeter{recent: 400 * time.Millisecond, pauses: time.Second}
	for pauses, expected := range map[time.Duration]bool{100 * time.Millisecond: true, 700 * time.Millisecond: false} {
		assert.Equal(t, expected, DetectStalling(false, own, []StallMeter{{pauses: pauses}, {pauses: pauses}}, 3), pauses)
	}
}

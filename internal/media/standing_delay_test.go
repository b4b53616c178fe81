package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDelayMeterReportsOnlyADelayThatLastsForAWholeInterval(t *testing.T) {
	var meter DelayMeter
	for index, interval := range []struct {
		agesMs     []time.Duration
		expectedMs float64
		isKnown    bool
	}{
		{[]time.Duration{700, 650}, 0, false},
		{[]time.Duration{600, 2000}, 0, true},
		{[]time.Duration{900, 650, 700}, 50, true},
		{nil, 0, false},
		{[]time.Duration{800}, 200, true},
		{[]time.Duration{800, 600}, 0, true},
	} {
		for _, age := range interval.agesMs {
			meter.ObserveAge(age * time.Millisecond)
		}
		delay, isKnown := meter.TakeDelay(Instant(time.Duration(index) * 200 * time.Millisecond))
		assert.Equal(t, interval.isKnown, isKnown, "interval %d", index)
		assert.InDelta(t, interval.expectedMs, delay.Seconds()*1000, 1, "interval %d", index)
	}
}

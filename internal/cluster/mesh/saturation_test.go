package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

// saturationFixture gives a saturationMeter one round trip with each of five peers in each tick.
type saturationFixture struct {
	saturationMeter
	now   media.Instant
	peers [5]queueDelays
}

func newSaturationFixture() *saturationFixture {
	f := &saturationFixture{}
	f.runTicks(1)
	return f
}

// runTicks leaves the peers beyond delaysMs with no delay.
func (f *saturationFixture) runTicks(count int, delaysMs ...time.Duration) {
	for range count {
		for index := range f.peers {
			if f.peers[index] = (queueDelays{previous: f.peers[index].latest}); index < len(delaysMs) {
				f.peers[index].latest = delaysMs[index] * time.Millisecond
			}
		}
		f.now = f.now.Add(heartbeatInterval)
		f.observeTick(f.now, slices.Clone(f.peers[:]))
	}
}

func TestOnlyADelayToAllPeersIsThatOfThePort(t *testing.T) {
	for name, test := range map[string]struct {
		tickCount                 int
		delaysMs                  []time.Duration
		hasPortQueue, isSaturated bool
	}{
		"own pause":        {1, []time.Duration{400, 400, 400, 400, 400}, false, false},
		"two slow peers":   {10, []time.Duration{400, 400}, false, false},
		"three slow peers": {2, []time.Duration{100, 100, 100}, false, true},
		"own port":         {2, []time.Duration{70, 400, 90, 70, 100}, true, true},
		"longer routes":    {int(5 * time.Minute / heartbeatInterval), []time.Duration{100, 100, 100, 100, 100}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSaturationFixture()
			f.runTicks(test.tickCount, test.delaysMs...)
			assert.Equal(t, test.hasPortQueue, f.portDelay >= MinPortDelay)
			assert.Equal(t, test.isSaturated, f.isSaturated())
		})
	}
}

func TestPausesInARowAreNoPortQueue(t *testing.T) {
	f := newSaturationFixture()
	for range 3 {
		f.now = f.now.Add(200 * time.Millisecond)
		f.runTicks(2, 200, 200, 200, 200, 200)
		assert.Zero(t, f.portDelay)
	}
}

func TestPeersGetMoreTimeOnlyDuringAndSoonAfterASaturation(t *testing.T) {
	f := newSaturationFixture()
	f.runTicks(10, 400)
	assert.Zero(t, f.computeSilenceAllowance(f.peers[0]), "one slow peer")

	f.runTicks(2, 400, 100, 100, 100, 100)
	assert.InDelta(t, 350*time.Millisecond, f.computeSilenceAllowance(f.peers[1]), float64(time.Millisecond))
	assert.Equal(t, 950*time.Millisecond, f.computeSilenceAllowance(f.peers[0]))

	f.runTicks(saturationTicks - 1)
	assert.Equal(t, stallAllowance, f.computeSilenceAllowance(f.peers[0]))
	assert.Equal(t, saturatedSlowMargin, f.getSlowMargin())

	f.runTicks(1)
	assert.Zero(t, f.computeSilenceAllowance(f.peers[0]))
	assert.Equal(t, slowMargin, f.getSlowMargin())
}

func TestSilenceAllowanceDelaysASuspicionAndEndsNone(t *testing.T) {
	countTicksToSuspicion := func(getAllowance func(silentTicks int) time.Duration) (count int) {
		d := Detector{}
		for tick := range reconnectAfterTicks {
			d.setSilenceAllowance(getAllowance(tick))
			if d.AdvanceTick(); d.GetState(true).Reachable {
				count++
			}
		}
		return count
	}
	const allowanceTicks = 10
	allowDuring := func(firstTick, lastTick int) func(int) time.Duration {
		return func(tick int) time.Duration {
			if tick < firstTick || tick > lastTick {
				return 0
			}
			return allowanceTicks * heartbeatInterval
		}
	}
	assert.Equal(t, suspectAfterTicks+allowanceTicks, countTicksToSuspicion(allowDuring(1, 1)))
	assert.Equal(t, suspectAfterTicks, countTicksToSuspicion(allowDuring(suspectAfterTicks+1, reconnectAfterTicks)), "a site's loss has saturated the others")
}

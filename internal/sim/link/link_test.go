package link

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	millisecond = media.Instant(time.Millisecond)
	second      = media.Instant(time.Second)
	// payloadSize makes a packet 1,000 bytes, which takes 1 ms at the 8,000 kbit/s of newProfile.
	payloadSize = 1000 - HeaderSize
)

// newProfile returns a path with 40 ms of delay and no jitter or loss, after modify.
func newProfile(modify func(*scenario.Path)) *Profile {
	spec := scenario.DefaultPath()
	spec.Kbps, spec.JitterMs, spec.Loss = new(scenario.Fixed(8000)), 0, scenario.Fixed(0)
	modify(&spec)
	return NewProfile(spec, 1, 100_000*second)
}

// forEachDirection passes to verify the transits of count packets sent at 2 ms intervals, with each
// arrival relative to that of a packet with no jitter.
func forEachDirection(t *testing.T, profile *Profile, count int, verify func(t *testing.T, transits []Transit)) {
	path := NewPath(profile)
	for name, direction := range map[string]struct {
		send  func(media.Instant, int) Transit
		delay media.Instant
	}{"uplink": {path.SendUplink, 41 * millisecond}, "downlink": {path.SendDownlink, 40 * millisecond}} {
		transits := make([]Transit, count)
		for i := range transits {
			now := media.Instant(i) * 2 * millisecond
			transits[i] = direction.send(now, payloadSize)
			transits[i].Arrival -= now + direction.delay
		}
		t.Run(name, func(t *testing.T) { verify(t, transits) })
	}
}

func TestQueueDrainsAtCapacityAndDropsTail(t *testing.T) {
	path := NewPath(newProfile(func(*scenario.Path) {}))
	for i := range media.Instant(150) {
		require.Equal(t, Transit{1, (41 + i) * millisecond}, path.SendUplink(0, payloadSize))
	}
	assert.Zero(t, path.SendUplink(0, payloadSize).Copies)
	assert.Equal(t, 100_000, path.QueuedBytes(50*millisecond))
	assert.Equal(t, Transit{1, 191 * millisecond}, path.SendUplink(50*millisecond, payloadSize))
}

func TestPacketAboveMTUIsDropped(t *testing.T) {
	path := NewPath(newProfile(func(spec *scenario.Path) { spec.MTU = 1000 }))
	for _, send := range []func(media.Instant, int) Transit{path.SendUplink, path.SendDownlink} {
		assert.Equal(t, 1, send(0, payloadSize).Copies)
		assert.Zero(t, send(0, payloadSize+1).Copies)
	}
}

func TestLossMatchesRateAndBurstLength(t *testing.T) {
	for _, test := range []struct{ rate, burst, expectedBurst float64 }{{0.01, 3, 3}, {0.2, 1, 1}, {0.1, 10, 10}, {0.9, 3, 9}} {
		profile := newProfile(func(spec *scenario.Path) { spec.Loss, spec.LossBurst = scenario.Fixed(test.rate), test.burst })
		forEachDirection(t, profile, 400_000, func(t *testing.T, transits []Transit) {
			var lostCount, burstCount float64
			for i, transit := range transits[1:] {
				if transit.Copies == 0 {
					lostCount++
					burstCount += float64(transits[i].Copies)
				}
			}
			assert.InEpsilon(t, test.rate, lostCount/float64(len(transits)), 0.1)
			assert.InEpsilon(t, test.expectedBurst, lostCount/burstCount, 0.1)
		})
	}
}

func TestJitterIsBoundedAndKeepsOrder(t *testing.T) {
	forEachDirection(t, newProfile(func(spec *scenario.Path) { spec.JitterMs = 5 }), 10_000, func(t *testing.T, transits []Transit) {
		lowest, highest := media.Never, media.Instant(0)
		for i, transit := range transits[1:] {
			lowest, highest = min(lowest, transit.Arrival), max(highest, transit.Arrival)
			require.GreaterOrEqual(t, transit.Arrival+2*millisecond, transits[i].Arrival)
		}
		assert.InDelta(t, 0, int64(lowest), 0.05e6)
		assert.InDelta(t, 5e6, int64(highest), 0.05e6)
	})
}

func TestReorderAndDuplicateMatchTheirShares(t *testing.T) {
	profile := newProfile(func(spec *scenario.Path) { spec.Reorder, spec.Duplicate = 0.05, 0.2 })
	forEachDirection(t, profile, 100_000, func(t *testing.T, transits []Transit) {
		arrivalCounts, copyCounts := map[media.Instant]int{}, map[int]int{}
		for _, transit := range transits {
			arrivalCounts[transit.Arrival]++
			copyCounts[transit.Copies]++
		}
		assert.InDeltaMapValues(t, map[media.Instant]int{0: 95_000, 20 * millisecond: 5000}, arrivalCounts, 300)
		assert.InDeltaMapValues(t, map[int]int{1: 80_000, 2: 20_000}, copyCounts, 500)
	})
}

func TestOutageLosesQueueAndChangesAddress(t *testing.T) {
	profile := newProfile(func(*scenario.Path) {})
	profile.AddOutage(Outage{Start: 100 * millisecond, End: 110 * millisecond})
	profile.AddOutage(Outage{Start: 105 * millisecond, End: 120 * millisecond, NewAddress: true})
	path := NewPath(profile)
	deliveredCount := 0
	for range 150 {
		deliveredCount += path.SendUplink(0, payloadSize).Copies
	}
	assert.Equal(t, 59, deliveredCount)
	assert.Zero(t, path.SendDownlink(70*millisecond, payloadSize).Copies)
	assert.Zero(t, path.SendDownlink(119*millisecond, payloadSize).Copies)
	assert.Zero(t, path.SendUplink(119*millisecond, payloadSize).Copies)
	assert.Zero(t, path.AddressCount(119*millisecond))
	assert.Equal(t, 1, path.AddressCount(120*millisecond))
	assert.Equal(t, Transit{1, 161 * millisecond}, path.SendUplink(120*millisecond, payloadSize))
}

func TestRandomOutagesMatchIntervalAndDuration(t *testing.T) {
	outages := newProfile(func(spec *scenario.Path) {
		spec.Outage = &scenario.Outage{MeanInterval: 50, DurationS: scenario.Range{Low: 0.1, High: 0.3}}
	}).Outages()
	var total time.Duration
	for _, outage := range outages {
		total += outage.End.Sub(outage.Start)
	}
	assert.InEpsilon(t, 2000, len(outages), 0.08)
	assert.InEpsilon(t, 0.2, total.Seconds()/float64(len(outages)), 0.03)
}

func TestOverlappingChangesAddDelaysAndMultiplyFactors(t *testing.T) {
	profile := newProfile(func(*scenario.Path) {})
	profile.AddChange(Change{Start: second, End: 3 * second, ExtraDelay: 100 * time.Millisecond, CapacityFactor: 0.5})
	profile.AddChange(Change{Start: 2 * second, End: 4 * second, ExtraDelay: 200 * time.Millisecond, CapacityFactor: 0.25})
	profile.AddChange(Change{Start: 5 * second, End: 6 * second, CapacityFactor: 1, Loss: new(1.0)})
	path := NewPath(profile)
	for i, expected := range []struct{ uplinkMs, downlinkMs media.Instant }{{41, 40}, {142, 140}, {348, 340}, {244, 240}, {41, 40}} {
		now := media.Instant(i) * second
		assert.Equal(t, now+expected.uplinkMs*millisecond, path.SendUplink(now, payloadSize).Arrival)
		assert.Equal(t, now+expected.downlinkMs*millisecond, path.SendDownlink(now, payloadSize).Arrival)
	}
	assert.Zero(t, path.SendUplink(5*second, payloadSize).Copies+path.SendDownlink(5*second, payloadSize).Copies)
	assert.Equal(t, 2, path.SendUplink(6*second, payloadSize).Copies+path.SendDownlink(6*second, payloadSize).Copies)
}

func TestPacketWaitsForCapacity(t *testing.T) {
	profile := newProfile(func(*scenario.Path) {})
	profile.AddChange(Change{Start: millisecond / 2, End: second})
	assert.Equal(t, Transit{1, second + 40*millisecond + millisecond/2}, NewPath(profile).SendUplink(0, payloadSize))
	dead := NewPath(newProfile(func(spec *scenario.Path) { spec.Kbps = new(scenario.Fixed(0)) }))
	assert.Zero(t, dead.SendUplink(0, payloadSize).Copies)
}

func TestWalkStaysInRangeWithItsStepSize(t *testing.T) {
	profile := newProfile(func(spec *scenario.Path) {
		spec.Walk = &scenario.Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 100, StepKbps: 150}
	})
	capacity, repeated := NewCapacity(profile), NewCapacity(profile)
	const stepCount = 200_000
	var previous, sum, squaredSteps float64
	for now := media.Instant(0); now < stepCount*100*millisecond; now += 100 * millisecond {
		rate, until := capacity.RateAt(now)
		repeatedRate, _ := repeated.RateAt(now)
		kbps := rate * 8 / 1000
		require.True(t, kbps >= 200 && kbps <= 3000 && until == now+100*millisecond && rate == repeatedRate)
		sum, squaredSteps, previous = sum+kbps, squaredSteps+(kbps-previous)*(kbps-previous), kbps
	}
	assert.InEpsilon(t, 1600, sum/stepCount, 0.05)
	assert.InEpsilon(t, 150, math.Sqrt(squaredSteps/stepCount), 0.05)
}

func TestSaturatedTraceCarriesItsScaledMean(t *testing.T) {
	series, err := scenario.ParseTrace([]byte("time_ms,uplink_kbps\n0,0\n100,10\n300,50\n"))
	require.NoError(t, err)
	path := NewPath(newProfile(func(spec *scenario.Path) { spec.Trace = &scenario.Trace{MeanKbps: new(1600.0), Series: series} }))
	deliveredCount := 0
	for now := media.Instant(0); now < 50*second; now += millisecond {
		if transit := path.SendUplink(now, payloadSize); transit.Arrival <= 50*second+40*millisecond {
			deliveredCount += transit.Copies
		}
	}
	assert.InDelta(t, 1600/8*50, deliveredCount, 1)
}

func TestPolicerPassesItsBucketWithoutDelayAndDropsTheRest(t *testing.T) {
	path := NewPath(newProfile(func(spec *scenario.Path) { spec.PolicerKB, spec.QueueKB = new(10.0), 0.5 }))
	for _, burst := range []struct {
		now           media.Instant
		expectedCount int
	}{{0, 10}, {7 * millisecond / 2, 3}, {second, 10}} {
		for range burst.expectedCount {
			require.Equal(t, Transit{1, burst.now + 40*millisecond}, path.SendUplink(burst.now, payloadSize))
		}
		assert.Zero(t, path.SendUplink(burst.now, payloadSize).Copies)
	}
}

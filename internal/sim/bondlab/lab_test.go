//go:build !race

// A lab run has one goroutine, so the race detector would only slow these tests down.

package bondlab

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/sim/scenario"
)

func buildCase(t *testing.T, sweepCase SweepCase, cameraCount int, duration scenario.Seconds) *scenario.Scenario {
	t.Helper()
	sweepCase.Name = "test"
	spec, err := sweepCase.Build()
	require.NoError(t, err)
	spec.Cameras[0].Count, spec.Viewers[0].Count, spec.Duration = cameraCount, cameraCount, duration
	return spec
}

// runToDrain runs spec, with Run's checks of every delivery, and expects a durable ack for every frame.
func runToDrain(t *testing.T, spec *scenario.Scenario, options Options) *Result {
	t.Helper()
	result := &Result{}
	require.NoError(t, Run(spec, options, result))
	require.Zero(t, result.UnacknowledgedCount)
	return result
}

func TestEverySweepCaseRecordsAllFrames(t *testing.T) {
	for _, sweepCase := range ListSweepCases() {
		t.Run(sweepCase.Name, func(t *testing.T) {
			t.Parallel()
			result := runToDrain(t, buildCase(t, sweepCase, 1, 21), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.7*result.OnTimeBound())
		})
	}
}

func TestRunsAreDeterministic(t *testing.T) {
	spec := buildCase(t, SweepCase{Paths: []string{SwingingModem, SwingingModem}}, 2, 10)
	assert.Equal(t, runToDrain(t, spec, Options{}), runToDrain(t, spec, Options{}))
}

func TestLinksWithLittleHeadroomCarryEveryFrameOnTime(t *testing.T) {
	for name, fields := range map[string]string{
		"deep queue": `"queue_kb":2000`, "shallow queue": `"queue_kb":8`, "random loss": `"loss":0.04`,
		"jitter": `"jitter_ms":40`, "reorder": `"reorder":0.2`, "duplicates": `"duplicate":0.2`, "small MTU": `"mtu":1100`,
	} {
		t.Run(name, func(t *testing.T) {
			paths := []string{`"kbps":1400,` + fields, `"kbps":600,` + fields}
			result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 2, 30), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.995)
			assert.Less(t, result.OverheadRatio(), 1.2)
		})
	}
}

func TestBadModemIsNoWorseThanLeavingItOut(t *testing.T) {
	runBoth := func(t *testing.T, third ...string) (shortage, headroom *Result) {
		spec := buildCase(t, SweepCase{Paths: append([]string{`"kbps":900`, `"kbps":600`}, third...)}, 10, 30)
		// The backlog must be at its steady size, or its growth counts as capacity.
		spec.Warmup = 20
		ample := buildCase(t, SweepCase{Paths: append([]string{`"kbps":1500`, `"kbps":1500`}, third...)}, 1, 15)
		return runToDrain(t, spec, Options{}), runToDrain(t, ample, Options{})
	}
	shortage, headroom := runBoth(t)
	for index := range 12 {
		bad := drawBadModem(scenario.Seed(index))
		t.Run(bad, func(t *testing.T) {
			t.Parallel()
			shortageWithBad, headroomWithBad := runBoth(t, bad)
			// Another packet order draws other losses, which moves a result by this much either way.
			assert.GreaterOrEqual(t, shortageWithBad.OnTimeRatio(), shortage.OnTimeRatio()-0.005)
			assert.Equal(t, headroom.OnTimeCount, headroomWithBad.OnTimeCount)
			assert.LessOrEqual(t, headroomWithBad.Delay.Milliseconds(50), headroom.Delay.Milliseconds(50)+10)
		})
	}
}

func TestParitySavesFramesThatAResendCannot(t *testing.T) {
	spec := buildCase(t, SweepCase{Paths: []string{`"kbps":2000,"delay_ms":700`, `"kbps":2000,"delay_ms":700`}}, 2, 30)
	spec.Warmup = 16
	tuning := bond.DefaultTuning()
	tuning.ParityMargin = -time.Hour
	assert.Less(t, runToDrain(t, spec, Options{Tuning: &tuning}).OnTimeRatio(), 0.8)
	assert.Greater(t, runToDrain(t, spec, Options{}).OnTimeRatio(), 0.95)
}

func TestSkippingKeepsMostFramesOnTimeBelowTheVideoRate(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{Paths: []string{`"kbps":700`, `"kbps":500`}}, 4, 60), Options{})
	// After 8.8% of overhead, 2 s of these links carry a keyframe and 41.2 of its 59 delta frames.
	assert.InDelta(t, 42.2/60, result.OnTimeRatio(), 0.015)
}

func TestBitrateFallsBeforeFramesAreLateAndRecoversWithinFiveSeconds(t *testing.T) {
	spec := buildCase(t, SweepCase{
		Encoder: `"min_bitrate_kbps":200`,
		Paths:   []string{`"kbps":1500`, `"kbps":1500`},
		Events:  `{"at_s":2,"type":"link_change","duration_s":8,"capacity_factor":0.3}`,
	}, 3, 20)
	result := runToDrain(t, spec, Options{OnSample: func(sample Sample) {
		if sample.Time > 2500*time.Millisecond && sample.Time < 10*time.Second {
			assert.Less(t, sample.BitrateTarget, 900_000, "at %v", sample.Time)
		}
		if sample.Time == 12*time.Second {
			assert.Greater(t, sample.BitrateTarget, 1_500_000)
		}
	}})
	assert.Greater(t, result.OnTimeRatio(), 0.99)
}

func TestCapacityThatReturnsOnAnIdlePathIsFound(t *testing.T) {
	spec := buildCase(t, SweepCase{
		Paths:  []string{`"kbps":2500`, `"kbps":3000,"delay_ms":600`},
		Events: `{"at_s":0,"type":"link_change","paths":[1],"duration_s":8,"capacity_factor":0.05}`,
	}, 1, 15)
	estimates := map[time.Duration]int{}
	runToDrain(t, spec, Options{OnSample: func(sample Sample) { estimates[sample.Time] = sample.Paths[1].Capacity }})
	assert.InDelta(t, 150_000, estimates[7*time.Second], 50_000)
	assert.Greater(t, estimates[12*time.Second], 1_000_000)
}

func TestBackfillTakesSpareCapacityWithoutDelayingLiveFrames(t *testing.T) {
	const start, end, cameraCount = 63 * time.Second, 78 * time.Second, 6
	measure := func(events string) (capacityBytes, sentBytes float64, pictureAge *Distribution) {
		modem := `"walk":{"min_kbps":800,"step_ms":100,"step_kbps":150}`
		pictureAge = &Distribution{}
		runToDrain(t, buildCase(t, SweepCase{Paths: []string{modem, modem}, Events: events}, cameraCount, 79), Options{OnSample: func(sample Sample) {
			if sample.Time < start || sample.Time > end {
				return
			}
			pictureAge.add(sample.PictureAge)
			for _, path := range sample.Paths {
				capacityBytes += float64(path.TrueCapacity) / 8 * sampleInterval.Seconds()
				switch sample.Time {
				case start:
					sentBytes -= float64(path.SentBytes)
				case end:
					sentBytes += float64(path.SentBytes)
				}
			}
		}})
		return capacityBytes, sentBytes, pictureAge
	}
	capacity, liveBytes, idleAge := measure("")
	_, totalBytes, busyAge := measure(`{"at_s":0,"type":"link_outage","duration_s":60}`)
	share := (totalBytes - liveBytes) / (capacity - liveBytes)
	t.Logf("share of spare capacity %.3f, p99 picture age %d ms against %d ms", share, busyAge.Milliseconds(99), idleAge.Milliseconds(99))
	assert.Greater(t, share, 0.8)
	assert.LessOrEqual(t, busyAge.Milliseconds(99), idleAge.Milliseconds(99)+50)
}

func TestLiveVideoReturnsSoonAfterAnOutage(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{
		Paths:  []string{SwingingModem, SwingingModem, SwingingModem},
		Events: `{"at_s":0,"type":"link_outage","duration_s":3,"recover_within_s":2}`,
	}, 20, 8), Options{})
	assert.Positive(t, result.ReconnectDelay.Milliseconds(50))
	assert.LessOrEqual(t, result.ReconnectDelay.Milliseconds(50), int64(500))
}

func TestFailoverLosesNoLiveFrame(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{
		Paths:  []string{`"kbps":2000`, `"kbps":2000`, `"kbps":2000`},
		Events: `{"at_s":1,"type":"node_kill","node":0}`,
	}, 20, 6), Options{})
	assert.Equal(t, result.FrameCount, result.OnTimeCount)
	assert.Greater(t, result.PictureAge.Milliseconds(100), takeoverTime.Milliseconds())
}

func TestWatchedCamerasStayLiveWhenSkewExceedsTheBudget(t *testing.T) {
	spec := buildCase(t, SweepCase{
		Paths:  []string{`"kbps":1600`, `"kbps":900`},
		Events: `{"at_s":0,"type":"link_change","paths":[0],"duration_s":8,"extra_delay_ms":600}`,
	}, 30, 10)
	spec.Nodes, spec.Viewers[0].Count = 1, 2
	require.Greater(t, runToDrain(t, spec, Options{}).ReorderPeakBytes, int64(2<<20))
	spec.ReorderBudgetMiB = 1
	result := runToDrain(t, spec, Options{})
	assert.LessOrEqual(t, result.ReorderPeakBytes, int64(1<<20))
	assert.Greater(t, result.OnTimeRatio(), 0.95)
}

func TestPausedNodesCauseNoResendStorm(t *testing.T) {
	spec := buildCase(t, SweepCase{Paths: []string{SwingingModem, SwingingModem, SwingingModem}}, 3, 20)
	result := runToDrain(t, spec, Options{HostPause: 600 * time.Millisecond, PauseInterval: 700 * time.Millisecond})
	assert.Greater(t, result.OnTimeRatio(), 0.7)
	// Reinjection after every pause sends each byte more than twice.
	assert.Less(t, result.OverheadRatio(), 1.8)
}

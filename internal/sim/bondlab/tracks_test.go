//go:build !race

package bondlab

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/scenario"
)

const lowRateAndAudio = `"low_bitrate_kbps":250,"low_fps":15,"audio_kbps":32`

func TestLowRateKeepsTheViewLiveThroughCongestion(t *testing.T) {
	for _, encoder := range []string{`"gop_s":2`, `"gop_s":4,"low_gop_s":1`, `"keyframe_ratio":25`, `"bitrate_kbps":2500`} {
		t.Run(encoder, func(t *testing.T) {
			result := runToDrain(t, buildCase(t, SweepCase{
				Encoder: lowRateAndAudio + "," + encoder,
				Paths:   []string{`"kbps":2000`, `"kbps":2000`},
				Events:  `{"at_s":5,"type":"link_change","duration_s":10,"capacity_factor":0.25}`,
			}, 10, 30), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.997)
			assert.Equal(t, result.AudioFrameCount, result.AudioOnTimeCount)
			assert.Greater(t, result.FullRateRatio(), 0.58)
			assert.InDelta(t, 4, result.SwitchesPerMinute(), 0.5)
			// The low rate, sent throughout, is 0.17 of that.
			assert.Less(t, result.OverheadRatio(), 1.28)
		})
	}
}

func TestViewDoesNotFlapOnLinksNearTheVideoRate(t *testing.T) {
	for kbps := 1400; kbps <= 1800; kbps += 100 {
		modem := fmt.Sprintf(`"kbps":%d`, kbps/2)
		result := runToDrain(t, buildCase(t, SweepCase{Encoder: lowRateAndAudio, Paths: []string{modem, modem}}, 3, 120), Options{})
		assert.Less(t, result.SwitchesPerMinute(), 6.0, "at %d kbit/s", kbps)
		assert.Greater(t, result.OnTimeRatio(), 0.997, "at %d kbit/s", kbps)
	}
}

// buildIncident returns 12 cameras at one location, of which two are watched. A cell a of 6 Mbit/s exists.
func buildIncident(t *testing.T, path, events string) *scenario.Scenario {
	t.Helper()
	spec, err := scenario.Parse(fmt.Appendf(nil, `{
		"name":"incident","seed":1,"duration_s":40,"drain_s":300,"cells":{"a":{"kbps":6000}},
		"cameras":[{"group":"scene","count":12,%s,"location":{"latitude":40,"longitude":-100,"radius_m":300},"paths":[{%s}]}],
		"viewers":[{"group":"command","count":1,"feeds":2}],"events":[%s]}`, lowRateAndAudio, path, events))
	require.NoError(t, err)
	return spec
}

func TestWatchedCamerasGetTheirFullRateInACrowdedCell(t *testing.T) {
	for name, events := range map[string]string{"no fault": "", "owners fail": `{"at_s":15,"type":"node_kill","node":0}`} {
		t.Run(name, func(t *testing.T) {
			result := runToDrain(t, buildIncident(t, `"kbps":4000,"cell":"a"`, events), Options{})
			assert.Greater(t, result.FullRateRatio(), 0.8)
			assert.Greater(t, result.OnTimeRatio(), 0.995)

			withoutGPS := buildIncident(t, `"kbps":4000,"cell":"a"`, events)
			withoutGPS.Cameras[0].Location = nil
			unlimited := runToDrain(t, withoutGPS, Options{OnSample: func(sample Sample) { require.Zero(t, sample.RateLimit) }})
			assert.Less(t, unlimited.FullRateRatio(), 0.1)
			assert.Less(t, result.DrainTime, unlimited.DrainTime+10*time.Second)
		})
	}
}

func TestNeighborsThatShareNoCellLoseLittleUploadTime(t *testing.T) {
	spec := buildIncident(t, `"walk":{"min_kbps":600,"max_kbps":1800,"step_ms":100,"step_kbps":80}`, "")
	spec.Duration = 300
	limitedCount, sampleCount := 0, 0
	result := runToDrain(t, spec, Options{OnSample: func(sample Sample) {
		if sampleCount++; sample.RateLimit > 0 {
			limitedCount++
		}
	}})
	assert.Less(t, float64(limitedCount)/float64(sampleCount), 0.08)
	assert.Greater(t, result.OnTimeRatio(), 0.995)
}

func TestRateLimitEasesToAnEqualShareFromATenthOfTheSpool(t *testing.T) {
	const spoolBytes, start, end = 40 << 20, 40 * time.Second, 79 * time.Second
	spec := buildIncident(t, `"kbps":4000,"cell":"a"`, "")
	spec.Duration = 80
	uploadKbps := make([]float64, spec.Cameras[0].Count)
	result := runToDrain(t, spec, Options{SpoolBytes: spoolBytes, OnSample: func(sample Sample) {
		switch kbps := float64(sample.DurableBytes) * 8 / 1000 / (end - start).Seconds(); sample.Time {
		case start:
			uploadKbps[sample.Camera] -= kbps
		case end:
			uploadKbps[sample.Camera] += kbps
		}
	}})
	t.Logf("kbit/s by camera: %.0f", uploadKbps)
	// The two watched cameras spend part of their share on the low rate.
	assert.Greater(t, slices.Sorted(slices.Values(uploadKbps))[2], 0.8*6000/12)
	assert.Greater(t, result.OnTimeRatio(), 0.995)
}

//go:build !race

package bondlab

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/sim/scenario"
)

func buildFleet(t *testing.T, encoder, events string, viewerCount int) *scenario.Scenario {
	spec := buildCase(t, SweepCase{Encoder: encoder, Paths: slices.Repeat([]string{SwingingModem}, 3), Events: events}, 24, 25)
	spec.Viewers[0].Count = viewerCount
	return spec
}

func TestWatchedVideoStaysLiveBehindANarrowSiteLink(t *testing.T) {
	for name, test := range map[string]struct {
		encoder, limit string
		viewerCount    int
		minFullRate    float64
	}{
		"main video only":            {"", `"mbit_s":20`, 5, 0.98},
		"deep queue":                 {"", `"mbit_s":20,"queue_ms":500`, 5, 0.98},
		"watched video does not fit": {lowRateAndAudio, `"mbit_s":18`, 30, 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			event := fmt.Sprintf(`{"at_s":3,"type":"site_limit","duration_s":20,%s}`, test.limit)
			result := runToDrain(t, buildFleet(t, test.encoder, event, test.viewerCount), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.98)
			assert.Greater(t, result.FullRateRatio(), test.minFullRate)
			assert.Greater(t, result.SiteUsage.Utilization(), 0.8)
			assert.Less(t, result.OverheadRatio(), 1.3)
		})
	}
}

func TestFramesAreSavedAsSoonAsWithNoControllerWhenNothingIsShared(t *testing.T) {
	for name, event := range map[string]string{
		"one watched camera on a bad link": `{"at_s":3,"type":"link_change","duration_s":15,"group":"watched","capacity_factor":0.1,"loss":0.2}`,
		"tower outage":                     `{"at_s":3,"type":"link_outage","duration_s":10,"count":20,"recover_within_s":5}`,
		"radio loss on one carrier":        `{"at_s":3,"type":"link_change","duration_s":15,"paths":[0],"loss":[0.3,0.5]}`,
		"200 ms more on every route":       `{"at_s":3,"type":"link_change","duration_s":15,"extra_delay_ms":200}`,
		"radio loss everywhere":            `{"at_s":3,"type":"link_change","duration_s":15,"loss":0.08}`,
		"skew":                             `{"at_s":3,"type":"link_change","duration_s":15,"paths":[0],"extra_delay_ms":600}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			paths := fmt.Sprintf(`"paths":[{%[1]s},{%[1]s},{%[1]s}]`, SwingingModem)
			spec, err := scenario.Parse(fmt.Appendf(nil, `{"name":"test","seed":1,"duration_s":25,"events":[%s],
				"cameras":[{"group":"watched","count":1,%[2]s},{"group":"rest","count":23,%[2]s}],
				"viewers":[{"group":"dispatch","count":1,"camera_group":"watched"}]}`, event, paths))
			if assert.NoError(t, err) {
				result, baseline := runToDrain(t, spec, Options{}), runToDrain(t, spec, Options{DisablesLimits: true})
				assert.Zero(t, result.LimitedSeconds)
				assert.Equal(t, baseline.AckDelay.Milliseconds(99), result.AckDelay.Milliseconds(99))
			}
		})
	}
}

func TestFleetOnWeakLinksOfItsOwnLosesLittleUploadTime(t *testing.T) {
	const weakModem = `"walk":{"min_kbps":600,"max_kbps":1800,"step_ms":100,"step_kbps":80}`
	spec := buildCase(t, SweepCase{Encoder: lowRateAndAudio, Paths: []string{weakModem}}, 24, 100)
	spec.Viewers[0].Count = 4
	result := runToDrain(t, spec, Options{})
	assert.Less(t, result.LimitedSeconds/result.CameraSeconds, 0.08)
}

func TestSiteLimitEasesToAnEqualShareFromATenthOfTheSpool(t *testing.T) {
	const start, end = 25 * time.Second, 44 * time.Second
	spec := buildFleet(t, lowRateAndAudio, `{"at_s":1,"type":"site_limit","duration_s":44,"mbit_s":16}`, 8)
	spec.Duration = 45
	uploadKbps := make([]float64, spec.Cameras[0].Count)
	result := runToDrain(t, spec, Options{SpoolBytes: 15 << 20, OnSample: func(sample Sample) {
		if sample.Time == start || sample.Time == end {
			uploadKbps[sample.Camera] = float64(sample.DurableBytes)*8/1000/(end-start).Seconds() - uploadKbps[sample.Camera]
		}
	}})
	slices.Sort(uploadKbps)
	t.Logf("kbit/s by camera: %.0f", uploadKbps)
	const equalShareKbps = (16_000 - 8*300) / 24
	assert.Greater(t, uploadKbps[len(uploadKbps)/2], 0.7*equalShareKbps)
	assert.Greater(t, result.OnTimeRatio(), 0.99)
}

func TestSomeFeedsKeepTheirFullRateInACellThatIsTooSmallForAll(t *testing.T) {
	spec := buildIncident(t, `"kbps":4000,"cell":"a"`, "")
	spec.Viewers[0].Feeds = 4
	result := runToDrain(t, spec, Options{})
	assert.Greater(t, result.FullRateRatio(), 0.35)
	assert.Greater(t, result.OnTimeRatio(), 0.995)
}

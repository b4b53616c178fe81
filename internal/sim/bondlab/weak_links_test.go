//go:build !race

package bondlab

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLossyModemCarriesItsShareOnTime(t *testing.T) {
	paths := []string{`"kbps":2400,"loss":0.45`, `"kbps":700,"delay_ms":100`}
	result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 8, 30), Options{})
	assert.Greater(t, result.OnTimeRatio(), 0.95)
}

func TestStandbyLowRateKeepsTheViewLiveThroughACollapse(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{
		Encoder: lowRateAndAudio + `,"low_gop_s":4`,
		Paths:   []string{`"kbps":1600`, `"kbps":1600`},
		Events:  `{"at_s":5,"type":"link_change","duration_s":10,"capacity_factor":0.125}`,
	}, 16, 20), Options{})
	assert.Greater(t, result.OnTimeRatio(), 0.985)
}

func TestViewIsLiveSoonAfterALongOutage(t *testing.T) {
	maxMedianMs := map[string]int64{"return-clean": 450, "return-lossy": 900, "return-after-loss": 650}
	for _, sweepCase := range ListLongOutageCases() {
		t.Run(sweepCase.Name, func(t *testing.T) {
			t.Parallel()
			result := runToDrain(t, buildCase(t, sweepCase, 30, 52), Options{})
			assert.Less(t, result.ReconnectDelay.Milliseconds(50), maxMedianMs[sweepCase.Name])
		})
	}
}

func TestBackfillDoesNotDelayTheLowRateInASecondCollapse(t *testing.T) {
	const collapse = `"type":"link_change","duration_s":8,"capacity_factor":0.1}`
	result := runToDrain(t, buildCase(t, SweepCase{
		Encoder: lowRateAndAudio,
		Paths:   []string{`"kbps":2000`, `"kbps":2000`},
		Events:  `{"at_s":2,` + collapse + `,{"at_s":14,` + collapse,
	}, 16, 24), Options{})
	assert.Greater(t, result.OnTimeRatio(), 0.96)
}

func TestResendCopiesAreBoundedOnALongLossyRoundTrip(t *testing.T) {
	for name, paths := range map[string][]string{
		"resends are on time": {`"kbps":20000,"loss":0.2,"delay_ms":250`},
		"parity is needed":    {`"kbps":10000,"loss":0.15,"delay_ms":600`, `"kbps":10000,"loss":0.15,"delay_ms":600`},
	} {
		t.Run(name, func(t *testing.T) {
			result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 6, 20), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.85)
			assert.Less(t, result.OverheadRatio(), 2.8)
		})
	}
}

func TestResendCopiesDoNotSustainTheLossesOfAFullSiteLink(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{
		Paths:  []string{`"kbps":3000`, `"kbps":3000`, `"kbps":3000`},
		Events: `{"at_s":1,"type":"site_limit","duration_s":28,"mbit_s":31},{"at_s":4,"type":"link_outage","duration_s":1}`,
	}, 16, 30), Options{})
	assert.Greater(t, result.OnTimeRatio(), 0.8)
	assert.Less(t, result.OverheadRatio(), 1.6)
}

func TestResendsTakeTheReliableModemBesideALossyOne(t *testing.T) {
	paths := []string{`"kbps":1800,"loss":0.4`, `"kbps":800,"delay_ms":80,"loss":0`}
	result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 4, 20), Options{})
	assert.Less(t, result.Delay.Milliseconds(99), int64(820))
}

func TestAmpleLossyLinksCarryFewResendCopies(t *testing.T) {
	paths := []string{`"kbps":10000,"loss":0.2`, `"kbps":10000,"loss":0.2`}
	result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 2, 20), Options{})
	assert.Equal(t, result.FrameCount, result.OnTimeCount)
	// Headers and single resends take 1.36.
	assert.Less(t, result.OverheadRatio(), 1.48)
}

func TestBackfillBesideAStandbyTakesNoLongerThanTheOutage(t *testing.T) {
	result := runToDrain(t, buildCase(t, SweepCase{
		Encoder: lowRateAndAudio,
		Paths:   []string{`"kbps":4000`, `"kbps":4000`},
		Events:  `{"at_s":1,"type":"link_outage","duration_s":30}`,
	}, 1, 75), Options{})
	assert.Less(t, result.AckDelay.Milliseconds(100), int64(35_000))
}

func TestLiveVideoTakesTheShareThatItNeedsBesideTCPUploads(t *testing.T) {
	options := Options{CrossTraffic: CrossTraffic{Uploads: []TCPAlgorithm{BBR, BBR}}}
	spec := buildCase(t, SweepCase{Paths: []string{`"kbps":1500`, `"kbps":1500`}}, 8, 30)
	assert.Greater(t, runToDrain(t, spec, options).OnTimeRatio(), 0.96)
}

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

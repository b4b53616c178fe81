//go:build !race

package bondlab

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/sim/scenario"
)

const tenSecondOutage = `{"at_s":0,"type":"link_outage","duration_s":10}`

// measureSendRates returns the kbit/s that each camera sent on each path between start and end.
func measureSendRates(t *testing.T, spec *scenario.Scenario, options Options, start, end time.Duration) ([][]float64, *Result) {
	rates := make([][]float64, spec.Cameras[0].Count)
	options.OnSample = func(sample Sample) {
		for index, path := range sample.Paths {
			switch rate := float64(path.SentBytes) * 8 / 1000 / (end - start).Seconds(); sample.Time {
			case start:
				rates[sample.Camera] = append(rates[sample.Camera], -rate)
			case end:
				rates[sample.Camera][index] += rate
			}
		}
	}
	result := runToDrain(t, spec, options)
	t.Logf("kbit/s by camera and path: %.0f", rates)
	return rates, result
}

func TestPolicedLinksCarryEveryFrameOnTimeWithFewDrops(t *testing.T) {
	for _, fields := range []string{
		`"kbps":1200,"policer_kb":4`, `"kbps":900,"policer_kb":16`, `"kbps":1000,"policer_kb":300`,
		`"kbps":1200,"policer_kb":10,"loss":0.04`,
	} {
		t.Run(fields, func(t *testing.T) {
			result := runToDrain(t, buildCase(t, SweepCase{Paths: []string{fields, fields}}, 2, 30), Options{})
			assert.Greater(t, result.OnTimeRatio(), 0.995)
			assert.Less(t, result.OverheadRatio(), 1.22)
		})
	}
}

func TestCapacityEstimateFollowsAPolicerAndIgnoresRandomLoss(t *testing.T) {
	const throttling = `{"at_s":0,"type":"link_change","duration_s":10,"capacity_factor":0.1}`
	for name, test := range map[string]struct {
		fields, events   string
		minKbps, maxKbps int
	}{
		"policer":           {`"kbps":1000,"policer_kb":10`, "", 900, 1250},
		"end of throttling": {`"kbps":1500,"policer_kb":10`, throttling, 1350, 1900},
		"single losses":     {`"kbps":10000,"loss":0.15,"loss_burst":1`, "", 7000, 14000},
		"loss bursts":       {`"kbps":10000,"loss":0.25,"loss_burst":4`, "", 7000, 14000},
	} {
		t.Run(name, func(t *testing.T) {
			var estimates []int
			spec := buildCase(t, SweepCase{Paths: []string{test.fields}, Events: test.events}, 2, 30)
			runToDrain(t, spec, Options{OnSample: func(sample Sample) {
				if sample.Time > 18*time.Second {
					estimates = append(estimates, sample.Paths[0].Capacity/1000)
				}
			}})
			slices.Sort(estimates)
			assert.Greater(t, estimates[len(estimates)/4], test.minKbps)
			assert.Less(t, estimates[len(estimates)*3/4], test.maxKbps)
		})
	}
}

func TestVehicleGivesItsWatchedCameraPriorityAndTheOthersEqualShares(t *testing.T) {
	for _, fields := range []string{`"kbps":2600`, `"kbps":2600,"policer_kb":20`} {
		t.Run(fields, func(t *testing.T) {
			spec := buildCase(t, SweepCase{Encoder: `"cameras_per_vehicle":3`, Paths: []string{fields}}, 3, 30)
			spec.Viewers[0].Count = 1
			rates, result := measureSendRates(t, spec, Options{}, time.Second, 29*time.Second)
			sorted := slices.Sorted(slices.Values(slices.Concat(rates...)))
			assert.Equal(t, result.FrameCount, result.OnTimeCount)
			assert.Less(t, result.Delay.Milliseconds(99), int64(600))
			assert.InEpsilon(t, sorted[0], sorted[1], 0.15)
			assert.Greater(t, sorted[0]+sorted[1]+sorted[2], 0.95*2600)
		})
	}
}

func TestCamerasOnSharedModemsStayLiveWhileTheyUploadABacklog(t *testing.T) {
	for name, hasSeparateAgents := range map[string]bool{"one agent": false, "separate agents": true} {
		t.Run(name, func(t *testing.T) {
			const modem = `"kbps":2000,"queue_kb":80`
			vehicle := SweepCase{
				Encoder: `"cameras_per_vehicle":3,"bitrate_kbps":1000`,
				Paths:   []string{modem, modem},
				Events:  tenSecondOutage,
			}
			var pictureAge Distribution
			result := runToDrain(t, buildCase(t, vehicle, 9, 40), Options{
				CrossTraffic: CrossTraffic{HasSeparateAgents: hasSeparateAgents},
				OnSample: func(sample Sample) {
					if sample.Time > 12*time.Second {
						pictureAge.add(sample.PictureAge)
					}
				},
			})
			assert.Less(t, pictureAge.Milliseconds(90), int64(1000))
			assert.Less(t, result.OverheadRatio(), 1.2)
			// Without any backfill beside the live video, the drain would take over 8 s.
			assert.Less(t, result.DrainTime, 7500*time.Millisecond)
		})
	}
}

func TestBackfillYieldsToATCPUploadAndLiveVideoDoesNot(t *testing.T) {
	for name, test := range map[string]struct {
		algorithm   TCPAlgorithm
		narrowModem string
	}{
		"CUBIC": {CUBIC, `"kbps":2800`},
		// BBR ignores the losses of a full queue, so the video cannot get much more than half of the link.
		"BBR": {BBR, `"kbps":3400`},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{CrossTraffic: CrossTraffic{Uploads: []TCPAlgorithm{test.algorithm}}}
			narrow := buildCase(t, SweepCase{Paths: []string{test.narrowModem}}, 3, 30)
			// The sender needs this long to recognize a bulk transfer.
			narrow.Warmup = 30
			assert.Greater(t, runToDrain(t, narrow, options).OnTimeRatio(), 0.95)

			spec := buildCase(t, SweepCase{Paths: []string{`"kbps":5000,"loss":0`}, Events: tenSecondOutage}, 3, 21)
			rates, _ := measureSendRates(t, spec, options, 13*time.Second, 18*time.Second)
			assert.Less(t, (rates[0][0]+rates[1][0]+rates[2][0])/3, 3000.0)
		})
	}
}

func TestUnmeteredInterfaceTakesAllThatItCanCarry(t *testing.T) {
	for name, test := range map[string]struct {
		unmetered                        string
		minUnmeteredKbps, maxMeteredKbps float64
		events                           string
	}{
		"backlog on fast Wi-Fi":       {`"kbps":30000,"delay_ms":5`, 3000, 50, tenSecondOutage},
		"slower route than cellular":  {`"kbps":5000,"delay_ms":150`, 1500, 50, ""},
		"narrower than the video":     {`"kbps":1000`, 950, 750, ""},
		"unmetered interface is dead": {`"kbps":30000,"loss":1`, 0, 1800, ""},
	} {
		t.Run(name, func(t *testing.T) {
			spec := buildCase(t, SweepCase{Paths: []string{test.unmetered, `"kbps":10000`}, Events: test.events}, 1, 21)
			rates, result := measureSendRates(t, spec, Options{UnmeteredPaths: []int{0}}, 10*time.Second, 20*time.Second)
			assert.Greater(t, rates[0][0], test.minUnmeteredKbps)
			assert.Less(t, rates[0][1], test.maxMeteredKbps)
			assert.Greater(t, result.OnTimeRatio(), result.OnTimeBound()-0.06)
		})
	}
}

func TestVideoFlowsOnRoundTripsOfManySeconds(t *testing.T) {
	for _, fields := range []string{`"delay_ms":1250`, `"delay_ms":2750`, `"delay_ms":3500`, `"delay_ms":5000`} {
		t.Run(fields, func(t *testing.T) {
			paths := slices.Repeat([]string{`"kbps":2500,` + fields}, 2)
			result := runToDrain(t, buildCase(t, SweepCase{Paths: paths}, 1, 40), Options{})
			assert.Positive(t, result.Delay.Milliseconds(50), "some frames arrive live")
			assert.Less(t, result.OverheadRatio(), 1.8)
		})
	}
}

func TestCamerasThatStartBehindEachOthersQueueAllGetTheirLowRate(t *testing.T) {
	vehicle := SweepCase{
		Encoder: `"cameras_per_vehicle":3,"bitrate_kbps":1000,"low_bitrate_kbps":250,"low_fps":15,"audio_kbps":32`,
		Paths:   []string{`"kbps":600`, `"kbps":600`},
	}
	assert.Greater(t, runToDrain(t, buildCase(t, vehicle, 9, 15), Options{}).OnTimeRatio(), 0.99)
}

func TestOneModemCarriesMoreThanTheVideoRateOnASevenSecondRoundTrip(t *testing.T) {
	spec := buildCase(t, SweepCase{Paths: []string{`"kbps":4000,"delay_ms":3500,"loss":0`}}, 1, 60)
	assert.Less(t, runToDrain(t, spec, Options{}).DrainTime, 10*time.Second)
}

func TestBackfillResumesWhenATCPUploadEnds(t *testing.T) {
	for _, algorithm := range []TCPAlgorithm{CUBIC, BBR} {
		spec := buildCase(t, SweepCase{Encoder: lowRateAndAudio, Paths: []string{`"kbps":1200`}}, 3, 30)
		var backlogBytes uint64
		result := runToDrain(t, spec, Options{
			CrossTraffic: CrossTraffic{Uploads: []TCPAlgorithm{algorithm}},
			OnSample:     func(sample Sample) { backlogBytes = max(backlogBytes, sample.BacklogBytes) },
		})
		const goodputBytesPerSecond = 0.9 * 1200 * 1000 / 8
		assert.Less(t, result.DrainTime.Seconds(), float64(backlogBytes)/goodputBytesPerSecond+2)
	}
}

func TestBackfillTakesAFairShareBesideATCPUploadFromATenthOfTheSpool(t *testing.T) {
	for _, algorithm := range []TCPAlgorithm{CUBIC, BBR} {
		spec := buildCase(t, SweepCase{Encoder: lowRateAndAudio, Paths: []string{`"kbps":1400,"loss":0`}}, 3, 90)
		options := Options{CrossTraffic: CrossTraffic{Uploads: []TCPAlgorithm{algorithm}}, SpoolBytes: 50 << 20}
		rates, _ := measureSendRates(t, spec, options, 50*time.Second, 89*time.Second)
		for _, kbps := range slices.Concat(rates...) {
			assert.InEpsilon(t, 1400/2, kbps, 0.35)
		}
	}
}

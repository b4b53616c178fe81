package bondlab

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// TCPAlgorithm selects a model of TCP congestion control.
type TCPAlgorithm int

const (
	// CUBIC follows RFC 9438.
	CUBIC TCPAlgorithm = iota
	// BBR follows version 1, without its drain phase, loss recovery and policer detection.
	BBR
)

const initialTCPWindow = 10

// congestionController counts windows in segments, and rates in segments per second.
type congestionController interface {
	observeAck(now, sentAt media.Instant, deliveryRate float64)
	observeLoss(now, sentAt media.Instant)
	window() float64
	pacingInterval() time.Duration
}

func (a TCPAlgorithm) newController() congestionController {
	if a == BBR {
		return &bbrController{minRoundTrip: time.Hour}
	}
	return &cubicController{congestionWindow: initialTCPWindow}
}

const (
	cubicScale, cubicBeta = 0.4, 0.7
	// slowStartExitWindow stands for HyStart.
	slowStartExitWindow = 32
)

type cubicController struct {
	// maxWindow is zero in slow start.
	congestionWindow, maxWindow, renoWindow float64
	epochStart                              media.Instant
	// plateauSeconds is the time from epochStart at which the window is back at maxWindow.
	plateauSeconds float64
}

func (c *cubicController) window() float64 { return c.congestionWindow }

func (c *cubicController) pacingInterval() time.Duration { return 0 }

func (c *cubicController) observeAck(now, sentAt media.Instant, _ float64) {
	if c.maxWindow == 0 {
		if c.congestionWindow++; c.congestionWindow >= slowStartExitWindow {
			c.maxWindow, c.epochStart = c.congestionWindow, now
		}
		return
	}
	seconds := (now.Sub(c.epochStart) + now.Sub(sentAt)).Seconds() - c.plateauSeconds
	target := min(c.maxWindow+cubicScale*seconds*seconds*seconds, 1.5*c.congestionWindow)
	c.renoWindow += 3 * (1 - cubicBeta) / (1 + cubicBeta) / c.congestionWindow
	c.congestionWindow = max(c.congestionWindow+max(target/c.congestionWindow-1, 0), c.renoWindow)
}

func (c *cubicController) observeLoss(now, sentAt media.Instant) {
	if sentAt >= c.epochStart {
		reduced := max(c.congestionWindow*cubicBeta, 2)
		maxWindow := c.congestionWindow
		if maxWindow < c.maxWindow {
			maxWindow *= (1 + cubicBeta) / 2
		}
		c.plateauSeconds = math.Cbrt(max(maxWindow-reduced, 0) / cubicScale)
		c.congestionWindow, c.renoWindow = reduced, reduced
		c.maxWindow = maxWindow
		c.epochStart = now
	}
}

const (
	bbrStartupGain = 2.885
	// bbrStartupRounds is the number of rounds without 25% of growth that end the startup.
	bbrStartupRounds    = 3
	bbrMinWindow        = 4
	bbrProbeRTTInterval = 10 * time.Second
	bbrProbeRTTDuration = 200 * time.Millisecond
)

var bbrPacingGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrController struct {
	// roundRates holds the highest delivery rate of each of the latest rounds.
	roundRates                  [10]float64
	roundIndex, flatRoundCount  int
	roundStart                  media.Instant
	startupRate                 float64
	minRoundTrip                time.Duration
	minRoundTripAt, probeRTTEnd media.Instant
	isProbingRTT                bool
}

func (c *bbrController) observeLoss(_, _ media.Instant) {}

func (c *bbrController) bandwidth() float64 { return slices.Max(c.roundRates[:]) }

func (c *bbrController) observeAck(now, sentAt media.Instant, deliveryRate float64) {
	if sentAt >= c.roundStart {
		if c.flatRoundCount < bbrStartupRounds && c.bandwidth() >= 1.25*c.startupRate {
			c.startupRate, c.flatRoundCount = c.bandwidth(), 0
		} else {
			c.flatRoundCount++
		}
		c.roundIndex++
		c.roundStart = now
		c.roundRates[c.roundIndex%len(c.roundRates)] = 0
	}
	roundRate := &c.roundRates[c.roundIndex%len(c.roundRates)]
	*roundRate = max(*roundRate, deliveryRate)

	roundTrip := now.Sub(sentAt)
	isExpired := now.Sub(c.minRoundTripAt) > bbrProbeRTTInterval
	if isExpired {
		c.probeRTTEnd = now.Add(roundTrip + bbrProbeRTTDuration)
	}
	if isExpired || roundTrip < c.minRoundTrip {
		c.minRoundTrip, c.minRoundTripAt = roundTrip, now
	}
	c.isProbingRTT = now < c.probeRTTEnd
}

func (c *bbrController) selectGain(steadyGain float64) float64 {
	if c.flatRoundCount < bbrStartupRounds {
		return bbrStartupGain
	}
	return steadyGain
}

func (c *bbrController) window() float64 {
	// Linux adds three send quanta of two segments.
	const quantizationBudget = 6
	switch {
	case c.bandwidth() == 0:
		return initialTCPWindow
	case c.isProbingRTT:
		return bbrMinWindow
	}
	return c.selectGain(2)*c.bandwidth()*c.minRoundTrip.Seconds() + quantizationBudget
}

func (c *bbrController) pacingInterval() time.Duration {
	if c.bandwidth() == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / (c.selectGain(bbrPacingGains[c.roundIndex%len(bbrPacingGains)]) * c.bandwidth()))
}

package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

// FallbackTuning holds the parameters of the switch between main and low-rate video.
// journal/tracks-switching.md has the measurements behind each default.
type FallbackTuning struct {
	// FallbackDelay is the predicted delay of the main video above which the low-rate video replaces it.
	FallbackDelay time.Duration
	// PredictionHorizon is how far ahead that delay is predicted.
	PredictionHorizon time.Duration
	// ReturnDelay is the predicted delay, beyond that of a keyframe, below which the main video may return.
	ReturnDelay time.Duration
	// ReturnMargin is the capacity, over the rate of the main video, that its return needs.
	ReturnMargin float64
	// FlapPenalty is added to ReturnMargin at each return, and decays with the time constant FlapMemory.
	FlapPenalty float64
	FlapMemory  time.Duration
}

func newFallbackTuning() FallbackTuning {
	return FallbackTuning{
		FallbackDelay:     1270 * time.Millisecond,
		PredictionHorizon: 200 * time.Millisecond,
		ReturnDelay:       400 * time.Millisecond,
		ReturnMargin:      0.85,
		FlapPenalty:       0.15,
		FlapMemory:        time.Minute,
	}
}

// fallbackController decides when the low-rate video stands in for the main video.
type fallbackController struct {
	tuning      FallbackTuning
	isActive    bool
	flapPenalty movingAverage
}

// updateHolds decides which series are sent live, and on which paths.
func (s *Sender) updateHolds(now media.Instant) {
	s.updateDeferral(now)
	low := &s.live[media.SeriesLow]
	f, demand, goodput := &s.fallback, s.feedback.Demand, s.sumGoodput()
	isOnline := s.hasSession && goodput > 0
	if isOnline && !s.deferral.isIdle {
		s.reportedCapacity.update(now, goodput, reportedCapacityWindow)
	}
	hasLow := low.stream.isFlowing(now) && low.isDecodable
	needsLow := hasLow && demand.Has(media.DemandLow)
	if !hasLow || !demand.Has(media.DemandEitherRate) {
		f.isActive = false
	} else {
		if s.isLowRateForced(now) {
			f.isActive = true
		} else if isOnline { // With no usable path, neither video would arrive sooner.
			s.updateFallback(now, goodput)
		}
		needsLow = needsLow || f.isActive
	}

	s.updateStandby(now, hasLow && !needsLow && isOnline && demand.Has(media.DemandEitherRate), goodput)
	if needsLow {
		low.release()
	} else {
		low.holdFrom(now)
	}
	s.updateLimiter(now)
	s.updateRecordedHolds(now)
}

// updateFallback judges by the time to send the main video's backlog, not by its age: the low-rate video
// shortens neither a long path nor an outage.
func (s *Sender) updateFallback(now media.Instant, goodput float64) {
	main, low := &s.live[media.SeriesMain], &s.live[media.SeriesLow]
	f := &s.fallback
	capacity := goodput - s.sumHigherRates(now, low)
	if s.feedback.Demand.Has(media.DemandLow) {
		capacity -= low.stream.estimateRate(now)
	}
	capacity = max(capacity, estimate.MinRate)
	f.flapPenalty.update(now, 0, f.tuning.FlapMemory)
	backlog := float64(main.countPendingBytes()) + s.sumModemQueues(now)
	predictedBacklog := backlog + (main.stream.deltaRate()-capacity)*f.tuning.PredictionHorizon.Seconds()
	rate := main.stream.estimateRate(now)
	switch {
	case !main.isDecodable || !main.stream.isFlowing(now):
		f.isActive = true
	case low.stream.estimateRate(now) >= rate:
		f.isActive = false
	case !f.isActive:
		// A long low-rate GOP brings a switch forward, but is no reason for one.
		f.isActive = predictedBacklog+min(float64(low.countPendingBytes()), 2*predictedBacklog) > capacity*f.tuning.FallbackDelay.Seconds()
	case capacity > (f.tuning.ReturnMargin+f.flapPenalty.value)*rate &&
		predictedBacklog < float64(main.stream.keyframeSize)+capacity*f.tuning.ReturnDelay.Seconds():
		f.isActive = false
		f.flapPenalty.value += f.tuning.FlapPenalty
	}
}

// sumModemQueues returns the frame bytes that are predicted to wait in the queues of the usable paths.
func (s *Sender) sumModemQueues(now media.Instant) float64 {
	total := 0.0
	for _, p := range s.paths {
		if !p.isStalled {
			total += p.goodput * max(p.busyUntil.Sub(now), 0).Seconds()
		}
	}
	return total
}

// sumHigherRates returns the bytes per second of the series that are sent live before q.
func (s *Sender) sumHigherRates(now media.Instant, q *liveQueue) float64 {
	total := 0.0
	for _, series := range media.SeriesByPriority {
		higher := &s.live[series]
		if higher == q {
			break
		}
		if !higher.isHeld() {
			total += higher.stream.estimateRate(now)
		}
	}
	return total
}

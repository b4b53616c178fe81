package source

import (
	"math"
	"slices"
	"time"
)

const (
	rateWindow = 400 * time.Millisecond
	// The rate is estimated from between minRateWindows and maxRateWindows of the latest windows.
	minRateWindows, maxRateWindows = 3, 63
	// rateTolerance is the error of a clock's rate that the timeline's slew corrects by itself.
	rateTolerance = 0.5 / slewDivisor
)

// clockRateEstimator detects timestamps that do not count at their declared frequency. It compares them with
// arrival times over many windows, so that a stall or a burst in some of them has no effect.
type clockRateEstimator struct {
	sourceElapsed, realElapsed time.Duration
	// ratios has the real time per unit of source time of each window.
	ratios []float64
	// ratio is their median if three quarters of them are beyond rateTolerance on one side, and otherwise zero.
	ratio float64
}

// addInterval takes the differences in timestamp and in arrival time of two consecutive frames. It reports
// whether the clock has thereby been found to be wrong, or to be right again.
func (e *clockRateEstimator) addInterval(sourceInterval, realInterval time.Duration) (hasChanged bool) {
	e.sourceElapsed += sourceInterval
	e.realElapsed += realInterval
	if e.realElapsed < rateWindow || e.sourceElapsed <= 0 {
		return false
	}
	e.ratios = append(e.ratios[max(0, len(e.ratios)+1-maxRateWindows):], float64(e.realElapsed)/float64(e.sourceElapsed))
	e.sourceElapsed, e.realElapsed = 0, 0
	sorted, count := slices.Sorted(slices.Values(e.ratios)), len(e.ratios)
	isWrong := count >= minRateWindows && (sorted[count/4] > 1+rateTolerance || sorted[count-1-count/4] < 1-rateTolerance)
	// Arrival jitter can put a few windows on one side, but its error does not accumulate.
	accumulatedError := math.Abs(1-1/sorted[count/2]) * float64(count) * float64(rateWindow)
	isWrong = isWrong && (e.ratio != 0 || accumulatedError >= float64(minAccumulatedError))
	hasChanged = isWrong != (e.ratio != 0)
	if e.ratio = 0; isWrong {
		e.ratio = sorted[count/2]
	}
	return hasChanged
}

// scaleInterval converts a difference of timestamps to real time.
func (e *clockRateEstimator) scaleInterval(interval time.Duration) time.Duration {
	if e.ratio == 0 {
		return interval
	}
	return time.Duration(float64(interval) * e.ratio)
}

package gpsd

import "time"

const (
	// maxFixDelay is how much later than the fastest one a fix may arrive.
	maxFixDelay = time.Second
	// If the delays of steadyFixCount further fixes are within steadyTolerance of each other, the receiver's time has stepped.
	steadyFixCount  = 2
	steadyTolerance = 250 * time.Millisecond
)

// delayFilter finds the fixes that waited in a stalled connection, since a position is dated by its arrival. It compares only
// differences of time, because the dates of both the device and the receiver may be wrong.
type delayFilter struct {
	// An origin is a fix's time minus the elapsed time at its arrival. A delay makes it earlier.
	fastestOrigin, previousOrigin time.Time
	steadyCount                   int
	// initialBurstEnd is steadyTolerance after the first fix's arrival, or zero. A further fix before it waited behind the first.
	initialBurstEnd time.Duration
}

// addFix reports whether a fix that arrived at the monotonic time elapsed is current.
func (f *delayFilter) addFix(elapsed time.Duration, fixTime time.Time) bool {
	origin := fixTime.Add(-elapsed)
	if f.steadyCount++; origin.Sub(f.previousOrigin).Abs() > steadyTolerance {
		f.steadyCount = 0
	}
	if f.previousOrigin = origin; origin.After(f.fastestOrigin) || f.steadyCount >= steadyFixCount {
		f.fastestOrigin = origin
	}
	if f.initialBurstEnd == 0 {
		f.initialBurstEnd = elapsed + steadyTolerance
		return true
	}
	return elapsed >= f.initialBurstEnd && f.fastestOrigin.Sub(origin) <= maxFixDelay
}

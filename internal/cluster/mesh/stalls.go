package mesh

import (
	"math"
	"time"
)

const (
	// A pause of the heartbeats is a stall from minStall on, at which the peers find this node late. It counts for at most
	// maxStall, so that one long pause is no lasting trouble.
	minStall = (lateAfterTicks + 1) * heartbeatInterval
	maxStall = 500 * time.Millisecond
	// A slow port or disk stalls no tick, so 1/degradedDivisor of the time in which this node is degraded counts too.
	degradedDivisor = 10
	// stallMemory is the time constant with which stalls are forgotten.
	stallMemory = 2 * time.Minute
)

// addTickToStallTime returns stallTime after a tick that has followed the previous one by interval.
func addTickToStallTime(stallTime, interval time.Duration, isDegraded bool) time.Duration {
	stallTime = time.Duration(float64(stallTime) * math.Exp(-float64(interval)/float64(stallMemory)))
	switch {
	case interval >= minStall:
		return stallTime + min(interval-heartbeatInterval, maxStall)
	case isDegraded:
		return stallTime + interval/degradedDivisor
	default:
		return stallTime
	}
}

// GetStallTime returns how long this process has stalled in about the last two minutes, as when its host lends the CPU to
// other tenants.
func (m *Mesh) GetStallTime() time.Duration { return time.Duration(m.stallTime.Load()) }

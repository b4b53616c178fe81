package agent

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxTimerJitter is how late a timer fires in a process that has enough CPU time.
	maxTimerJitter = 10 * time.Millisecond
	// recoveryDivisor allows twice the time that a source takes to slew its capture times back.
	recoveryDivisor = 20
	// maxWakeUpDelay is the most that one wait makes capture times late. A source detects a longer one by its timestamps.
	maxWakeUpDelay = time.Second
	// maxSchedulingDelay is about what an encoder and the socket buffers hold for a reader that is not running.
	maxSchedulingDelay = 15 * time.Second
)

// schedulingDelay estimates how late the sources' capture times may be. They follow the times at which frames are
// read, so they are late by as much as the process has waited for a CPU.
type schedulingDelay struct{ recoveredAt media.Instant }

// addWakeUp notes that the event loop, which was due to run by deadline, runs at now.
func (d *schedulingDelay) addWakeUp(now, deadline media.Instant) {
	if lateness := now.Sub(deadline); lateness > maxTimerJitter {
		d.recoveredAt = now.Add(min(d.estimate(now)+min(lateness, maxWakeUpDelay), maxSchedulingDelay) * recoveryDivisor)
	}
}

func (d *schedulingDelay) estimate(now media.Instant) time.Duration {
	return max(d.recoveredAt.Sub(now), 0) / recoveryDivisor
}

package source

import (
	"context"
	"sync/atomic"
	"time"
)

const watchdogTick = 100 * time.Millisecond

// watchdog is a timer that counts only the time in which the process runs. After a suspension the input is waiting in
// a socket's buffer, so the source has not been silent.
type watchdog struct{ remaining atomic.Int64 }

// startWatchdog calls onTimeout after timeout, unless ctx has ended.
func startWatchdog(ctx context.Context, timeout time.Duration, onTimeout func()) *watchdog {
	w := new(watchdog)
	w.resetTimeout(timeout)
	go func() {
		for ticks := time.Tick(watchdogTick); ; { // A ticker drops the ticks that are missed.
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if w.remaining.Add(-int64(watchdogTick)) < 0 {
				onTimeout()
				return
			}
		}
	}()
	return w
}

func (w *watchdog) resetTimeout(timeout time.Duration) { w.remaining.Store(int64(timeout)) }

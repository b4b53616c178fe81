package recording

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/wait"
)

// See journal/replay-overload.md.
const (
	pacerProbeInterval = 20 * time.Millisecond
	// pacerIdlePause separates the probes while nothing is read.
	pacerIdlePause = 250 * time.Millisecond
	// maxSchedulingDelay is the wait of a runnable goroutine above which the process is short of CPU.
	maxSchedulingDelay = 5 * time.Millisecond
	// minReadRate is the share that reads keep in any overload, in bytes per second.
	minReadRate    = 8 << 20
	idleReadRate   = 64 << 20
	readRateStep   = 4 << 20
	readBurstBytes = 2 << 20
	// The start of a replay and a new stream, with their TLS handshakes, are charged as this many bytes.
	replayStartCost = 64 << 10
	streamCost      = 128 << 10
)

// readPacer gives replays and exports the CPU that live video leaves. Go has no priorities among goroutines,
// so it limits their byte rate: the rate rises while it is used up, and halves when goroutines wait for a CPU.
type readPacer struct {
	limiter *rate.Limiter
	hasRead chan struct{}
}

func newReadPacer() readPacer {
	return readPacer{rate.NewLimiter(idleReadRate, readBurstBytes), make(chan struct{}, 1)}
}

func (p readPacer) waitForBytes(ctx context.Context, byteCount int) error {
	wait.Notify(p.hasRead)
	return p.limiter.WaitN(ctx, min(byteCount, readBurstBytes))
}

func (p readPacer) run(ctx context.Context) {
	for start := time.Now(); wait.Sleep(ctx, pacerProbeInterval) == nil; start = time.Now() {
		p.adjustRate(time.Now(), time.Since(start)-pacerProbeInterval)
		select {
		case <-p.hasRead:
		case <-time.After(pacerIdlePause):
		case <-ctx.Done():
		}
	}
}

func (p readPacer) adjustRate(now time.Time, schedulingDelay time.Duration) {
	switch limit := p.limiter.Limit(); {
	case schedulingDelay > maxSchedulingDelay:
		p.limiter.SetLimitAt(now, max(limit/2, minReadRate))
	case limit < idleReadRate || p.limiter.TokensAt(now) < readBurstBytes/2:
		p.limiter.SetLimitAt(now, limit+readRateStep)
	}
}

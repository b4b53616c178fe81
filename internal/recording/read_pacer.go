package recording

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// See journal/replay-overload.md.
const (
	pacerProbeInterval = 20 * time.Millisecond
	// maxSchedulingDelay is the wait of a runnable goroutine above which the process is short of CPU.
	maxSchedulingDelay = 5 * time.Millisecond
	// minReadRate is the share that reads keep in any overload, in bytes per second.
	minReadRate    = 8 << 20
	readRateStep   = 8 << 20
	readBurstBytes = media.FrameHeaderSize + media.MaxPayloadSize
)

// readPacer gives replays and exports the CPU that live video leaves. Go has no priorities among goroutines,
// so it limits their byte rate: the rate rises while it is used up, and halves when goroutines wait for a CPU.
type readPacer struct{ limiter *rate.Limiter }

func newReadPacer() readPacer { return readPacer{rate.NewLimiter(8*minReadRate, readBurstBytes)} }

func (p readPacer) waitForFrame(ctx context.Context, frame *media.Frame) error {
	return p.limiter.WaitN(ctx, frame.EncodedSize())
}

func (p readPacer) run(ctx context.Context) {
	for start := time.Now(); wait.Sleep(ctx, pacerProbeInterval) == nil; start = time.Now() {
		p.adjustRate(time.Now(), time.Since(start)-pacerProbeInterval)
	}
}

func (p readPacer) adjustRate(now time.Time, schedulingDelay time.Duration) {
	switch {
	case p.limiter.TokensAt(now) > readBurstBytes/2: // Reads are not the cause of any delay.
	case schedulingDelay > maxSchedulingDelay:
		p.limiter.SetLimitAt(now, max(p.limiter.Limit()/2, minReadRate))
	default:
		p.limiter.SetLimitAt(now, p.limiter.Limit()+readRateStep)
	}
}

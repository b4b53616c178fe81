package recording

import (
	"context"
	"hash/crc32"
	"math"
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

// readerID is a hash of a user's name. Users with the same hash share one part of the rate.
type readerID uint8

type readerKey struct{}

// WithReader names the user for whom the replays and exports of the returned context read.
func WithReader(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, readerKey{}, readerID(crc32.ChecksumIEEE([]byte(name))))
}

func getReaderID(ctx context.Context) readerID {
	id, _ := ctx.Value(readerKey{}).(readerID)
	return id
}

// readPacer gives replays and exports the CPU that live video leaves. Go has no priorities among goroutines,
// so it limits their byte rate: the rate rises while it is used up, and halves when goroutines wait for a CPU.
type readPacer struct {
	limiter *rate.Limiter
	hasRead chan struct{}
	// readerLocks admit one stream of each reader to limiter, so that many streams get no more than one.
	readerLocks [math.MaxUint8 + 1]chan struct{}
}

func newReadPacer() *readPacer {
	p := &readPacer{limiter: rate.NewLimiter(idleReadRate, readBurstBytes), hasRead: make(chan struct{}, 1)}
	for id := range p.readerLocks {
		p.readerLocks[id] = make(chan struct{}, 1)
	}
	return p
}

func (p *readPacer) waitForBytes(ctx context.Context, reader readerID, byteCount int) error {
	wait.Notify(p.hasRead)
	select {
	case p.readerLocks[reader] <- struct{}{}:
		defer func() { <-p.readerLocks[reader] }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return p.limiter.WaitN(ctx, min(byteCount, readBurstBytes))
}

func (p *readPacer) run(ctx context.Context) {
	for start := time.Now(); wait.Sleep(ctx, pacerProbeInterval) == nil; start = time.Now() {
		p.adjustRate(time.Now(), time.Since(start)-pacerProbeInterval)
		select {
		case <-p.hasRead:
		case <-time.After(pacerIdlePause):
		case <-ctx.Done():
		}
	}
}

func (p *readPacer) adjustRate(now time.Time, schedulingDelay time.Duration) {
	switch limit := p.limiter.Limit(); {
	case schedulingDelay > maxSchedulingDelay:
		p.limiter.SetLimitAt(now, max(limit/2, minReadRate))
	case limit < idleReadRate || p.limiter.TokensAt(now) < readBurstBytes/2:
		p.limiter.SetLimitAt(now, limit+readRateStep)
	}
}

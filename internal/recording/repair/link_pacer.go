package repair

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/recording/peercall"
)

// See journal/repair-after-site-loss.md.
const (
	// maxRepairQueueDelay is the queue on a link between domains above which repair yields to live video.
	maxRepairQueueDelay = 10 * time.Millisecond
	// linkRateInterval spans several heartbeats and the longest round trip, so that each change of the rate shows before the next.
	linkRateInterval = 200 * time.Millisecond
	// Repair keeps 1/minLinkRateDivisor of its configured rate, and starts at 1/initialLinkRateDivisor.
	minLinkRateDivisor     = 256
	initialLinkRateDivisor = 16
	// In each interval without a queue the rate doubles or, once it has met a queue, rises by 1/linkRateGrowthDivisor.
	linkRateGrowthDivisor = 16
	linkBurstBytes        = peercall.TransferBufferSize
)

// linkPacer gives repair what live video leaves of the link to one other domain. Its rate halves while the heartbeats
// to a target wait in a queue. It is safe for concurrent use.
type linkPacer struct {
	maxRate rate.Limit
	limiter *rate.Limiter

	mutex      sync.Mutex
	adjustedAt time.Time
	// minDelay is the shortest that was seen since adjustedAt. A burst of live video does not raise it, and a standing queue does.
	minDelay    time.Duration
	hasMetQueue bool
}

func newLinkPacer(maxBytesPerSecond int64) *linkPacer {
	maxRate := rate.Limit(maxBytesPerSecond)
	return &linkPacer{maxRate: maxRate, limiter: rate.NewLimiter(maxRate/initialLinkRateDivisor, linkBurstBytes)}
}

// observeDelay adjusts the rate. Only a transfer calls it, so a rate that is not used does not rise.
func (p *linkPacer) observeDelay(now time.Time, queueDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.minDelay = min(p.minDelay, queueDelay); now.Sub(p.adjustedAt) < linkRateInterval {
		return
	}
	limit := p.limiter.Limit()
	switch {
	case p.minDelay > maxRepairQueueDelay:
		limit, p.hasMetQueue = max(limit/2, p.maxRate/minLinkRateDivisor), true
	case p.limiter.TokensAt(now) >= linkBurstBytes/2: // The disk or the CPU is the limit.
	case p.hasMetQueue:
		limit = min(limit+limit/linkRateGrowthDivisor, p.maxRate)
	default:
		limit = min(2*limit, p.maxRate)
	}
	p.limiter.SetLimitAt(now, limit)
	p.adjustedAt, p.minDelay = now, math.MaxInt64
}

func (p *linkPacer) waitForBytes(ctx context.Context, byteCount int, getQueueDelay func() time.Duration) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= linkBurstBytes {
		err = p.limiter.WaitN(ctx, min(byteCount, linkBurstBytes))
		p.observeDelay(time.Now(), getQueueDelay())
	}
	return err
}

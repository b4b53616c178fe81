package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// minRetransmissionTimeout is that of Linux's TCP.
	minRetransmissionTimeout = 200 * time.Millisecond
	// throttledRate, in bytes per second, and throttledLoss are beyond what a policer or a radio does to a link that is meant to be used.
	throttledRate = 25_000
	throttledLoss = 0.5
)

// SetPathOrdered says whether a path's packets travel in a reliable stream, where all wait for the repair of a loss.
func (s *Sender) SetPathOrdered(id wire.PathID, isOrdered bool) {
	s.pathsByID[id].isOrdered = isOrdered
}

// getRetransmissionAllowance returns how long the stream of an ordered path may take to repair a loss. An earlier stall
// would queue copies behind the original, and open connections to other nodes.
func (p *path) getRetransmissionAllowance() time.Duration {
	if !p.isOrdered {
		return 0
	}
	return minRetransmissionTimeout + p.baseDelay()
}

// IsPathThrottled reports whether the path drops nearly all that it is offered, while the others cannot carry the video.
// An ordered path shows that only as a low rate. In a shortage the bottleneck is shared, and no other route avoids it.
func (s *Sender) IsPathThrottled(now media.Instant, id wire.PathID) bool {
	if s.IsIdle() || s.isInShortage(now) {
		return false
	}
	p, otherGoodput := s.pathsByID[id], 0.0
	for _, other := range s.paths {
		if other != p && !other.isStalled {
			otherGoodput += other.goodput
		}
	}
	isPoliced := p.capacity() < throttledRate && (p.isOrdered || p.capacity() < p.Rate)
	return (isPoliced || p.lossRatio > throttledLoss) && !p.isDormant && otherGoodput+min(p.goodput, throttledRate) < s.estimateMainRate()
}

// ForgetPathLosses drops what the sender has inferred from a path's losses, because the network treats its packets differently from now on.
func (s *Sender) ForgetPathLosses(id wire.PathID) { s.pathsByID[id].forgetLosses() }

func (p *path) forgetLosses() {
	p.lossRatio, p.lossSampleCount, p.queueLimit = 0, 0, estimate.NewQueueLimiter()
	p.modem.policer = estimate.Policer{NextIndex: p.modem.log.End()}
}

package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minBackfillShare is the part of a link that backfill keeps beside flows that never let the queue drain.
	minBackfillShare = 0.03
	// fairBackfillShare replaces minBackfillShare while the backlog is urgent.
	fairBackfillShare = 0.5
	// Backfill's share grows by backfillShareGrowth per second, or is multiplied by backfillShareDecrease per round trip.
	backfillShareGrowth   = 0.2
	backfillShareDecrease = 0.5
)

// backfillPacer makes backfill yield to cross traffic: its share of the link follows additive increase and
// multiplicative decrease, by whether the cross traffic's queue has stayed long for a whole period. It doubles
// after a period with almost no such queue.
type backfillPacer struct {
	share float64
	// debt is the link time that backfill had used beyond its share at SentAt.
	debt                         time.Duration
	sentAt                       media.Instant
	periodEnd                    media.Instant
	minCrossDelay, maxCrossDelay time.Duration
}

func (b *backfillPacer) observeCrossDelay(now media.Instant, crossDelay, period, target time.Duration) {
	b.minCrossDelay, b.maxCrossDelay = min(b.minCrossDelay, crossDelay), max(b.maxCrossDelay, crossDelay)
	if now < b.periodEnd {
		return
	}
	switch {
	case b.minCrossDelay > target:
		b.share *= backfillShareDecrease
	case b.maxCrossDelay < target/4:
		b.share = min(b.share/backfillShareDecrease, 1)
	default:
		b.share = min(b.share+backfillShareGrowth*period.Seconds(), 1)
	}
	b.periodEnd = now.Add(period)
	b.minCrossDelay, b.maxCrossDelay = crossDelay, crossDelay
}

func (s *Sender) selectMinBackfillShare(p *path) float64 {
	switch {
	case !p.HasCrossTraffic:
		return 1
	case s.isBacklogUrgent:
		return fairBackfillShare
	default:
		return minBackfillShare
	}
}

// addPacket carries over at most one packet of debt.
func (b *backfillPacer) addPacket(now media.Instant, serviceTime time.Duration) {
	remaining := max(b.findSendTime().Sub(now), -claimSlack)
	b.sentAt, b.debt = now, min(time.Duration(float64(remaining)*b.share), serviceTime)+serviceTime
}

func (b *backfillPacer) findSendTime() media.Instant {
	if b.share == 1 {
		return b.sentAt
	}
	return b.sentAt.Add(time.Duration(float64(b.debt) / b.share))
}

package bond

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// gapTolerance is the noise of arrival times that says nothing about a queue.
	gapTolerance = 4 * time.Millisecond
	// crossWindowTrains is the time constant of the detector's score.
	crossWindowTrains = 16

	// bulkStandingTime is the bulkDetector.standingTime that shows a bulk transfer.
	bulkStandingTime = 45 * time.Second
	// Time without own packets in the queue counts unloadedQueueWeight times if others are in it, and
	// else emptyQueueWeight times against.
	unloadedQueueWeight = 6
	emptyQueueWeight    = 150

	// minBackfillShare is the part of a link that backfill keeps beside flows that never let the queue drain.
	minBackfillShare = 0.03
	// fairBackfillShare replaces minBackfillShare while the backlog is urgent.
	fairBackfillShare = 0.5
	// Backfill's share grows by backfillShareGrowth per second, or is multiplied by backfillShareDecrease per round trip.
	backfillShareGrowth   = 0.2
	backfillShareDecrease = 0.5
)

// crossDetector tells whether a modem's queue holds traffic that is not in the modem's log. Such traffic
// gets between packet trains and not into them, so it delays the first packet of most trains and no other.
// A slower link delays all packets, and jitter or a pause makes as many packets early as late.
type crossDetector struct {
	// leaderVote is 1 if the first packet of the latest train was late, and -1 if it was early.
	leaderVote float64
	hasLeader  bool
	// score is the moving average, over trains, of leaderVote less 1 for a late second packet.
	score           float64
	hasCrossTraffic bool
}

// observeService compares a packet's measured service time with the one that the rate within trains predicts.
// queueTime is from its sending to its departure.
func (d *crossDetector) observeService(measured, predicted, queueTime time.Duration, isFollower bool, threshold float64) {
	vote := 0.0
	if measured > predicted*3/2+gapTolerance && queueTime > predicted+minDelayStep {
		vote = 1
	}
	if !isFollower {
		if measured < predicted/4 {
			vote = -1
		}
		d.leaderVote, d.hasLeader = vote, true
		return
	}
	if !d.hasLeader {
		return
	}
	d.hasLeader = false
	d.score += (d.leaderVote - vote - d.score) / crossWindowTrains
	if d.hasCrossTraffic {
		threshold /= 3
	}
	d.hasCrossTraffic = d.score > threshold
}

// bulkDetector tells a bulk transfer, which never lets the queue drain, from traffic with a rate of its own,
// such as another agent's live video. A longer queue takes capacity from the first, and only delays the second.
type bulkDetector struct {
	// standingTime grows while the queue is not empty, and shrinks quickly while it is.
	standingTime time.Duration
	observedAt   media.Instant
}

func (d *bulkDetector) observeQueue(packet *sentPacket, crossDelay time.Duration) {
	elapsed := min(packet.sentAt.Sub(d.observedAt).Abs(), probeInterval)
	d.observedAt = packet.sentAt
	switch isStanding, isOwnQueueEmpty := crossDelay >= minDelayStep, packet.queuedBytes == 0; {
	case isStanding && isOwnQueueEmpty:
		d.standingTime += elapsed * unloadedQueueWeight
	case isStanding:
		d.standingTime += elapsed
	case isOwnQueueEmpty:
		d.standingTime -= elapsed * emptyQueueWeight
	}
	d.standingTime = min(max(d.standingTime, 0), bulkStandingTime*3/2)
}

// computeLiveShare returns the part of the link that live data may take. A flow's share of a FIFO link is its
// share of the queue.
func (d *bulkDetector) computeLiveShare(crossDelay time.Duration, tuning *Tuning) float64 {
	// The fourth power keeps agents that are short of capacity for some seconds from competing as if with a bulk transfer.
	certainty := math.Pow(min(float64(d.standingTime)/float64(bulkStandingTime), 1), 4)
	ownQueue := float64(tuning.CrossQueueTarget) + certainty*float64(tuning.BulkQueueTarget-tuning.CrossQueueTarget)
	return ownQueue / (ownQueue + float64(crossDelay))
}

// backfillPacer makes backfill yield to cross traffic: its share of the link follows additive increase and
// multiplicative decrease, by whether the cross traffic's queue has stayed long for a whole period.
type backfillPacer struct {
	share float64
	// debt is the link time that backfill had used beyond its share at sentAt.
	debt          time.Duration
	sentAt        media.Instant
	periodEnd     media.Instant
	minCrossDelay time.Duration
}

func (b *backfillPacer) observeCrossDelay(now media.Instant, crossDelay, period, target time.Duration) {
	if b.minCrossDelay = min(b.minCrossDelay, crossDelay); now < b.periodEnd {
		return
	}
	if b.minCrossDelay > target {
		b.share *= backfillShareDecrease
	} else {
		b.share = min(b.share+backfillShareGrowth*toSeconds(period), 1)
	}
	b.periodEnd = now.Add(period)
	b.minCrossDelay = crossDelay
}

func (s *Sender) selectMinBackfillShare(p *path) float64 {
	switch {
	case !p.hasCrossTraffic:
		return 1
	case s.isBacklogUrgent:
		return fairBackfillShare
	default:
		return minBackfillShare
	}
}

// addPacket carries over at most one packet of debt. A packet that completes a train does not wait for the pacer,
// and with one after each live packet, an unlimited debt would outlast the cross traffic.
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

package estimate

import (
	"math"
	"time"

	"example.com/fieldcam/internal/bond/codec"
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
	HasCrossTraffic bool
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
	if d.HasCrossTraffic {
		threshold /= 3
	}
	d.HasCrossTraffic = d.score > threshold
}

// bulkDetector tells a bulk transfer, which never lets the queue drain, from traffic with a rate of its own,
// such as another agent's live video. A longer queue takes capacity from the first, and only delays the second.
type bulkDetector struct {
	// standingTime grows while the queue is not empty, and shrinks quickly while it is.
	standingTime time.Duration
	observedAt   media.Instant
}

func (d *bulkDetector) observeQueue(packet *Packet, crossDelay time.Duration) {
	elapsed := min(packet.SentAt.Sub(d.observedAt).Abs(), codec.ProbeInterval)
	d.observedAt = packet.SentAt
	switch isStanding, isOwnQueueEmpty := crossDelay >= minDelayStep, packet.QueuedBytes == 0; {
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
// share of the queue. Beyond CrossQueueTarget it takes at most neededShare: BBR does not yield, and the queue would overflow.
func (d *bulkDetector) computeLiveShare(crossDelay time.Duration, neededShare float64, tuning *Tuning) float64 {
	// The fourth power keeps agents that are short of capacity for some seconds from competing as if with a bulk transfer.
	certainty := math.Pow(min(float64(d.standingTime)/float64(bulkStandingTime), 1), 4)
	maxQueue := float64(tuning.CrossQueueTarget) + certainty*float64(tuning.BulkQueueTarget-tuning.CrossQueueTarget)
	toShare := func(queue float64) float64 { return queue / (queue + float64(crossDelay)) }
	return min(max(neededShare, toShare(float64(tuning.CrossQueueTarget))), toShare(maxQueue))
}
